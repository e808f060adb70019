#include "apps/status/diagnose/cpu.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr double kCostOfTakingIn = 3;  // and saving a frame, over that of sending it
constexpr double kMostGrowth = 3;      // a node that has next to no cameras spends its time on other things

}  // namespace

void diagnose_cpu(const NodeStatus& node, ProblemList& problems) {
  if (node.store.relief < Relief::saving) return;
  const uint32_t left_out = node.store.streams_left_out;
  problems.add(
      Severity::error, "node_short_of_cpu",
      fmt::format("node {} is short of CPU, so it holds recorders back and has agents put off saving{}", node.name,
                  left_out > 0 ? fmt::format(", and leaves out {} of the live streams", left_out) : ""),
      "stop some outputs, give it more cores, or add a node");
}

Finding check_cpu(const Overview& overview, double most_load) {
  Finding finding{"CPU headroom"};
  std::map<std::string, double> taken = overview.shares_with_one_down();
  std::map<std::string, double> sent = overview.sent_with_one_down();
  double worst = 0;
  for (const NodeStatus& node : overview.nodes) {
    if (node.state != NodeState::up || node.store.cores == 0) continue;
    const double work = (kCostOfTakingIn * node.traffic.in) + node.traffic.out;
    const double work_then = (kCostOfTakingIn * taken[node.name]) + sent[node.name];
    const double growth = std::clamp(work_then / std::max(work, 1.0), 1.0, kMostGrowth);
    const double of_its_loop = growth * node.traffic.loop_cores;
    const double of_its_cores = growth * node.traffic.cores / node.store.cores;
    worst = std::max({worst, of_its_loop, of_its_cores});
    const auto complain = [&](double load, std::string_view of_what, std::string_view cores) {
      finding.reasons.push_back(
          fmt::format("with one {} down, node {} needs {:.0f}% of {}; add a node, or give it {} cores",
                      overview.unit_of_failure(), node.name, 100 * load, of_what, cores));
    };
    if (of_its_loop > most_load) {
      complain(of_its_loop, "its main thread", "faster");
    } else if (of_its_cores > most_load) {
      complain(of_its_cores, "its CPU", "more");
    }
  }
  finding.summary = fmt::format("with one {} down, {:.0f}% at the busiest", overview.unit_of_failure(), 100 * worst);
  return finding;
}

}  // namespace framealign
