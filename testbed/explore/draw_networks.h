#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Gives every host two networks. One of them dies, flaps or loses a direction, or single hosts lose their cable to it.
void draw_networks(Scenario& scenario);

}  // namespace framealign::sim
