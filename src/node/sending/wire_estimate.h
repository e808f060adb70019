#pragma once

#include <limits>
#include <optional>

#include "base/core/time.h"
#include "node/sending/foreign_queue.h"

namespace framealign {

// How fast a node may send in all. It settles a little under what the node's wire carries, so that the queue forms in
// the node, which can choose what goes first, and the wire is often empty for clock probes.
class WireEstimate {
 public:
  static constexpr Duration kReviewInterval = 25ms;
  static constexpr Duration kCommonQueue = 15ms;  // a wait for acknowledgements that shows a queue

  // Bytes a second that some links deliver.
  struct Share {
    double all = 0;
    double queued = 0;  // those among them that have bytes waiting unsent
  };

  // A far link queues for its own path too. If the wire is full, the near links, which share little else, show it.
  enum class NearLinks : uint8_t { none, clear, queued };

  struct Traffic {
    Share links;
    Share live;
    double latest_rate = 0;  // of all links since the last review, or zero if that is unknown
    Duration common_wait{};  // for an acknowledgement, beyond a round trip
    bool limited = false;    // something has waited for this estimate since the last review
    NearLinks near = NearLinks::none;
    bool queue_is_elsewhere = false;  // one lane crosses the wire freely, and much faster than those that queue

    // Links that have lost packets in the wire's queue leave some of the allowance unused, and need it back.
    bool live_is_behind() const;
  };

  void review(const Traffic& traffic, MachineTime now);
  double rate() const { return rate_; }
  bool full_lately(MachineTime now) const;
  bool full_now() const { return busy_rate_ > 0; }

 private:
  bool is_queued(const Traffic& traffic, MachineTime now);
  bool is_outdated(const Traffic& traffic, MachineTime now) const;

  double rate_ = std::numeric_limits<double>::infinity();
  double busy_rate_ = 0;  // delivered while the present queue has stood
  std::optional<MachineTime> clear_at_;
  Duration others_wait_{};           // the part of the common wait that sending less does not shorten
  bool others_wait_swings_ = false;  // so that is its peak
  ForeignQueue foreign_;
  Duration usual_wait_{};
  Duration moved_to_{};
  MachineTime unsettled_at_ = MachineTime::min();
  MachineTime queued_at_ = MachineTime::min();
  MachineTime lowered_at_ = MachineTime::min();
  MachineTime limited_at_ = MachineTime::min();
  bool lowered_for_far_links_ = false;  // with no near one to confirm it
};

}  // namespace framealign
