#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Moves a show onto the networks that excuse nothing: far, lossy, narrow, or briefly dark.
void draw_ordinary_paths(Scenario& scenario);

}  // namespace framealign::sim
