#pragma once

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/core/host.h"

namespace framealign {

// Tells when a connection should give way to one on the other network. A node's kernel answers even while its process
// is paused or busy, so this can be far quicker than waiting for the node.
class CutWatch {
 public:
  void note_dialed(MachineTime now) {
    moved_at_ = now;
    delivered_bytes_ = packets_sent_ = packets_resent_ = 0;
    excess_loss_ = 0;
  }

  // `is_answered`: the node has spoken on this connection. Call it a few times a second.
  bool is_cut(const LinkFacts& path, bool is_answered, MachineTime now) {
    if (is_answered && is_too_lossy(path)) return true;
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
  static constexpr double kBearableLoss = 0.08;
  static constexpr double kProofOfLoss = 2;          // packets beyond that share
  static constexpr uint64_t kMostPacketsAtOnce = 4;  // that count, since a full queue loses many together
  static constexpr uint64_t kPacketsOfACleanPath = 150;

  // TCP then stalls for seconds, but never quite stops. Each move doubles the proof, in case both networks are alike.
  bool is_too_lossy(const LinkFacts& path) {
    const uint64_t sent = path.packets_sent - std::min(path.packets_sent, packets_sent_);
    if (sent == 0) return false;
    const uint64_t resent = std::min(path.packets_resent - std::min(path.packets_resent, packets_resent_), sent);
    std::tie(packets_sent_, packets_resent_) = std::tie(path.packets_sent, path.packets_resent);
    clean_packets_ = resent > 0 ? 0 : clean_packets_ + sent;
    if (clean_packets_ >= kPacketsOfACleanPath) proof_of_loss_ = kProofOfLoss;
    const double excess = (static_cast<double>(resent) / static_cast<double>(sent)) - kBearableLoss;
    excess_loss_ = std::max(excess_loss_ + (excess * static_cast<double>(std::min(sent, kMostPacketsAtOnce))), 0.0);
    if (excess_loss_ < proof_of_loss_) return false;
    proof_of_loss_ *= 2;
    return true;
  }

  MachineTime moved_at_;
  uint64_t delivered_bytes_ = 0;
  int cuts_in_a_row_ = 0;
  uint64_t packets_sent_ = 0;
  uint64_t packets_resent_ = 0;
  uint64_t clean_packets_ = 0;  // in a row
  double excess_loss_ = 0;
  double proof_of_loss_ = kProofOfLoss;
};

}  // namespace framealign
