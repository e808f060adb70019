#pragma once

#include "testbed/explore/dice.h"
#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Fills in the events and the duration of a show whose blocks are drawn.
void draw_faults(Dice& dice, Scenario& scenario);

}  // namespace framealign::sim
