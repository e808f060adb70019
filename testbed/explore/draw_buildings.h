#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Puts the show in two buildings up to 10 ms apart, with an arbiter at a third place, and mostly loses one for good.
void draw_buildings(Scenario& scenario);

}  // namespace framealign::sim
