#pragma once

#include "apps/status/diagnose/preshow.h"
#include "apps/status/diagnose/problem_list.h"

// Whether the show would survive the loss of either of two networks.
namespace framealign {

bool has_two_networks(const Overview& overview);  // some node has a second address
bool is_about_networks(const Problem& problem);
void diagnose_networks(const Overview& overview, ProblemList& problems);
Finding check_networks(const Overview& overview);

}  // namespace framealign
