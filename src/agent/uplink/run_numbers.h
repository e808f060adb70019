#pragma once

#include "agent/uplink/camera_uplink.h"
#include "time/clock/cluster_clock.h"

namespace framealign {

// Gives each run its id and its log. A camera's ids rise, on the air and off it, and from one agent of a spool to the
// next.
class RunNumbers {
 public:
  RunNumbers(Host& host, const ClusterClock& clock, Spool* spool) : host_(host), clock_(clock), spool_(spool) {}

  RunId reserve(CameraUplink& camera);  // for frames that wait for the name
  BegunRun begin(CameraUplink& camera, const RunPlan& plan);

 private:
  ClusterTime best_time() const;
  SpoolLineage* lineage() const { return spool_ != nullptr ? spool_->lineage() : nullptr; }
  RunId highest() const { return highest_ == 0 && lineage() != nullptr ? lineage()->last_tenure() : highest_; }
  void note(RunId run);
  RunId next_off_air_run();

  Host& host_;
  const ClusterClock& clock_;
  Spool* spool_;
  RunId highest_ = 0;  // of any camera
  RunId last_off_air_run_ = 0;
};

}  // namespace framealign
