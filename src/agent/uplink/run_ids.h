#pragma once

#include <algorithm>

#include "base/wire/entry.h"
#include "time/clock/timebase.h"

// A tenure is the moment at which it began, and some random bits.
namespace framealign {

inline constexpr int kTenureRandomBits = 10;  // so that two agents that cannot hear of each other pick different ones
// A tenure from a wrong time of day would outrank those of agents that cannot hear of it.
inline constexpr Duration kFurthestAhead = 10min;

// A run id has room for milliseconds only until 2039. From 2035 on it counts longer steps, which outlast cluster time.
constexpr uint64_t moment_of(ClusterTime time) {
  constexpr uint64_t kLastFineMoment = (uint64_t{1} << 41) - (uint64_t{1} << 37);
  constexpr uint64_t kCoarseStep = 32;
  const auto milliseconds =
      static_cast<uint64_t>(std::clamp(time, ClusterTime(1ms), kLatestClusterTime).time_since_epoch() / 1ms);
  const uint64_t fine = std::min(milliseconds, kLastFineMoment);
  return fine + (milliseconds - fine) / kCoarseStep;
}
static_assert(moment_of(kLatestClusterTime) < uint64_t{1} << (63 - kRunCountBits - kTenureRandomBits));

constexpr uint64_t moment_of(RunId run) { return tenure_of(run) >> kTenureRandomBits; }

constexpr RunId first_run_at(uint64_t moment, uint64_t random) {
  return first_run_of((moment << kTenureRandomBits) | (random % (1U << kTenureRandomBits)));
}

constexpr RunId run_after(RunId run) { return std::max(run + 1, first_run_of(tenure_of(run + 1))); }

}  // namespace framealign
