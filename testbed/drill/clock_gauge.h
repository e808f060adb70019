#pragma once

#include "agent/uplink/agent.h"
#include "node/server/node.h"
#include "testbed/drill/board.h"

// Measures agents' clocks against the conductor's, which is possible because one machine has one true time.
namespace framealign::drill {

// In a node's process, several times a second. Does nothing unless it is the conductor.
void publish_conductors_time(Board& board, const Node& node);
// In an agent's process: scores its reading for the moment that the conductor last published.
void score_agents_clock(Board& board, StationId station, const ClockModel& model, const Agent& agent);
ClockTruth clock_truth_of(const Board& board, const Plan& plan);

}  // namespace framealign::drill
