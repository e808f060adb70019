#pragma once

#include "testbed/scenario/scenario.h"

namespace framealign::sim {

// Moves a drawn show's live outputs to sites, and has their relays and lines fail.
void draw_sites(Scenario& scenario);

}  // namespace framealign::sim
