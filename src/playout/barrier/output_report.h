#pragma once

#include "playout/barrier/feeds.h"

namespace framealign {

// Adds what an output watches, and how its links have fared since the last call. `due`: as for LinkWatch.
void add_supply(OutputReport& report, const Feeds& feeds, std::optional<ClusterTime> due, MachineTime now);

}  // namespace framealign
