#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/core/time.h"

namespace framealign {

// When repair will be done, if it goes on as it has lately. It counts entries, since it goes through all cameras at
// once, and so meets a steady mix of large and small ones.
class RepairPace {
 public:
  // Once a round. `copied` counts from the start.
  void note(uint64_t copied, uint64_t left, MachineTime now) {
    readings_.push_back({now, copied});
    // A wait before the first copy, as for a node that may come back, says nothing of the pace.
    while (readings_.size() > kRounds || (readings_.size() > 1 && (left == 0 || readings_[1].copied == first().copied)))
      readings_.pop_front();
    done_at_.reset();
    if (readings_.size() == 1) return;
    const double times_as_long = static_cast<double>(left) / static_cast<double>(copied - first().copied);
    done_at_ = now + from_seconds(std::min(to_seconds(now - first().time) * times_as_long, to_seconds(kLongest)));
  }

  // Zero if nothing is left, or nothing is being copied.
  Duration time_left(MachineTime now) const { return done_at_ ? std::max(*done_at_ - now, kLeast) : 0ns; }

 private:
  static constexpr size_t kRounds = 10;
  static constexpr Duration kLeast = 100ms;
  static constexpr Duration kLongest = 24h * 365;

  struct Reading {
    MachineTime time;
    uint64_t copied = 0;
  };
  const Reading& first() const { return readings_.front(); }

  std::deque<Reading> readings_;
  std::optional<MachineTime> done_at_;
};

}  // namespace framealign
