#include <algorithm>

#include "testbed/scenario/plan_parts.h"

namespace framealign {
namespace {

constexpr size_t kMaxKnownNodes = 8;

}  // namespace

// A client is told of a few nodes, as an engineer would list them, and learns the rest. Nodes that join later are
// listed too, since the first ones may all have drained by the time a client restarts.
std::vector<Address> known_nodes(const Plan& plan, std::span<const Address> nodes) {
  const auto first = nodes.first(std::min<size_t>(plan.first_nodes, kMaxKnownNodes));
  const auto added = nodes.subspan(plan.first_nodes);
  std::vector<Address> known(first.begin(), first.end());
  known.insert(known.end(), added.begin(), added.end());
  return known;
}

NodeOptions node_options(const Plan& plan, uint32_t node, std::span<const Address> nodes) {
  NodeOptions options{
      .name = plan.nodes[node].name, .listen = nodes[node], .advertise = nodes[node], .rack = plan.nodes[node].rack};
  for (uint32_t seat = 0; seat < seats_for(plan.first_nodes); ++seat) {
    options.seats.push_back({.name = plan.nodes[seat].name, .address = nodes[seat], .rack = plan.nodes[seat].rack});
  }
  return options;
}

AgentOptions agent_options(const Plan& plan, uint32_t machine, std::span<const Address> nodes,
                           const Address& encoders) {
  AgentOptions options{.name = plan.machines[machine].name, .nodes = known_nodes(plan, nodes), .encoders = encoders};
  options.clock.declared_asymmetry = plan.machines[machine].declared_asymmetry;
  return options;
}

OutputOptions output_options(const Plan& plan, uint32_t output, std::span<const Address> nodes) {
  const OutputPlan& planned = plan.outputs[output];
  OutputOptions options{.name = fmt::format("output-{}", output),
                        .nodes = known_nodes(plan, nodes),
                        .mode = planned.mode,
                        .delay = planned.delay,
                        .auto_delay = planned.auto_delay,
                        .rewind = planned.rewind,
                        .both_holders = planned.both_holders,
                        .priority = planned.priority};
  for (const uint32_t camera : planned.cameras) options.cameras.push_back(plan.cameras[camera].name);
  return options;
}

}  // namespace framealign
