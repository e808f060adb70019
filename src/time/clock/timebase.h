#pragma once

#include <algorithm>

#include "base/core/time.h"
#include "base/wire/time_messages.h"
#include "base/wire/view.h"

namespace framealign {

// conductor/allowance.h explains these.
inline constexpr Duration kHandoverAllowance = 300us;
inline constexpr Duration kMostOutOfTouch = 1500us;
inline constexpr Duration kOutOfTouchAfter = 2s;
inline constexpr Duration kShortestSleep = 10ms;  // of a machine, that can be told from noise
// A machine may be cut off for a minute and lose nothing.
inline constexpr Duration kLongestCoast = 75s;
// The longest silence whose middle can be vouched for afterwards, from the fixes on both sides.
inline constexpr Duration kLongestBridge = 10min + 15s;
// A frame can still be timed this long after its capture.
inline constexpr Duration kLongestHindsight = 20min;
inline Duration out_of_touch_allowance_of(const View& view) {
  return std::clamp(view.allowance, kHandoverAllowance, kMostOutOfTouch);
}

// Far past any real time, and small enough that sums and differences of times cannot overflow.
inline constexpr ClusterTime kLatestClusterTime{Duration(int64_t{1} << 62)};

// Epochs count milliseconds of cluster time, so they rise even if every node that knew the last one has restarted.
// An era's first epoch says when it begins.
constexpr uint64_t epoch_of(ClusterTime time) { return static_cast<uint64_t>(time.time_since_epoch() / 1ms); }
constexpr ClusterTime time_of_epoch(uint64_t epoch) {
  return ClusterTime(std::chrono::milliseconds(std::min(epoch, epoch_of(kLatestClusterTime))));
}

// Cluster time as a line over this machine's clock. The conductor's line defines cluster time; a follower's is an
// estimate (ClusterClock::timebase), good for a few seconds around `machine`.
struct Timebase {
  Lineage lineage;
  MachineTime machine{};
  ClusterTime cluster{};  // at `machine`
  double rate = 0;        // cluster time runs at 1 + rate
  Duration bound{};       // without the allowance; zero on the conductor
  double rate_bound = 0;
  // Estimates, if the rate has held steady. They rank the seats and size the allowance, but limit no other clock.
  Duration steady_bound{};
  double steady_rate_bound = 0;

  static Timebase begin_era(uint32_t era, uint64_t epoch, MachineTime now, ClusterTime start) {
    return {.lineage = {.era = era, .epoch = epoch, .allowance = kHandoverAllowance}, .machine = now, .cluster = start};
  }

  // The line of a follower that becomes conductor: its estimate turns into the definition, and its doubt is announced
  // as a possible jump.
  Timebase taken_over(uint64_t epoch) const {
    Timebase next{.lineage = lineage, .machine = machine, .cluster = cluster, .rate = rate};
    next.lineage.epoch = epoch;
    next.lineage.jumps += bound;
    next.lineage.rate_jumps += rate_bound;
    next.lineage.steady_rate_jumps += steady_rate_bound;
    return next;
  }

  ClusterTime at(MachineTime time) const {
    const Duration elapsed = time - machine;
    return cluster + elapsed + from_seconds(to_seconds(elapsed) * rate);
  }
};

}  // namespace framealign
