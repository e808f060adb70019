#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Replaces a drawn show's faults: all its nodes stop again and again, while disks are lost and clients are away.
void draw_blackouts(Scenario& scenario);

}  // namespace framealign::sim
