#pragma once

#include "apps/status/model/episode.h"

// Which episode caused a freeze, going by when each happened. Each gives null if none did.
namespace framealign {

// One of the freeze's own camera, or of its output if the reason blames that. `told` is when it was first reported.
std::shared_ptr<Episode> direct_cause_of(const Freeze& freeze, WallTime told, const std::string& output,
                                         const Episodes& episodes);
// A time without nodes in which it began.
std::shared_ptr<Episode> outage_behind(const Freeze& freeze, const Episodes& episodes);
// One of the output, a node or the cluster. Ask only once a direct cause has had the time to show.
std::shared_ptr<Episode> wider_cause_of(const Freeze& freeze, const std::string& output, const Episodes& episodes);

}  // namespace framealign
