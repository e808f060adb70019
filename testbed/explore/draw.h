#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// A whole small show and its faults. It uses every key and event, and stays within the clock assumptions.
Scenario draw_scenario(uint64_t seed);

}  // namespace framealign::sim
