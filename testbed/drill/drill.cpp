#include "testbed/drill/drill.h"

#include "testbed/drill/clock_gauge.h"
#include "testbed/drill/drill_context.h"
#include "testbed/drill/needs.h"
#include "testbed/drill/ports.h"
#include "testbed/drill/strangers.h"

namespace framealign::drill {
namespace {

Result<std::unique_ptr<DrillContext>> open_venue(const Plan& plan, const DrillOptions& options) {
  uint64_t disk_bytes = 0;
  for (const NodePlan& node : plan.nodes) disk_bytes += disk_bytes_for(plan, node);
  auto workspace = Workspace::create(options.folder, disk_bytes);
  if (!workspace) return tl::unexpected(workspace.error());
  return DrillContext::open(plan, std::move(*workspace));
}

}  // namespace

Result<std::optional<Verdict>> run_drill(const Plan& plan, const DrillOptions& options) {
  const auto opened = open_venue(plan, options);
  if (!opened) return tl::unexpected(opened.error());
  DrillContext& venue = **opened;

  PortReservations ports;
  StageOptions stage{.keys = plan.scenario.cluster.tls ? DrillKeys::for_new_cluster() : DrillKeys()};
  for (size_t node = 0; node < plan.nodes.size(); ++node) {
    const Result<Address> address = ports.reserve();
    const Result<Address> page = options.status ? ports.reserve() : address;
    if (!address || !page) return tl::unexpected(address ? page.error() : address.error());
    stage.nodes.push_back(*address);
    if (options.status) stage.status_pages.push_back(*page);
  }
  if (const Result<> built = venue.build_stage(stage, options.verbose); !built) return tl::unexpected(built.error());
  venue.console().say(fmt::format("{}: {} cameras on {} machines, {} outputs, {} nodes; the first node is at {}",
                                  plan.scenario.name, plan.cameras.size(), plan.machines.size(), plan.outputs.size(),
                                  plan.first_nodes, stage.nodes.front().text()));
  for (size_t node = 0; node < stage.status_pages.size(); ++node) {
    venue.console().say(fmt::format("node:{} shows the cluster at http://{}/", node, stage.status_pages[node].text()));
  }

  std::optional<Strangers> strangers;
  if (options.strangers > 0) strangers.emplace(std::span(stage.nodes).first(plan.first_nodes), options.strangers);
  Director director(plan, venue.stage(), options.record);
  if (!venue.perform(director)) return std::nullopt;
  venue.console().say(clock_truth_of(venue.board(), plan).text());
  if (strangers) {
    venue.console().say(
        fmt::format("{} strangers connected {} times", options.strangers, strangers->connections_made()));
  }
  return director.verdict();
}

}  // namespace framealign::drill
