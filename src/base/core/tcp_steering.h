#pragma once

#include <optional>

#include "base/core/host.h"

namespace framealign {

// Keeps one socket's congestion control from guessing wrong about a live show.
//
// BBR ignores random loss, but it believes that a path carries only a little more than it lately did, and so would
// take seconds to pick up a dead node's share. Begun afresh, it doubles its rate each round trip.
class TcpSteering {
 public:
  // Whenever there is something to write: if a review is due, hand over the facts and do as it says.
  bool review_due(MachineTime now) const { return now >= next_review_; }
  bool wants_restart(const LinkFacts& facts, MachineTime now);

 private:
  MachineTime next_review_ = MachineTime::min();
  std::optional<MachineTime> restarted_at_;
  std::optional<MachineTime> queued_since_;
  Duration patience_{};
};

}  // namespace framealign
