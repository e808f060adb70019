#pragma once

#include <optional>
#include <string>
#include <vector>

#include "testbed/sim/sampled_frames.h"
#include "testbed/sim/sim_stage.h"

namespace framealign::sim {

// When a node that has lost its disk says that it is ready, the next may be wiped. So this reads every disk then: no
// frame of the history that was saved before the loss may be on only one, or in only one rack.
class CopiesCheck {
 public:
  CopiesCheck(const Plan& plan, SampledFrames& frames, SimStage& stage)
      : plan_(plan), frames_(frames), stage_(stage), judged_(plan.nodes.size()) {}

  void look();  // often
  const std::optional<std::string>& failure() const { return failure_; }

 private:
  void count_copies(uint32_t ready_node, TrueTime saved_before);

  const Plan& plan_;
  SampledFrames& frames_;
  SimStage& stage_;
  std::vector<TrueTime> judged_;  // each node's last loss after which it was ready
  std::optional<std::string> failure_;
};

}  // namespace framealign::sim
