#pragma once

#include "time/beat/genlock_classifier.h"

// Turns fits into published segments.
//
// Two agents choose the same instant only if they hold the same segment, and an agent may have been cut off for a
// minute. So a correction is published further ahead than that, unless frames would stop fitting their tick first.
namespace framealign::beat {

inline constexpr Duration kFullNotice = 80s;

// A beat that another one keeps step with, errors included, so that their coinciding ticks stay together.
struct Leader {
  const Beat& beat;
  const Fit& fit;
};

// Returns when it changes, if it does.
std::optional<ClusterTime> revise_beat(Beat& beat, const Fit& fit, const Leader* leader, ClusterTime now);
// A genlocked beat whose cameras have all gone turns dormant, unless they return first.
void revise_dormancy(View& view, const Beat& beat, bool is_heard, ClusterTime now);
// Its cameras are back, and their frames wait for this.
void wake_beat(Beat& beat, const Fit& fit, const Leader* leader, ClusterTime now);
// For a beat that is new or waking, and so reaches back. Other beats' frames may have left already, so it is dormant
// until they can have heard of it.
void begin_sharing(View& view, const Beat& beat, const Fit& fit, bool others_are_awake, ClusterTime now);
// `wanted` has the same beats in any order.
void revise_order(std::vector<Beat>& beats, std::vector<Beat> wanted, ClusterTime now);
// A genlocked beat whose cameras are away cannot move with the others. It must still share their ticks on its return.
void doubt_beat_left_behind(View& view, uint64_t family, ClusterTime others_move_at);
void revise_sharing(View& view, const Fit& fit, bool beat_is_settled, ClusterTime now);
// Its cameras' bounds now include `allowance`.
void revise_most_allowance(View& view, const Fit& fit);

}  // namespace framealign::beat
