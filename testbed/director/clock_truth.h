#pragma once

#include <optional>
#include <string>

#include "testbed/check/verdict.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// Agents' readings of cluster time against the conductor's own, at the same true moment.
struct ClockTruth {
  Share certified;
  Duration worst_error{};  // this and the rest: of the certified readings
  Duration worst_bound{};
  uint64_t outside_bound = 0;

  void score(const std::optional<ClockReading>& reading, uint32_t era, ClusterTime truth);
  void add(const ClockTruth& other);
  std::string text() const;
};

}  // namespace framealign
