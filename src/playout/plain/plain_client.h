#pragma once

#include "playout/barrier/output.h"

namespace framealign {

// An output whose groups a node assembles. It moves to another node, with its cursor, when that one fails.
Result<std::unique_ptr<Output>> start_plain_client(Host& host, const OutputOptions& options,
                                                   std::function<void()> on_ready);

}  // namespace framealign
