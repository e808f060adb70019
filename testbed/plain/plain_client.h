#pragma once

#include "playout/output/output.h"

namespace framealign {

// A client of the plain protocol, as docs/protocol.md describes it, behind the library's interface. It tries the
// gateways in turn, and `options.nodes` is not used.
Result<std::unique_ptr<Output>> start_plain_client(Host& host, const OutputOptions& options,
                                                   std::vector<Address> gateways, std::function<void()> on_ready);

}  // namespace framealign
