#include <algorithm>
#include <numeric>

#include "testbed/scenario/plan_parts.h"

namespace framealign {
namespace {

// Each firing of each event, with its target still as written.
std::vector<PlannedEvent> firings_in(const Scenario& scenario) {
  std::vector<PlannedEvent> firings;
  const Duration end = from_seconds(scenario.duration_s);
  for (const Event& event : scenario.events) {
    PlannedEvent firing{.at = from_seconds(event.at_s), .event = event};
    if (event.for_s) firing.length = from_seconds(*event.for_s);
    firings.push_back(firing);
    while (event.every_s && (firing.at += from_seconds(*event.every_s)) < end) firings.push_back(firing);
  }
  std::ranges::stable_sort(firings, {}, &PlannedEvent::at);
  return firings;
}

// Follows which nodes are members, so that `any` and `all` mean those.
class TargetResolver {
 public:
  explicit TargetResolver(const Scenario& scenario)
      : random_(scenario.seed, "targets"), next_node_(scenario.cluster.nodes), racks_(scenario.cluster.racks) {
    for (size_t kind = 0; kind < members_.size(); ++kind) {
      members_.at(kind).resize(scenario.count_of(static_cast<TargetKind>(kind)));
      std::iota(members_.at(kind).begin(), members_.at(kind).end(), 0U);
    }
  }

  std::vector<uint32_t> resolve(const Event& event) {
    if (event.kind == EventKind::add_node) return {members_of(TargetKind::node).emplace_back(next_node_++)};
    std::vector<uint32_t>& members = members_of(event.target.kind);
    std::vector<uint32_t> chosen;
    if (event.target.selection == Selection::all) {
      chosen = members;
    } else if (event.target.by_rack) {
      chosen = nodes_in(event.target);
    } else if (event.target.selection == Selection::any) {
      if (!members.empty()) chosen = {members[random_.below(members.size())]};
    } else {
      // A node that is named is hit even while it drains. Only the run can tell when it has left.
      for (uint32_t number = event.target.first; number <= event.target.last; ++number) chosen.push_back(number);
    }
    if (event.kind == EventKind::drain_node) {
      std::erase_if(members, [&](uint32_t node) { return std::ranges::binary_search(chosen, node); });
    }
    return chosen;
  }

  std::vector<uint32_t> networks_in(const Target& target) {
    if (target.selection == Selection::any) return {static_cast<uint32_t>(random_.below(kMostNetworks))};
    if (target.selection == Selection::all || target.first != target.last) return {kNetworks.begin(), kNetworks.end()};
    return {target.first};
  }

 private:
  std::vector<uint32_t>& members_of(TargetKind kind) { return members_.at(static_cast<size_t>(kind)); }

  std::vector<uint32_t> nodes_in(Target racks) {
    if (racks.selection == Selection::any) racks.first = racks.last = static_cast<uint32_t>(random_.below(*racks_));
    std::vector<uint32_t> nodes;
    for (uint32_t node = 0; node < next_node_; ++node) {
      if (const uint32_t rack = node % *racks_; rack >= racks.first && rack <= racks.last) nodes.push_back(node);
    }
    return nodes;
  }

  Random random_;
  uint32_t next_node_;
  std::optional<uint32_t> racks_;
  std::array<std::vector<uint32_t>, kTargetKindNames.size()> members_;
};

// All traffic has a node at one end, so that is the whole network. It includes nodes that have yet to join.
void unplug_every_node(PlannedEvent firing, uint32_t network, uint32_t nodes, std::vector<PlannedEvent>& events) {
  firing.event.kind = EventKind::unplug;
  firing.event.network = network;
  for (uint32_t node = 0; node < nodes; ++node)
    events.emplace_back(firing).event.target = {.first = node, .last = node};
}

void strike_clients(const PlannedEvent& firing, const Scenario& scenario, std::vector<PlannedEvent>& events) {
  const Target& buildings = firing.event.target;
  for (const TargetKind kind : {TargetKind::machine, TargetKind::output, TargetKind::recording}) {
    for (uint32_t index = 0; index < scenario.count_of(kind); ++index) {
      if (building_of_client(index) < buildings.first || building_of_client(index) > buildings.last) continue;
      Event& event = events.emplace_back(firing).event;
      event.target = {kind, Selection::numbers, index, index};
      event.disk = DiskFate::kept;
      if (!can_target(event.kind, kind)) event.kind = EventKind::kill;
    }
  }
}

}  // namespace

std::vector<PlannedEvent> planning::expand_events(const Scenario& scenario) {
  TargetResolver resolver(scenario);
  std::vector<PlannedEvent> events;
  const std::vector<PlannedEvent> firings = firings_in(scenario);
  const auto adds = [](const PlannedEvent& firing) { return firing.event.kind == EventKind::add_node; };
  const auto nodes = scenario.cluster.nodes + static_cast<uint32_t>(std::ranges::count_if(firings, adds));
  for (const PlannedEvent& firing : firings) {
    const Target& target = firing.event.target;
    if (target.by_network) {
      for (const uint32_t network : resolver.networks_in(target)) unplug_every_node(firing, network, nodes, events);
      continue;
    }
    if (target.selection == Selection::timebase || target.selection == Selection::busiest) {
      events.push_back(firing);
      continue;
    }
    for (const uint32_t number : resolver.resolve(firing.event)) {
      events.emplace_back(firing).event.target = {target.kind, Selection::numbers, number, number};
    }
    if (target.with_clients) strike_clients(firing, scenario, events);
  }
  return events;
}

}  // namespace framealign
