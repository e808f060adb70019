#pragma once

#include <optional>

#include "base/core/host.h"

namespace framealign {

// Keeps one socket's congestion control from guessing wrong about a recorder's steady stream.
//
// BBR ignores random loss, but it believes that a path carries only a little more than it lately did, and so would
// take seconds to pick up a dead node's share. Begun afresh, it doubles its rate each round trip.
//
// It also sizes its window by the shortest round trip that the socket has seen in five minutes, so it starves on a path
// that has grown longer. Reno does not look at round trips, and takes over there until a packet is lost.
class TcpSteering {
 public:
  enum class Order : uint8_t { none, restart_bbr, use_reno };

  // Whenever there is something to write: if a review is due, hand over the facts and do as it says.
  bool review_due(MachineTime now) const { return now >= next_review_; }
  Order review(const LinkFacts& facts, MachineTime now);

 private:
  Order restart(MachineTime now);
  bool reno_still_suits(const LinkFacts& facts, MachineTime now);

  MachineTime next_review_ = MachineTime::min();
  std::optional<MachineTime> restarted_at_;
  std::optional<MachineTime> queued_since_;
  Duration patience_{};
  std::optional<Duration> reno_round_trip_;  // as Reno took over
  MachineTime next_reno_ = MachineTime::min();
};

}  // namespace framealign
