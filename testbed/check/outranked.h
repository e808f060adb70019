#pragma once

#include <optional>

#include "testbed/scenario/plan.h"

namespace framealign {

// If the scenario has chosen this output to give way, on node links that are too small for it and its betters: the
// size of a link that would carry what it is owed while every node is well, in Mbps.
std::optional<double> share_if_outranked(const Plan& plan, const OutputPlan& output);

}  // namespace framealign
