#include "testbed/drill/drill.h"

#include "testbed/drill/clock_gauge.h"
#include "testbed/drill/drill_context.h"
#include "testbed/drill/needs.h"
#include "testbed/drill/ports.h"
#include "testbed/drill/strangers.h"

namespace framealign::drill {
namespace {

constexpr uint16_t kNodePort = 7300;

Result<std::unique_ptr<DrillContext>> open_venue(const Plan& plan, const DrillOptions& options) {
  uint64_t disk_bytes = 0;
  for (const NodePlan& node : plan.nodes) disk_bytes += disk_bytes_for(plan, node);
  auto workspace = Workspace::create(options.folder, disk_bytes);
  if (!workspace) return tl::unexpected(workspace.error());
  return DrillContext::open(plan, std::move(*workspace));
}

// Says why not, if the drill will not impair real packets.
Result<> prepare_for_packets(const Plan& plan, const DrillOptions& options) {
  if (options.network == FaultLayer::sockets) return failure("--network asks for it");
  if (options.status || options.strangers > 0) return failure("--status and --strangers need the nodes on loopback");
  if (options.network == FaultLayer::automatic) {
    if (!needs_impaired_network(plan)) return failure("the scenario has none");
    if (network_mbps(plan) > kMostMbpsByPackets)
      return failure("the show carries more than {} Mbps", kMostMbpsByPackets);
  }
  return gain_right_to_make_networks();
}

Result<StageOptions> stage_on_loopback(const Plan& plan, const DrillOptions& options, PortReservations& ports) {
  StageOptions stage{.keys = plan.scenario.cluster.tls ? DrillKeys::for_new_cluster() : DrillKeys()};
  for (size_t node = 0; node < plan.scenario.cluster.networks * plan.nodes.size(); ++node) {
    const bool has_page = options.status && node < plan.nodes.size();
    const Result<Address> address = ports.reserve();
    const Result<Address> page = has_page ? ports.reserve() : address;
    if (!address || !page) return tl::unexpected(address ? page.error() : address.error());
    stage.nodes.push_back(*address);
    if (has_page) stage.status_pages.push_back(*page);
  }
  while (stage.relays.size() < plan.scenario.cluster.networks * plan.relays.size()) {
    const Result<Address> address = ports.reserve();
    if (!address) return tl::unexpected(address.error());
    stage.relays.push_back(*address);
  }
  return stage;
}

// A node listens beyond loopback only with keys.
StageOptions stage_on_switch(const Plan& plan, PacketSwitch& packets) {
  StageOptions stage{.packets = &packets, .keys = DrillKeys::for_new_cluster()};
  stage.keys.encrypt = plan.scenario.cluster.tls;
  for (const Network network : std::span(kNetworks).first(plan.scenario.cluster.networks)) {
    for (StationId node = 0; node < plan.nodes.size(); ++node)
      stage.nodes.push_back({PacketSwitch::host_of(on_network(network, node)), kNodePort});
    for (const RelayPlan& relay : plan.relays) {
      const StationId station = on_network(network, station_of(plan, {TargetKind::relay, relay.index}));
      stage.relays.push_back({PacketSwitch::host_of(station), kNodePort});
    }
  }
  return stage;
}

}  // namespace

Result<std::optional<Verdict>> run_drill(const Plan& plan, const DrillOptions& options) {
  const std::optional<uint32_t> each = plan.scenario.cluster.node_cores;
  const Result<std::vector<Cores>> cores = each ? set_cores_aside(plan.nodes.size(), *each) : std::vector<Cores>();
  if (!cores) return tl::unexpected(cores.error());
  const Result<> real_packets = prepare_for_packets(plan, options);
  if (!real_packets && options.network == FaultLayer::packets)
    return failure("cannot impair real packets: {}", real_packets.error());
  const auto opened = open_venue(plan, options);
  if (!opened) return tl::unexpected(opened.error());
  DrillContext& venue = **opened;

  PortReservations ports;
  const Result<StageOptions> prepared =
      real_packets ? venue.build_switch().map([&](PacketSwitch* packets) { return stage_on_switch(plan, *packets); })
                   : stage_on_loopback(plan, options, ports);
  if (!prepared) return tl::unexpected(prepared.error());
  StageOptions stage = *prepared;
  stage.node_cores = *cores;
  if (const Result<> built = venue.build_stage(stage, options.verbose); !built) return tl::unexpected(built.error());
  venue.console().say(fmt::format("{}: {} cameras on {} machines, {} outputs, {} nodes; the first node is at {}",
                                  plan.scenario.name, plan.cameras.size(), plan.machines.size(), plan.outputs.size(),
                                  plan.first_nodes, stage.nodes.front().text()));
  if (real_packets) {
    venue.console().say("network: real packets, between namespaces");
  } else if (needs_impaired_network(plan)) {
    venue.console().say(fmt::format("network: imitated above the sockets, as {}", real_packets.error()));
  } else {
    venue.console().say("network: loopback, with no faults");
  }
  if (!real_packets && !needs_lanes(plan))
    venue.console().say("live frames: by TCP, as on one machine; lanes between machines take more CPU");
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
