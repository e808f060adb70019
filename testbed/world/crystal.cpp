#include "testbed/world/crystal.h"

#include <algorithm>

namespace framealign::sim {
namespace {
constexpr double kPpm = 1e-6;
constexpr Duration kLineLength = 20ms;
constexpr Duration kLongestWait = 24h;
}  // namespace

Crystal::Crystal(const Scheduler& scheduler, MachineTime reading, double drift_ppm)
    : scheduler_(scheduler),
      base_(scheduler.now()),
      reading_(reading),
      error_(drift_ppm * kPpm),
      wall_offset_(kTimeOfDayAtZero + base_.time_since_epoch() - reading.time_since_epoch()) {}

TrueTime Crystal::when(MachineTime reading) const {
  const MachineTime present = now();
  if (reading <= present) return scheduler_.now();
  const Duration wait = std::min(reading, present + kLongestWait) - present;
  // Two more nanoseconds cover the rounding at both ends.
  return scheduler_.now() + Duration(static_cast<int64_t>(static_cast<double>(wait.count()) / (1 + error_)) + 2);
}

void Crystal::jump(Duration by) {
  reading_ += by;
  jumped_ += by;
  wall_offset_ -= by;
}

void Crystal::follow(std::function<MachineTime(TrueTime)> curve) {
  const MachineTime before = now();
  curve_ = std::move(curve);
  follow_curve();
  wall_offset_ -= reading_ - before;
}

void Crystal::follow_curve() const {
  base_ = scheduler_.now();
  line_ends_ = base_ + kLineLength;
  reading_ = curve_(base_) + jumped_;
  error_ = to_seconds(curve_(line_ends_) + jumped_ - reading_ - kLineLength) / to_seconds(kLineLength);
}

}  // namespace framealign::sim
