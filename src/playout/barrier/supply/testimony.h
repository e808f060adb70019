#pragma once

#include "playout/barrier/supply/camera_fetcher.h"

// What a camera's stores, taken together, prove about the frames that an output lacks.
namespace framealign {

// Had two stores got one of the frames up to `position` and this instant in time, one of them would have said so.
ClusterTime spoken_through(const CameraFetcher& supply, Position position, MachineTime now);

// Since it lost touch, the output has failed to hear a store that was running. Silence alone may be the nodes' fault.
bool missed_a_running_store(const CameraFetcher& supply, MachineTime lost_touch_at, MachineTime now);

// Two stores have started since then, so a whole run may have been lost with their disks.
bool may_have_forgotten_runs(const CameraFetcher& supply, MachineTime lost_touch_at);

}  // namespace framealign
