#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Puts recordings in the place of a show's outputs, lets its faults heal, and adds those that recordings must outlast.
void draw_recordings(Scenario& scenario);

}  // namespace framealign::sim
