#pragma once

#include <map>
#include <string>

#include "base/wire/range_set.h"
#include "testbed/world/drive.h"

namespace framealign::sim {

// The entries of each camera that are intact on a drive, from that time on. The drive is left as it is.
std::map<std::string, RangeSet> intact_entries_on(Drive& drive, ClusterTime from = {}, uint64_t cluster = 0);

}  // namespace framealign::sim
