#pragma once

#include <algorithm>

#include "base/core/time.h"

namespace framealign {

// What a node sends to the recorders and replays on one machine, and how much a live output there lets them have.
class ReaderMachine {
 public:
  // With each credit. Of several outputs, the strictest counts.
  void limit(double bytes_per_second, MachineTime now) {
    if (bytes_per_second == 0 || (now < limited_at_ + kStrictestFor && bytes_per_second > limit_)) return;
    limit_ = bytes_per_second;
    limited_at_ = now;
  }
  bool takes_more(MachineTime now) const { return !is_limited(now) || now >= free_at_; }
  void note_sent(size_t bytes, MachineTime now) {
    if (!is_limited(now)) return;
    const double seconds = std::min(static_cast<double>(bytes) / limit_, to_seconds(kLimitLasts));
    free_at_ = std::min(std::max(free_at_, now - kBurst) + from_seconds(seconds), now + kLimitLasts);
  }

  double recorders_rate = 0;  // bytes a second

 private:
  static constexpr Duration kStrictestFor = 150ms;
  static constexpr Duration kLimitLasts = 1s;
  static constexpr Duration kBurst = 10ms;

  bool is_limited(MachineTime now) const { return now < limited_at_ + kLimitLasts; }

  double limit_ = 0;
  MachineTime limited_at_ = MachineTime::min();
  MachineTime free_at_ = MachineTime::min();
};

}  // namespace framealign
