#pragma once

#include "apps/status/diagnose/preshow.h"
#include "apps/status/diagnose/problem_list.h"
#include "apps/status/survey/survey.h"

namespace framealign {

// The latest process at each address, unless it has ended on purpose.
std::vector<RelayReport> relays_in(const std::vector<NodeAnswer>& answers, MachineTime now);
std::string state_of(const RelayReport& relay);

void diagnose_relays(const Overview& overview, ProblemList& problems);
Finding check_relays(const Overview& overview);

}  // namespace framealign
