#pragma once

#include <vector>

#include "apps/status/diagnose/problem_list.h"
#include "apps/status/model/overview.h"

namespace framealign {

// What is wrong now, and what to do about it. A cause is named once: an offline machine's cameras are not listed too.
std::vector<Problem> diagnose(const Overview& overview);
Problem restart_of(Subject subject, const std::string& name, Duration silence);
std::vector<Problem> dropouts_in(const Overview& overview);

// Its parts.
void diagnose_cluster(const Overview& overview, ProblemList& problems);
void diagnose_machines(const Overview& overview, ProblemList& problems);  // and their cameras
void diagnose_outputs(const Overview& overview, ProblemList& problems);
void diagnose_holds(const Overview& overview, ProblemList& problems);
void diagnose_show(const Overview& overview, ProblemList& problems);  // against what its file expects
void diagnose_reach(const Overview& overview, const ProcessStatus& process, ProblemList& problems);

}  // namespace framealign
