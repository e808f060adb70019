#pragma once

#include "node/store/index/stored_camera.h"

// Times rise only within a run, since a spare's runs overlap those of the machine that it stands in for. So these cut
// each run by itself. Where the shelf leaves a doubt, they keep an entry. All of `entries` must be saved in `log`.
namespace framealign {

RangeSet saved_since(const StoredCamera& log, const RangeSet& entries, ClusterTime from);
// A run that was under way at `from` is taken from its keyframe.
RangeSet saved_between(const StoredCamera& log, const RangeSet& entries, ClusterTime from, ClusterTime to);

}  // namespace framealign
