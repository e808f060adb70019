#include "time/clock/far_racks.h"

#include <algorithm>

namespace framealign::timing {

void FarRacks::follow(const View& view, std::string_view own_node) {
  racks_.clear();
  arbiters_.clear();
  for (const Member& member : view.members) {
    if (member.is_arbiter) arbiters_.insert(member.address);
    // An arbiter may be nearer than the line from both buildings, so its distance shows nothing.
    if (member.is_arbiter && member.name != own_node) continue;
    if (!member.rack.empty()) racks_[member.address] = member.rack;
    if (member.name == own_node) near_.insert(member.address);
  }
}

Duration FarRacks::time_on_the_line(const Address& node, Duration round_trip) {
  if (round_trip < 2 * each_way_) near_.insert(node);
  const auto theirs = racks_.find(node);
  if (theirs == racks_.end()) return 0ns;
  bool knows_own_rack = false;
  for (const Address& neighbour : near_) {
    const auto own = racks_.find(neighbour);
    if (own == racks_.end()) continue;
    if (own->second == theirs->second) return 0ns;
    knows_own_rack = true;
  }
  return knows_own_rack ? each_way_ : 0ns;
}

}  // namespace framealign::timing
