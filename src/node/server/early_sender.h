#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/wire/group_messages.h"
#include "playout/barrier/group.h"

namespace framealign {

// Sends a plain client frames ahead of their groups, at an even pace, and knows which of them the client still holds.
// It lasts for one Watch.
class EarlySender {
 public:
  EarlySender(Link& link, const Watch& request, MachineTime now);

  // `needed_at`: the earliest that a group with this frame may leave.
  void offer(const Camera& camera, const Entry& entry, MachineTime needed_at, MachineTime now);
  // Call it every kWatchHeartbeatInterval or sooner, just after a seal or Heartbeat.
  void send_some(MachineTime now);
  void drop_waiting() { waiting_.clear(); }

  bool client_holds(const Frame& frame) const;
  void on_sealed(ClusterTime instant);

 private:
  using HeldByCamera = std::unordered_map<std::string, RangeSet>;
  struct Waiting {
    HeldByCamera::value_type* camera = nullptr;
    Entry entry;
  };
  struct Batch {
    MachineTime needed_at;
    size_t bytes = 0;
    std::vector<Waiting> frames;
  };
  struct Sent {
    RangeSet* held = nullptr;
    Position position;
    size_t bytes = 0;
  };

  void leave_to_their_groups(MachineTime now);
  double least_bytes_a_second(MachineTime now) const;

  Link& link_;
  uint64_t room_;
  HeldByCamera held_;
  std::map<ClusterTime, Batch> waiting_;   // by bundle time
  std::multimap<ClusterTime, Sent> sent_;  // by instant
  ClusterTime sealed_ = ClusterTime::min();
  MachineTime paced_at_;
  double allowance_ = 0;  // bytes; below zero after a large frame
};

}  // namespace framealign
