#pragma once

#include <string>
#include <vector>

#include "testbed/explore/trials.h"

namespace framealign::sim {

struct Finding {
  Scenario scenario;
  Trial trial;
};

// Each valid scenario that lacks one of this one's blocks or keys, or is shorter. The largest cuts come first.
std::vector<Scenario> smaller_scenarios(const Scenario& scenario);

// Cuts for as long as the symptom stays the same.
Result<Finding> shrink(Finding finding, size_t jobs);

}  // namespace framealign::sim
