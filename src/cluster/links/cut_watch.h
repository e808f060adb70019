#pragma once

#include <algorithm>
#include <utility>

#include "base/core/host.h"

namespace framealign {

// Tells when a connection should give way to one on the other network. A node's kernel answers even while its process
// is paused or busy, so this can be far quicker than waiting for the node.
class CutWatch {
 public:
  void note_dialed(MachineTime now) {
    moved_at_ = now;
    delivered_bytes_ = 0;
  }

  // `is_answered`: the node has spoken on this connection. Call it a few times a second.
  bool is_cut(const LinkFacts& path, bool is_answered, MachineTime now) {
    const bool has_moved = std::exchange(delivered_bytes_, path.delivered_bytes) != path.delivered_bytes;
    const bool is_idle = is_answered && path.unsent_bytes + path.unacknowledged_bytes == 0;
    if (has_moved || is_idle) moved_at_ = now;
    if (has_moved && is_answered) cuts_in_a_row_ = 0;
    // Once both networks have failed it, the path may only be slow.
    const Duration patience = kPatience * (1 + cuts_in_a_row_ / 2) + kRoundTrips * path.round_trip;
    if (now - moved_at_ <= patience) return false;
    cuts_in_a_row_ = std::min(cuts_in_a_row_ + 1, kMostCutsCounted);
    return true;
  }

 private:
  static constexpr Duration kPatience = 450ms;  // TCP resends once or twice within this
  static constexpr int kRoundTrips = 6;
  static constexpr int kMostCutsCounted = 8;

  MachineTime moved_at_;
  uint64_t delivered_bytes_ = 0;
  int cuts_in_a_row_ = 0;
};

}  // namespace framealign
