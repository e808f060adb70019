#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Puts 6 to 12 nodes in three or four racks, and has some faults hit a whole rack.
void draw_racks(Scenario& scenario);

}  // namespace framealign::sim
