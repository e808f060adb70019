#pragma once

#include <algorithm>
#include <deque>

#include "base/core/host.h"
#include "base/core/recent_rate.h"

namespace framealign {

// How fast one link delivers what it is given, and how long its queue is.
class LinkMeter {
 public:
  static constexpr Duration kOthersQueue = 200ms;  // on a path: a longer one is taken to be the link's own

  void note_sent(size_t bytes, MachineTime now);
  void note_pace(double bytes_per_second) { pace_ = bytes_per_second; }  // that its reader has set, or 0
  double pace() const { return pace_; }
  void measure(const LinkFacts& facts, MachineTime now);

  // These are as of the last measurement.
  MachineTime measured_at() const { return measured_at_; }
  const LinkFacts& facts() const { return facts_; }
  // How long the oldest unsent byte has waited. Delay in the network does not count, since others may be its cause.
  Duration queue_time() const { return queue_time_; }
  // How long the oldest byte that is not acknowledged has waited, here or on the path, beyond a round trip.
  Duration whole_wait() const { return whole_wait_; }
  // Most of its queue would be there on any wire, because of its pace.
  bool held_by_pace() const { return held_by_pace_; }
  // TCP can fill a deep buffer on the path too, where nothing can be put in order or left out any more.
  Duration delay_on_path() const;
  size_t held_on_path(Duration allowed) const;              // the bytes beyond a delay of `allowed`
  uint64_t delivered() const { return delivered_; }         // bytes, since the link opened
  double rate() const { return deliveries_.per_second(); }  // bytes a second
  double loss() const { return lately_resent_ / std::max(lately_sent_, kFewPackets); }

 private:
  static constexpr double kFewPackets = 300;

  struct Mark {
    MachineTime time;
    uint64_t bytes = 0;  // since the link opened
  };

  uint64_t sent_ = 0;
  uint64_t delivered_ = 0;
  std::deque<Mark> undelivered_;  // where each burst ends
  RecentRate deliveries_;
  double pace_ = 0;
  MachineTime paced_until_;  // when all that it was given would have left
  bool held_by_pace_ = false;
  MachineTime measured_at_ = MachineTime::min();
  LinkFacts facts_;
  Duration queue_time_{};
  Duration whole_wait_{};
  double lately_sent_ = 0;  // packets
  double lately_resent_ = 0;
};

}  // namespace framealign
