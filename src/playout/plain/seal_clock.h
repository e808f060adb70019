#pragma once

#include <optional>

#include "time/clock/cluster_clock.h"

namespace framealign {

// Cluster time for a plain client, from the quickest of the recent seals. It runs behind by that seal's trip, never
// ahead.
class SealClock {
 public:
  // A seal left at `sent`, which was no earlier than `earliest` on this machine. Returns how much slower it was.
  Duration observe(ClusterTime sent, uint32_t era, MachineTime earliest, MachineTime now) {
    const auto before = at(now);
    const Duration slower = before ? before->estimate - sent : 0ns;
    const Duration longest_trip = std::chrono::abs(now - earliest);
    const bool still_holds = before && era == before->era && slower > 0ns && slower <= longest_trip;
    const Duration kept = still_holds ? slower : 0ns;
    reading_ = {sent + kept, longest_trip - kept, era};
    read_at_ = now;
    return kept;
  }

  std::optional<ClockReading> at(MachineTime now) const {
    constexpr int kMostDrift = 2000;  // one part in this
    if (!reading_) return std::nullopt;
    const Duration elapsed = now - read_at_;
    return ClockReading{reading_->estimate + elapsed - elapsed / kMostDrift, reading_->bound + 2 * elapsed / kMostDrift,
                        reading_->era};
  }

 private:
  std::optional<ClockReading> reading_;
  MachineTime read_at_;
};

}  // namespace framealign
