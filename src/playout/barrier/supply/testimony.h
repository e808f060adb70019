#pragma once

#include "playout/barrier/supply/camera_fetcher.h"

// What a camera's stores, taken together, prove about the frames that an output lacks.
namespace framealign {

// Had two stores got one of the frames up to this instant in time, one of them would have said so.
ClusterTime spoken_through(const CameraFetcher& supply, MachineTime now);
// All but one have told of a later entry. That does not speak for a hole, since a backlog leaves its agent last.
bool have_spoken_past(const CameraFetcher& supply, Position position);

// Two stores have started since the output lost touch, so a whole run may have been lost with their disks.
bool may_have_forgotten_runs(const CameraFetcher& supply, MachineTime lost_touch_at);

}  // namespace framealign
