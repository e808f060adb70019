#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Has gateways run a scenario's recordings from a show file, and draws the edits of that. Its draws are its own.
void draw_show_file(Scenario& scenario);

}  // namespace framealign::sim
