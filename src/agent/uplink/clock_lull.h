#pragma once

#include <optional>

#include "time/clock/cluster_clock.h"

namespace framealign {

// A deep queue outlasts the brief lull that a backlog makes each second, and the clock then gets no fix. This holds the
// backlog back until it has had one. The uplink stays busy for most of that time, while the queue drains.
class ClockLull {
 public:
  void update(const std::optional<ClockReading>& reading, bool backlog_fills_uplink, MachineTime now);  // each tick
  bool is_on() const { return ends_by_.has_value(); }

 private:
  std::optional<Duration> least_bound_;
  std::optional<MachineTime> ends_by_;
  MachineTime rest_until_ = MachineTime::min();
};

}  // namespace framealign
