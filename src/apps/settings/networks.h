#pragma once

#include "node/server/node.h"

namespace framealign {

// Gives a node its address on a second network, unless this machine's interfaces show that it could not serve as one.
Result<> use_second_address(NodeOptions& node, const Address& second);

}  // namespace framealign
