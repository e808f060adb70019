#pragma once

#include "testbed/scenario/plan.h"
#include "testbed/scenario/random.h"

// The steps of make_plan(), each in a file of its own.
namespace framealign::planning {

// A recorder leaves a ring's oldest part alone, and a backlog arrives on top of the show.
inline constexpr double kRingOverHistory = 1.4;

std::vector<uint32_t> shuffled_numbers(size_t count, Random& random);
// `place` is the output's number within its block.
std::vector<uint32_t> first_pick(const Plan& plan, const OutputBlock& block, uint32_t place, Random& random);
std::vector<PlannedEvent> expand_events(const Scenario& scenario);
void size_rings(Plan& plan);

}  // namespace framealign::planning
