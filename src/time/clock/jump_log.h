#pragma once

#include <optional>
#include <vector>

#include "base/wire/manifest.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// Measures each change of era by this machine's own clock, which runs on through whatever happens to the nodes.
class JumpLog {
 public:
  void note(const ClockReading& reading, MachineTime now) {
    const Duration lead = reading.estimate.time_since_epoch() - now.time_since_epoch();
    if (era_ != 0 && reading.era != era_) {
      if (jumps_.size() == Manifest::kMostJumps) jumps_.erase(jumps_.begin());
      jumps_.push_back({era_, reading.era, length_between(lead_, lead)});
      lead_before_jump_ = lead_;
    }
    // The first answers of an era may have come through a queue.
    if (lead_before_jump_ && reading.certified) {
      jumps_.back().length = length_between(*lead_before_jump_, lead);
      lead_before_jump_.reset();
    }
    era_ = reading.era;
    lead_ = lead;
  }

  const std::vector<Jump>& jumps() const { return jumps_; }

 private:
  static Duration length_between(Duration before, Duration after) {
    return std::clamp(after - before, -Jump::kLongest, Jump::kLongest);
  }

  std::vector<Jump> jumps_;
  uint32_t era_ = 0;
  Duration lead_{};                           // of cluster time over the machine's
  std::optional<Duration> lead_before_jump_;  // until the last one is well measured
};

}  // namespace framealign
