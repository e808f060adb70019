#pragma once

#include "testbed/scenario/plan.h"

namespace framealign {

// Whether the scenario has chosen this output to give way, on node links that are too small for it and its betters.
bool is_outranked_on_small_links(const Plan& plan, const OutputPlan& output);

}  // namespace framealign
