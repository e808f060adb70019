#pragma once

#include "base/wire/view.h"
#include "time/clock/timebase.h"

// A handover moves the time by up to the new conductor's doubt, while some agents go on with the old time. Their
// intervals must still meet everybody else's, or a group could be too wide.
//
// Those agents pay first: each adds the view's allowance while it is out of touch. Whatever the recent handovers
// together exceed that by, the conductor has everybody else add, for as long as an old time can be vouched for.
namespace framealign::conductor {

// What an agent that is out of touch should add, in a cluster whose seats are this far apart.
Duration allowance_out_of_touch(Duration least_round_trip);

// What those who follow the conductor must add.
Duration allowance_in_touch(const View& view, ClusterTime now);

// Notes that a node takes over with this estimate. Returns the jumps of the era so far, which the node's clock or its
// view may each have missed some of.
Duration note_handover(View& view, const Timebase& estimate);

}  // namespace framealign::conductor
