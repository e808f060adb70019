#pragma once

#include <algorithm>

#include "base/wire/entry.h"

// Feeds that are delayed by minutes, so that no player can gain from watching them.
namespace framealign {

inline constexpr Duration kLongestFairPlayDelay = 2h;
// An output plays at least this much later than its key's delay, so that it has frames in hand when a node fails.
inline constexpr Duration kFairPlayLead = 5s;

// What a key's delay counts from. A slow clock or an overstated delay looks like a slow encoder, so unless the agent's
// own clock stamped the frame, all that is sure is that it was captured before the agent had it.
// A frame that had no clock has no true bound or age, and must not be withheld for ever.
inline ClusterTime latest_capture_of(const EntryHeader& header) {
  constexpr Duration kWidestBound = 3s;
  const bool counts_from_agent = header.basis != Basis::measured && header.age_us != UINT32_MAX;
  const ClusterTime time = header.capture + (counts_from_agent ? header.age_us * 1us : 0us);
  return std::max(header.instant, time + std::min<Duration>(header.bound_us * 1us, kWidestBound));
}

}  // namespace framealign
