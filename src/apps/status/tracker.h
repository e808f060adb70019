#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "apps/status/overview.h"
#include "apps/status/survey.h"

namespace framealign {

// Merges the nodes' answers, and remembers what rates, trends and absences need. It does no I/O.
class Tracker {
 public:
  Overview update(const std::vector<NodeAnswer>& answers, MachineTime now);

 private:
  struct NodeMemory {
    StoreReport store;
    MachineTime received{};
    Traffic traffic;
  };
  template <class Report>
  struct Heard {
    Report report;
    MachineTime at{};
  };
  struct CameraMemory {
    CameraReport report;
    std::string machine;
    MachineTime listed{};
    bool closed = false;  // known only from a node's list of closed cameras
    std::optional<MachineTime> last_frame;
    std::deque<std::pair<MachineTime, Duration>> recent_ages;
    std::map<int64_t, Duration> margins;  // by step
    double bytes_per_second = 0;
  };
  struct OutputMemory : Heard<OutputReport> {
    std::map<GapReason, std::deque<std::pair<MachineTime, uint64_t>>> increases;
  };

  void add_nodes(const std::vector<NodeAnswer>& answers, MachineTime now, Overview& overview);
  void measure_rates(const NodeAnswer& answer, NodeStatus& node);
  void hear(const AgentReport& report, MachineTime at);
  void hear(const CameraReport& report, const AgentReport& agent, MachineTime at);
  void hear(const OutputReport& report, MachineTime at);
  void forget_old(MachineTime now);
  void add_cameras(MachineTime now, Overview& overview) const;
  void add_machines(MachineTime now, Overview& overview) const;
  void add_outputs(MachineTime now, Overview& overview) const;

  View view_;
  std::vector<Member> seats_;
  std::map<std::string, NodeMemory> nodes_;
  std::map<uint64_t, Heard<AgentReport>> agents_;  // by instance
  std::map<std::string, CameraMemory> cameras_;
  std::map<uint64_t, OutputMemory> outputs_;  // by instance
};

}  // namespace framealign
