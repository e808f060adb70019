#pragma once

#include <algorithm>

#include "base/wire/entry.h"

// Feeds that are delayed by minutes, so that no player can gain from watching them.
namespace framealign {

inline constexpr Duration kLongestFairPlayDelay = 2h;
// An output plays at least this much later than its key's delay, so that it has frames in hand when a node fails.
inline constexpr Duration kFairPlayLead = 5s;

// What a key's delay counts from. A frame that had no clock has no true bound, and must not be withheld for ever.
inline ClusterTime latest_capture_of(const EntryHeader& header) {
  constexpr Duration kWidestBound = 3s;
  return std::max(header.instant, header.capture + std::min<Duration>(header.bound_us * 1us, kWidestBound));
}

}  // namespace framealign
