#pragma once

#include <map>
#include <set>
#include <string>

#include "base/wire/view.h"
#include "time/clock/building_line.h"

namespace framealign::timing {

// Tells which nodes are across a building's line. A round trip that is too short to have crossed one shows where this
// machine stands, and every other rack is then far. A long one shows nothing, since it may have met a queue.
class FarRacks {
 public:
  explicit FarRacks(BuildingLine line) : each_way_(line.least_each_way()) {}

  void follow(const View& view, std::string_view own_node);
  // What each direction of this round trip has surely spent on a line.
  Duration time_on_the_line(const Address& node, Duration round_trip);
  bool is_arbiter(const Address& node) const { return arbiters_.contains(node); }

 private:
  Duration each_way_;
  std::map<Address, std::string> racks_;
  std::set<Address> arbiters_;
  std::set<Address> near_;  // by node, since racks can be renamed
};

}  // namespace framealign::timing
