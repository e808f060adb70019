#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Gives machines of a drawn show standbys, and stops one source or the other.
void draw_standbys(Scenario& scenario);

}  // namespace framealign::sim
