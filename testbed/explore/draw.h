#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// A whole small show and its faults. It uses every key and event, and stays within the clock assumptions.
// With `hard_paths`, its networks are as bad as ordinary ones get.
Scenario draw_scenario(uint64_t seed, bool hard_paths = false);

}  // namespace framealign::sim
