#pragma once

#include "playout/output/output.h"

namespace framealign {

// Opens an output of either mode. `on_ready` says that next() may have a group.
Result<std::unique_ptr<Output>> start_output(Host& host, const OutputOptions& options, std::function<void()> on_ready);

}  // namespace framealign
