#include <algorithm>

#include "testbed/scenario/plan_parts.h"

namespace framealign {
namespace {

constexpr size_t kMaxKnownNodes = 8;

Address second_address(const Plan& plan, size_t node, std::span<const Address> nodes) {
  return nodes.size() > plan.nodes.size() ? nodes[plan.nodes.size() + node] : Address{};
}

std::optional<BuildingLine> declared_line(const ClusterBlock& cluster) {
  if (!cluster.buildings_rtt_ms || !cluster.declared_asymmetry_ms) return std::nullopt;
  return BuildingLine{from_ms(*cluster.buildings_rtt_ms), from_ms(*cluster.declared_asymmetry_ms)};
}

// As with nodes, the addresses on the second network follow all of those on the first.
RelayAddress address_of(const Plan& plan, size_t relay, std::span<const Address> relays) {
  return {relays[relay], relays.size() > plan.relays.size() ? relays[plan.relays.size() + relay] : Address{}};
}

}  // namespace

// A client is told of a few nodes, as an engineer would list them, and learns the rest. Nodes that join later are
// listed too, since the first ones may all have drained by the time a client restarts.
std::vector<Address> known_nodes(const Plan& plan, std::span<const Address> nodes) {
  std::vector<Address> known;
  for (size_t node = 0; node < plan.nodes.size(); ++node) {
    if (node >= kMaxKnownNodes && node < plan.first_nodes) continue;
    known.push_back(nodes[node]);
    if (Address second = second_address(plan, node, nodes); !second.host.empty()) known.push_back(std::move(second));
  }
  return known;
}

NodeOptions node_options(const Plan& plan, uint32_t node, std::span<const Address> nodes) {
  NodeOptions options{
      .name = plan.nodes[node].name, .listen = nodes[node], .advertise = nodes[node], .rack = plan.nodes[node].rack};
  for (uint32_t seat = 0; seat < seats_for(plan.first_nodes); ++seat) {
    options.seats.push_back({.name = plan.nodes[seat].name,
                             .address = nodes[seat],
                             .rack = plan.nodes[seat].rack,
                             .second_address = second_address(plan, seat, nodes)});
  }
  options.is_arbiter = plan.nodes[node].is_arbiter;
  options.building_line = declared_line(plan.scenario.cluster);
  options.second_address = second_address(plan, node, nodes);
  if (!options.second_address.host.empty()) options.second_listen = options.second_address;
  return options;
}

AgentOptions agent_options(const Plan& plan, uint32_t machine, std::span<const Address> nodes,
                           const Address& encoders) {
  AgentOptions options{.name = plan.machines[machine].name, .nodes = known_nodes(plan, nodes), .encoders = encoders};
  options.clock.declared_asymmetry = plan.machines[machine].declared_asymmetry;
  options.clock.building_line = declared_line(plan.scenario.cluster);
  for (const CameraPlan& camera : plan.cameras_of(plan.machines[machine])) {
    if (camera.standby_of) options.standby_for.push_back(camera.name);
  }
  return options;
}

OutputOptions output_options(const Plan& plan, uint32_t output, std::span<const Address> nodes,
                             std::span<const Address> relays) {
  const OutputPlan& planned = plan.outputs[output];
  OutputOptions options{.name = fmt::format("output-{}", output),
                        .nodes = known_nodes(plan, nodes),
                        .mode = planned.mode,
                        .delay = planned.delay,
                        .auto_delay = planned.auto_delay,
                        .rewind = planned.rewind,
                        .decode_order = planned.late_references,
                        .late_reach = planned.late_references ? kUsualLateReach : 0ns,
                        .both_holders = planned.both_holders,
                        .priority = planned.priority};
  for (const uint32_t camera : planned.cameras) options.cameras.push_back(plan.cameras[camera].name);
  for (const RelayPlan& relay : plan.relays) {
    if (relay.site() == planned.site) options.relays.push_back(address_of(plan, relay.index, relays));
  }
  return options;
}

SiteRelayOptions relay_options(const Plan& plan, uint32_t relay, std::span<const Address> nodes,
                               std::span<const Address> relays) {
  const RelayPlan& planned = plan.relays[relay];
  return {planned.name, address_of(plan, relay, relays), address_of(plan, planned.partner(), relays),
          known_nodes(plan, nodes)};
}

}  // namespace framealign
