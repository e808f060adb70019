#include "testbed/sim/gauges.h"

#include <algorithm>

namespace framealign::sim {
namespace {

std::optional<NodeReport> conductors_report(const Plan& plan, const SimStage& stage) {
  std::optional<NodeReport> newest;
  for (const NodePlan& planned : plan.nodes) {
    const Node* node = stage.awake_node(planned.index);
    if (node == nullptr || !node->leading()) continue;
    NodeReport report = node->report();
    if (report.now != ClusterTime{} && (!newest || report.view.newer_than(newest->view))) newest = std::move(report);
  }
  return newest;
}

}  // namespace

void sample_clocks(ClockTruth& truth, const Plan& plan, const SimStage& stage) {
  const std::optional<NodeReport> conductor = conductors_report(plan, stage);
  if (!conductor) return;
  for (const MachinePlan& machine : plan.machines) {
    const Agent* agent = stage.awake_agent(machine.index);
    if (agent == nullptr) continue;
    const auto reading = agent->clock_at(stage.computer_of({TargetKind::machine, machine.index}).clock.now());
    truth.score(reading, conductor->view.era, conductor->now);
  }
}

LoadMeter::LoadMeter(const Plan& plan, const SimStage& stage) : stage_(stage), since_(stage.now()) {
  for (const NodePlan& node : plan.nodes) {
    const Computer& computer = stage.computer_of({TargetKind::node, node.index});
    sent_and_received_.emplace_back(computer.sent, computer.received);
  }
}

std::vector<NodeLoad> LoadMeter::loads() const {
  const auto rate = [seconds = to_seconds(stage_.now() - since_)](uint64_t count) {
    return static_cast<double>(count) / seconds;
  };
  constexpr double kMegabitsPerByte = 8e-6;
  std::vector<NodeLoad> loads;
  for (const auto& [sent, received] : sent_and_received_) {
    const Computer& now = stage_.computer_of({TargetKind::node, static_cast<uint32_t>(loads.size())});
    loads.push_back({rate(now.sent.messages - sent.messages + now.received.messages - received.messages),
                     rate(now.sent.datagrams - sent.datagrams + now.received.datagrams - received.datagrams),
                     rate(now.received.bytes - received.bytes) * kMegabitsPerByte,
                     rate(now.sent.bytes - sent.bytes) * kMegabitsPerByte});
  }
  return loads;
}

}  // namespace framealign::sim
