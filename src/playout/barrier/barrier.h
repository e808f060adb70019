#pragma once

#include "playout/output/output.h"

namespace framealign {

struct SharedLinks;

// An output that reads from the stores and assembles its own groups.
// `on_ready` is called whenever next() may have become able to give a group, at each due time too.
// A live output. start_output() opens either kind.
Result<std::unique_ptr<Output>> start_barrier(Host& host, const OutputOptions& options, std::function<void()> on_ready,
                                              const SharedLinks* shared = nullptr);

}  // namespace framealign
