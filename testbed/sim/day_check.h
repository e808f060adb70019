#pragma once

#include <optional>
#include <string>

#include "testbed/scenario/plan.h"
#include "testbed/sim/sampled_frames.h"

namespace framealign::sim {

// A frame has one time of day at every output. Unless a node's wall clock is stepped, it is the true one, as nearly as
// those clocks keep it.
class DayCheck {
 public:
  DayCheck(const Plan& plan, SampledFrames& frames);

  void take(const OutputBatch& batch);
  const std::optional<std::string>& failure() const { return failure_; }

 private:
  SampledFrames& frames_;
  std::optional<double> worst_drift_;  // of a node's wall clock, if none is stepped
  std::optional<std::string> failure_;
};

}  // namespace framealign::sim
