#pragma once

#include <map>
#include <string>

#include "agent/uplink/spool.h"
#include "time/clock/cluster_clock.h"

// A cluster that has lost its disks or its clocks may run behind the times in a spool. Stores refuse such frames, and
// another era for their sake would cost every camera some pictures. So they are given earlier times, and saved off air.
namespace framealign {

// How far back such frames must move, for the last to come before this agent's own. `now` has the latest era.
Duration lead_of(const std::map<std::string, Spool::Entries>& left_behind, const ClockReading& now, Duration uptime);

// Takes each run that is ahead of the cluster out of `entries`, and returns them by their off-air logs.
std::map<std::string, Spool::Entries> take_runs_ahead(Spool::Entries& entries, const ClockReading& now, Duration lead);

}  // namespace framealign
