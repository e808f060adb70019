#pragma once

#include "playout/output/group.h"
#include "time/clock/era_map.h"

namespace framealign {

WallTime time_of_day_of(const Group& group, const Calendar& calendar);  // zero until the cluster has had a timebase
// What to add to the times of one of its `unaligned` frames, which may be of another era, to compare them with its own.
Duration lead_over(const EntryHeader& frame, const Group& group, const Calendar& calendar);

}  // namespace framealign
