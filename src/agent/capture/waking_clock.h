#pragma once

#include <deque>
#include <optional>

#include "time/clock/cluster_clock.h"

namespace framealign {

// The cluster's time on both sides of a suspend. The machine's clock stands still in one, so a ClusterClock has no
// reading until a node answers again, and its readings for earlier moments are then late by the whole sleep.
class WakingClock {
 public:
  WakingClock(Host& host, const ClusterClock& clock);

  // As ClusterClock::at(). A reading that reaches across a sleep is never certified.
  std::optional<ClockReading> at(MachineTime time) const;
  const ClusterClock& cluster_clock() const { return clock_; }

 private:
  struct Sleep {
    MachineTime after{};  // it fell between these two
    MachineTime before{};
    Duration length{};
  };
  struct Fix {
    MachineTime time{};
    ClockReading reading;
  };

  void look();
  std::optional<Sleep> unnoted_sleep() const;

  Host& host_;
  const ClusterClock& clock_;
  MachineTime looked_at_ = host_.now();
  Duration suspended_ = host_.time_suspended();
  std::deque<Sleep> sleeps_;
  std::optional<Fix> last_fix_;
  Ticker ticker_;
};

}  // namespace framealign
