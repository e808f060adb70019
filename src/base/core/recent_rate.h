#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/core/time.h"

namespace framealign {

// How fast a count has lately grown, from readings of it.
class RecentRate {
 public:
  static constexpr Duration kWindow = 300ms;

  void note(uint64_t count, MachineTime now) {
    if (readings_.empty() || now - readings_.back().time > kWindow / 64) readings_.push_back({now, count});
    while (readings_.size() > 1 && now - readings_[1].time >= kWindow) readings_.pop_front();
    const Reading& first = readings_.front();
    per_second_ =
        static_cast<double>(count - std::min(count, first.count)) / to_seconds(std::max(now - first.time, kWindow));
  }
  double per_second() const { return per_second_; }

 private:
  struct Reading {
    MachineTime time;
    uint64_t count = 0;
  };
  std::deque<Reading> readings_;
  double per_second_ = 0;
};

}  // namespace framealign
