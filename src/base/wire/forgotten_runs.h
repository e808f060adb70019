#pragma once

#include "base/wire/catalog.h"

// Signs that the nodes' disks were all wiped or put back, so that whole runs may have gone without a trace.
namespace framealign {

// This is its camera's first run from an agent's process. The nodes know an earlier process with that spool, but not
// the one just before.
bool follows_a_forgotten_source(
    const Catalog& catalog, SourceId author, const ManifestRun& run,
    const std::function<bool(SourceId)>& nodes_know = [](SourceId) { return true; });

}  // namespace framealign
