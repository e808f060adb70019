#pragma once

#include <cstddef>

#include "agent/capture/backlog_limit.h"
#include "agent/capture/camera_log.h"
#include "agent/capture/era_views.h"
#include "agent/capture/pause_watch.h"
#include "agent/capture/waking_clock.h"
#include "base/core/host.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// What all of an agent's cameras share.
struct IntakeContext {
  Host& host;
  const ClusterClock& clock;
  const View& view;
  CameraLogs& logs;
  BacklogLimit waiting_limit;
  bool serves_time = false;
  MachineTime began = host.now();
  PauseWatch pauses{began};
  size_t waiting_bytes = 0;
  RunId last_take = 0;
  bool clock_answered = false;
  bool closing = false;
  uint32_t era = 1;  // the clock's, when it was last looked at
  MachineTime expect_beats_until{};
  EraViews era_views{view};
  WakingClock waking_clock{host, clock};

  bool is_new(uint32_t present) const { return present > era && !is_first_era(present); }  // and replaces another
};

}  // namespace framealign
