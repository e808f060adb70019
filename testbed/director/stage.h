#pragma once

#include <optional>
#include <string>
#include <vector>

#include "node/server/node.h"
#include "testbed/check/audit.h"
#include "testbed/scenario/plan.h"

namespace framealign {

// A node, a machine's agent, an output or a recorder.
struct Party {
  TargetKind kind = TargetKind::node;
  uint32_t index = 0;
  bool gateway =
      false;  // the one beside that output. It shares the output's machine, so of its conditions only `paused` counts
  auto operator<=>(const Party&) const = default;
};

// None unless the show has buildings. Outputs at a site stand in neither.
inline std::vector<Party> parties_in_buildings(const Plan& plan) {
  std::vector<Party> parties;
  if (!plan.scenario.cluster.buildings_rtt_ms) return parties;
  for (const NodePlan& node : plan.nodes) parties.push_back({TargetKind::node, node.index});
  for (const MachinePlan& machine : plan.machines) parties.push_back({TargetKind::machine, machine.index});
  for (const RecordingPlan& recording : plan.recordings) parties.push_back({TargetKind::recording, recording.index});
  for (const OutputPlan& output : plan.outputs) {
    if (!output.site) parties.push_back({TargetKind::output, output.index});
  }
  return parties;
}

// The sum of the events that are in force on one party. The default is no fault.
struct Conditions {
  struct Cut {
    Peers from = Peers::all;
    bool one_way = false;             // only what the party sends is lost
    std::optional<uint32_t> network;  // the only one that it is cut off from

    bool applies_to(Network each) const { return !network || network == each; }
  };
  struct Queueing {
    Duration floor{};
    Duration queue{};
    double clean_share = 0;
    double loss = 0;
    double burst_loss = 0;  // the share of time in which every packet vanishes,
    Duration burst{};       // for this long at a time
    double reordered = 0;
  };

  bool paused = false;
  std::vector<Cut> cuts;
  Queueing sending;  // toward the cluster is what a machine sends, and what a node receives
  Queueing receiving;
  std::optional<double> link_mbps;  // each way: the least of the plan's cap and any throttles
  std::optional<Duration> link_queue;
  std::optional<double> cpu_mbps;
  std::optional<double> disk_mbps;
  bool disk_full = false;
  bool disk_unreadable = false;
};

// What a node last said about itself.
struct NodeStanding {
  bool leading = false;
  size_t streams_served = 0;
  bool left = false;  // its drain is over
};

// The processes of a run, real or simulated. The Director decides what happens when, and sorts out overlapping events:
// it stops only what runs and starts only what does not. The driver passes rows to Director::audit() by itself.
class Stage {
 public:
  virtual ~Stage() = default;
  virtual TrueTime now() const = 0;

  // Starts or restarts a process. A machine's generator starts with its first agent, and then runs on. A viewer
  // resumes from Audit::cursor_of(). set_conditions() follows each start.
  virtual void start(Party party) = 0;
  virtual void kill(Party party) = 0;
  virtual void cut_power(Party party) = 0;  // also of one that was just killed; the next start() restores it
  virtual void set_conditions(Party party, const Conditions& conditions) = 0;  // also while it is stopped

  virtual void copy_disk(uint32_t node) = 0;                   // once at most, for a later DiskFate::old
  virtual void change_disk(uint32_t node, DiskFate fate) = 0;  // while stopped; `old` without a copy is empty
  virtual void drain(uint32_t node, Departure departure) = 0;
  virtual NodeStanding standing(uint32_t node) const = 0;  // asked only of running nodes

  virtual void step_wall(Party party, Duration by) = 0;
  virtual void change_drift(Party party, Duration over, double ppm) = 0;

  virtual bool aligned(uint32_t machine) const = 0;        // its generator has called `on_aligned`
  virtual void capture(TrueTime start, TrueTime end) = 0;  // Generator::capture(), on every machine; viewers start next
  virtual void apply_to_encoders(uint32_t machine, const PlannedEvent& event) = 0;  // Generator::apply()

  // It is polled once the run has drained and no event is left to begin or end, until the recordings are over.
  virtual bool wrap_up_recordings() { return true; }
  // Viewer::close(), on every running viewer. It is polled until their last batches have been passed on.
  virtual bool close_viewers() = 0;
  virtual std::vector<ProcessUse> process_use() const = 0;
};

}  // namespace framealign
