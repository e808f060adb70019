#pragma once

#include "base/wire/view.h"

// The map from cluster time to the time of day outlives every view, so nodes keep it on disk and pool what they know.
namespace framealign {

DayMap day_map_of(const View& view);
void set_day_map(View& view, DayMap map);

// Has the lines of both. Of one line, the later revision wins, and `ours` wins a tie.
DayMap merged(const DayMap& ours, const DayMap& theirs);
// Leaves out segments that ended long before `horizon`, which is the time of the oldest frames.
DayMap trimmed(DayMap map, ClusterTime horizon);
// Adds what an earlier view told of the past, in case every node has forgotten it.
void keep_the_past(View& view, const View& earlier);

// Where the cluster began with no memory of any time before. Eras' numbers may begin lower there.
std::vector<ClusterTime> fresh_starts(const View& view);

// The latest that the view has, oldest first.
std::vector<EraStart> era_starts(const View& view);

// An era that began with no jump, since no earlier one was known.
struct FirstEra {
  uint32_t era = 0;
  ClusterTime from{};
  ClusterTime until = ClusterTime::max();  // where the next line begins
  std::vector<uint32_t> successors;        // that began the later lines; their frames may reach back into this one
  bool operator==(const FirstEra&) const = default;
};
std::vector<FirstEra> first_eras(const View& view);

}  // namespace framealign
