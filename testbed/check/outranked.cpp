#include "testbed/check/outranked.h"

#include <algorithm>

#include "testbed/check/run_info.h"

namespace framealign {

bool is_outranked_on_small_links(const Plan& plan, const OutputPlan& output) {
  if (output.mode != OutputMode::live) {
    return std::ranges::any_of(plan.outputs, [&](const OutputPlan& other) {
      return other.mode == OutputMode::live && is_outranked_on_small_links(plan, other);
    });
  }
  const std::optional<double> link_mbps = plan.nodes.front().link_mbps;
  const auto outranks = [&](const OutputPlan& other) {
    return other.mode == OutputMode::live && other.priority > output.priority;
  };
  if (!link_mbps || std::ranges::none_of(plan.outputs, outranks)) return false;
  double mbps = 0;
  for (const OutputPlan& other : plan.outputs) {
    if (other.mode != OutputMode::live || other.priority < output.priority) continue;
    for (const uint32_t camera : other.cameras) mbps += plan.cameras[camera].mbps;
  }
  const bool a_node_fails = std::ranges::any_of(
      plan.scenario.events, [](const Event& event) { return event.target.kind == TargetKind::node; });
  return *link_mbps * (plan.first_nodes - (a_node_fails ? 1 : 0)) < kOrdinaryHeadroom * mbps;
}

}  // namespace framealign
