#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Gives a show 3 to 12 nodes, heavy cameras, far outputs, mixed priorities, and any delay that its paths allow.
void draw_scale(Scenario& scenario);

}  // namespace framealign::sim
