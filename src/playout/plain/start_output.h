#pragma once

#include "playout/barrier/output.h"

namespace framealign {

// `on_ready` is called whenever next() may have become able to give a group, at each due time too.
Result<std::unique_ptr<Output>> start_output(Host& host, const OutputOptions& options, std::function<void()> on_ready);

}  // namespace framealign
