#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Replaces a drawn show's faults with what a steady show never has: takes that begin and end inside faults, long GOPs,
// wipes of rings that have wrapped, disks that give errors, and nights.
void draw_edges(Scenario& scenario);

}  // namespace framealign::sim
