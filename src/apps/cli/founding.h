#pragma once

#include "apps/cli/cluster_options.h"
#include "apps/status/model/overview.h"
#include "platform/access/founding_permit.h"

namespace framealign::cli {

// Machines are rebuilt from the keys that `init` wrote, so each command that sees their cluster running tells them.
// Elsewhere there are no such keys, or this user may not write them.
inline void note_whether_begun(const ClusterOptions::Resolved& setup, const Overview& overview) {
  if (overview.era != 0) std::ignore = withdraw_founding_permit(setup.host.key_file);
}

}  // namespace framealign::cli
