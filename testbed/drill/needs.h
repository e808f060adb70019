#pragma once

#include <cstdint>

#include "testbed/scenario/plan.h"

// What a plan asks of the machine that drills it.
namespace framealign::drill {

bool needs_impaired_network(const Plan& plan);
// Each packet costs the switch two system calls, and a gigabit about one core.
inline constexpr double kMostMbpsByPackets = 2500;
// On loopback one machine pays for both ends of every packet, so a large show whose paths are clean goes by TCP there.
bool needs_lanes(const Plan& plan);
bool needs_faulty_disks(const Plan& plan);
bool has_added_delay(const MachinePlan& machine);  // beyond the default round trip, which loopback stands in for
bool has_added_delay(const OutputPlan& output);
double network_mbps(const Plan& plan);  // of the whole show
size_t old_disk_events(const Plan& plan);
uint64_t disk_bytes_for(const Plan& plan, const NodePlan& node);  // its ring, and any copy of it
Result<> check_fits_board(const Plan& plan);

}  // namespace framealign::drill
