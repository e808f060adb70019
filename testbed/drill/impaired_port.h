#pragma once

#include "testbed/drill/vantage.h"

namespace framealign::drill {

// Loses a lane's packets as the path to `peer` would, and holds the rest at their sender until they would have arrived.
std::unique_ptr<PacketPort> open_impaired_lane(Vantage& vantage, StationId peer, Link& link, uint64_t id,
                                               PacketPort::Handler& handler);

}  // namespace framealign::drill
