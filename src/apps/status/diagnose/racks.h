#pragma once

#include "apps/status/diagnose/preshow.h"
#include "apps/status/diagnose/problem_list.h"

// What the loss of a whole rack or host would do to the show.
namespace framealign {

std::vector<std::string> notes_on_layout(const Overview& overview);
void diagnose_racks(const Overview& overview, ProblemList& problems);
Finding check_racks(const Overview& overview);

}  // namespace framealign
