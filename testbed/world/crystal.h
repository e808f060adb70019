#pragma once

#include <functional>

#include "base/core/time.h"
#include "testbed/world/scheduler.h"

namespace framealign::sim {

inline constexpr Duration kTimeOfDayAtZero = 1'800'000'000s;

// A computer's clocks. Between changes the reading is a straight line through true time.
class Crystal {
 public:
  Crystal(const Scheduler& scheduler, MachineTime reading, double drift_ppm);

  MachineTime now() const {
    if (scheduler_.now() >= line_ends_) [[unlikely]]
      follow_curve();
    return at(scheduler_.now());
  }
  WallTime wall_now() const { return WallTime(now().time_since_epoch() + wall_offset_); }
  // These two convert at the present rate, so they are exact only since the last change.
  MachineTime at(TrueTime time) const {
    const Duration elapsed = time - base_;
    return reading_ + elapsed + Duration(static_cast<int64_t>(static_cast<double>(elapsed.count()) * error_));
  }
  TrueTime when(MachineTime reading) const;

  void jump(Duration by);  // of the machine clock alone, as at a reboot
  void step_wall(Duration by) { wall_offset_ += by; }
  // From now on the clock tracks a smooth curve, in short straight lines.
  void follow(std::function<MachineTime(TrueTime)> curve);

 private:
  void follow_curve() const;

  const Scheduler& scheduler_;
  mutable TrueTime base_;
  mutable MachineTime reading_;
  mutable double error_;
  mutable TrueTime line_ends_ = TrueTime::max();
  Duration wall_offset_;
  Duration jumped_{};
  std::function<MachineTime(TrueTime)> curve_;
};

}  // namespace framealign::sim
