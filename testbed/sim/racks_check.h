#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "testbed/check/run_info.h"
#include "testbed/check/spans.h"
#include "testbed/sim/sim_stage.h"

namespace framealign::sim {

// Where there are racks, an acknowledgement means that disks in two of them have written the frame's payload. The only
// excuse is that every node of the other racks was at fault. This watches the drives, and asks the product nothing.
class RacksCheck {
 public:
  RacksCheck(const Plan& plan, SimStage& stage);

  void note_event(const EventInfo& info);
  void take(const CaptureBatch& batch);
  std::optional<std::string> failure() const;  // after the run, since a node has notice before its event

 private:
  struct Suspect {
    SavedRow saved;
    std::set<uint32_t> racks;
  };

  bool applies() const { return plan_.scenario.cluster.racks > 1U; }
  bool was_out_throughout(uint32_t rack, checking::Span span) const;
  bool has_yet_to_join(const NodePlan& node, TrueTime time) const;
  bool was_alone(uint32_t rack, TrueTime time) const;

  const Plan& plan_;
  std::unordered_map<uint64_t, std::set<uint32_t>> racks_by_payload_;
  std::vector<std::map<Position, uint64_t>> unacknowledged_;  // by camera: each frame's hash
  std::vector<checking::Spans> faults_;                       // by node
  std::vector<checking::Spans> without_vote_;                 // by node: it was stopped, or cut off from the others
  std::vector<Suspect> suspects_;
};

}  // namespace framealign::sim
