#pragma once

#include "apps/status/diagnose/preshow.h"
#include "apps/status/diagnose/problem_list.h"

// Whether the nodes have the CPU for the show, by what each says that it uses.
namespace framealign {

void diagnose_cpu(const NodeStatus& node, ProblemList& problems);
Finding check_cpu(const Overview& overview, double most_load);

}  // namespace framealign
