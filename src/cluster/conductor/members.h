#pragma once

#include <span>
#include <vector>

#include "cluster/conductor/peers.h"

namespace framealign::conductor {

// The member list after what the conductor has heard, sorted by name. A silent member stays on it, because it may hold
// history; only one that asks to leave goes. `judge_silence` is false until the others have had time to be heard.
std::vector<Member> revise_members(const std::vector<Member>& members, const Status& own, const Peers& peers,
                                   MachineTime now, bool judge_silence);

// Adds those that are news to a view that comes from the settings alone, and says whether any were.
bool add_recalled_members(View& view, std::span<const Member> recalled);

}  // namespace framealign::conductor
