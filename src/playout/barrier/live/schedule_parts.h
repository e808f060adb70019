#pragma once

#include "cluster/links/view_follower.h"
#include "playout/barrier/supply/feeds.h"
#include "playout/output/output.h"

namespace framealign {

// This machine's time and the cluster's, read together.
struct Now {
  MachineTime machine;
  ClockReading cluster;
  Duration skip{};  // while a live output stays behind a jump: how far ahead the next era's time is

  MachineTime when(ClusterTime time) const {
    const bool in_next_era = time > cluster.estimate + skip / 2;
    return machine + (time - cluster.estimate) - (in_next_era ? skip : 0ns);
  }
};

// What a barrier shares with its schedule.
struct ScheduleParts {
  const OutputOptions& options;
  const View& view;
  Feeds& feeds;
  ReleaseRules& rules;
  Duration& delay;
  const ViewFollower& follower;
  MachineTime opened_at;
};

}  // namespace framealign
