#pragma once

#include <vector>

#include "testbed/director/clock_truth.h"
#include "testbed/sim/sim_stage.h"

// What only a simulator can see.
namespace framealign::sim {

void sample_clocks(ClockTruth& truth, const Plan& plan, const SimStage& stage);

// One node's network load during the capture, sent and received together unless named.
struct NodeLoad {
  double messages_per_s = 0;
  double datagrams_per_s = 0;
  double mbps_in = 0;
  double mbps_out = 0;
};

class LoadMeter {
 public:
  LoadMeter(const Plan& plan, const SimStage& stage);
  std::vector<NodeLoad> loads() const;  // since it was made

 private:
  const SimStage& stage_;
  TrueTime since_;
  std::vector<std::pair<Traffic, Traffic>> sent_and_received_;
};

}  // namespace framealign::sim
