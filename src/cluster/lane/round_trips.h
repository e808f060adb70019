#pragma once

#include "base/core/time.h"

namespace framealign::lane {

// A path's round trip, and the part of it that is no queue. The hard part is to tell a longer path from a queue that
// stands still, as the full windows of several senders make one.
class RoundTrips {
 public:
  RoundTrips(Duration first, MachineTime now) : smoothed_(first), least_(first), least_seen_at_(now) {}

  // `ours`: the time that our own packets ahead of this one took on the wire. `beside`: the same for other lanes to the
  // same output.
  void note(Duration sample, Duration ours, Duration beside, MachineTime now);

  Duration smoothed() const { return smoothed_; }
  Duration least() const { return least_; }
  Duration others_queue() const { return others_queue_; }

 private:
  // Samples that were all alike, with none shorter among them.
  struct Floor {
    Duration height{};
    Duration least_ours{};
    Duration most_ours{};
    MachineTime first_seen{};
    MachineTime last_seen = MachineTime::min();
    int samples = 0;
  };

  bool has_new_floor(Duration sample, Duration ours, MachineTime now);

  Duration smoothed_;
  Duration least_;
  MachineTime least_seen_at_;
  Duration least_since_ = Duration::max();  // since that time, beyond what was ours
  Duration others_queue_{};
  Floor floor_;
};

}  // namespace framealign::lane
