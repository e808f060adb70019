#include "testbed/check/outranked.h"

#include <algorithm>

#include "testbed/check/run_info.h"

namespace framealign {
namespace {

constexpr double kOwedShare = 1.0 / 3;  // outputs of one priority find their shares separately, and only roughly

double mbps_of(const Plan& plan, const OutputPlan& output) {
  double mbps = 0;
  for (const uint32_t camera : output.cameras) mbps += plan.cameras[camera].mbps;
  return mbps;
}

}  // namespace

std::optional<double> share_if_outranked(const Plan& plan, const OutputPlan& output) {
  const std::optional<double> link_mbps = plan.nodes.front().link_mbps;
  if (!link_mbps) return std::nullopt;
  if (output.mode != OutputMode::live) {
    const bool live_ones_are_short = std::ranges::any_of(plan.outputs, [&](const OutputPlan& other) {
      return other.mode == OutputMode::live && share_if_outranked(plan, other);
    });
    return live_ones_are_short ? std::optional(0.0) : std::nullopt;
  }
  double betters_mbps = 0;
  double equals_mbps = 0;
  int equals = 0;
  for (const OutputPlan& other : plan.outputs) {
    if (other.mode != OutputMode::live || other.priority < output.priority) continue;
    (other.priority > output.priority ? betters_mbps : equals_mbps) += mbps_of(plan, other);
    equals += other.priority == output.priority ? 1 : 0;
  }
  const bool a_node_fails = std::ranges::any_of(
      plan.scenario.events, [](const Event& event) { return event.target.kind == TargetKind::node; });
  const double least_mbps = *link_mbps * (plan.first_nodes - (a_node_fails ? 1 : 0));
  if (betters_mbps == 0 || least_mbps >= kOrdinaryHeadroom * (betters_mbps + equals_mbps)) return std::nullopt;
  const double even_share = (*link_mbps * plan.first_nodes - betters_mbps) / equals;
  return std::clamp(kOwedShare * even_share, 0.0, mbps_of(plan, output)) / kUsableShare;
}

}  // namespace framealign
