#pragma once

#include <string>
#include <vector>

#include "platform/access/revocations.h"
#include "platform/io/real_host.h"

namespace framealign {

struct RevokeOutcome {
  Result<RevokedKeys> kept;  // every revocation that the node has on its disk
  bool shut_out = false;     // the node's own key is revoked, so what it keeps does not matter
};

// Runs the host until each node has confirmed or `patience` is over. Gives one outcome for each node. It needs an
// admin's key, or a viewer's to ask with no `keys`.
std::vector<RevokeOutcome> revoke_at(RealHost& host, const std::vector<Address>& nodes, const RevokedKeys& keys,
                                     Duration patience = 5s);

}  // namespace framealign
