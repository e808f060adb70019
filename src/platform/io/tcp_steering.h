#pragma once

#include <optional>

#include "base/core/time.h"

namespace framealign::io {

// Keeps one socket's congestion control from guessing wrong about a live show.
//
// BBR ignores random loss, but it believes that a path carries only a little more than it lately did, and so would
// take seconds to pick up a dead node's share. Begun afresh, it doubles its rate each round trip.
class TcpSteering {
 public:
  void review(int socket, MachineTime now);  // whenever there is something to write

 private:
  MachineTime next_review_ = MachineTime::min();
  std::optional<MachineTime> restarted_at_;
  std::optional<MachineTime> queued_since_;
  Duration patience_{};
};

}  // namespace framealign::io
