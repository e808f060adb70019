#pragma once

#include <optional>

#include "base/wire/view.h"

namespace framealign {

// Empty until the cluster has had a timebase. A past time's answer is the same under every later view.
// Give a frame's `era`: a machine that had no clock times its frames by the next era, back into the times of the last.
std::optional<WallTime> time_of_day(const View& view, ClusterTime time, uint32_t era = 0);
// Where a clock was set back, the last such moment before `now`. Where it was set forward, the moment of the step.
std::optional<ClusterTime> cluster_time_of(const View& view, WallTime time_of_day,
                                           ClusterTime now = ClusterTime::max());

// The time that lies `span` before `now`, counting only time that really passed.
ClusterTime rewound(const View& view, ClusterTime now, Duration span);

}  // namespace framealign
