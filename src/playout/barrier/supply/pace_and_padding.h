#pragma once

#include "playout/barrier/supply/feeds.h"

namespace framealign {

// For a live output whose links have room for all its cameras: keeps the far ones at speed, and the lossy ones from
// overfilling the path.
void set_pace_and_padding(Feeds& feeds, MachineTime now);

}  // namespace framealign
