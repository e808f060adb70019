#pragma once

#include <limits>

#include "base/core/time.h"

namespace framealign {

// How fast a node may send in all. It settles a little under what the node's wire carries, so that the queue forms in
// the node, which can choose what goes first, and the wire is often empty for clock probes.
class WireEstimate {
 public:
  static constexpr Duration kReviewInterval = 25ms;

  struct Traffic {
    double rate = 0;         // bytes a second that all links deliver
    double latest_rate = 0;  // the same since the last review, or zero if that is unknown
    bool queued = false;     // on so many links that their common wire may be the cause
    bool limited = false;    // something has waited for this estimate since the last review
  };

  void review(const Traffic& traffic, MachineTime now);
  double rate() const { return rate_; }
  bool full_lately(MachineTime now) const;
  bool full_now() const { return busy_rate_ > 0; }

 private:
  double rate_ = std::numeric_limits<double>::infinity();
  double busy_rate_ = 0;  // delivered while the present queue has stood
  MachineTime queued_at_ = MachineTime::min();
  MachineTime lowered_at_ = MachineTime::min();
};

}  // namespace framealign
