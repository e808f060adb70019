#pragma once

#include <vector>

#include "platform/access/revocations.h"
#include "platform/io/real_host.h"

namespace framealign {

// Runs the host, which needs an admin's key, until each node has confirmed or `patience` is over. Gives one result for
// each node.
std::vector<Result<>> revoke_at(RealHost& host, const std::vector<Address>& nodes, const RevokedKeys& keys,
                                Duration patience = 5s);

}  // namespace framealign
