#pragma once

#include "playout/barrier/neighbours.h"
#include "playout/barrier/output.h"

namespace framealign {

// An output that reads from the stores and assembles its own groups.
Result<std::unique_ptr<Output>> start_barrier(Host& host, const OutputOptions& options, std::function<void()> on_ready);

// The same inside a node, which already has a view and knows the time.
using NodeTime = std::function<std::optional<ClockReading>()>;
// Told of each entry that arrives and is likely to be released, and of the earliest that a group could have it.
using OnComing = std::function<void(const Camera&, const Entry&, MachineTime needed_at)>;
Result<std::unique_ptr<Output>> start_barrier_in_node(Host& host, const OutputOptions& options, const View& view,
                                                      NodeTime time, const Neighbours& neighbours,
                                                      std::function<void()> on_ready, OnComing on_coming);

Result<> check_options(const OutputOptions& options);

}  // namespace framealign
