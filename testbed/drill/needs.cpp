#include "testbed/drill/needs.h"

#include <algorithm>
#include <initializer_list>

#include "cluster/links/placement.h"
#include "testbed/drill/board.h"

namespace framealign::drill {
namespace {

size_t count_events(const Plan& plan, std::initializer_list<EventKind> kinds) {
  return static_cast<size_t>(std::ranges::count_if(plan.events, [&](const PlannedEvent& planned) {
    return std::ranges::find(kinds, planned.event.kind) != kinds.end();
  }));
}

bool restores_old_disk(const PlannedEvent& planned) {
  return planned.event.target.kind == TargetKind::node && planned.event.disk == DiskFate::old && planned.length;
}

bool has_rough_paths(const Plan& plan) {
  using enum EventKind;
  const auto impairs = [](const CableKeys& cable) { return cable.loss > 0 || cable.jitter_ms > 0; };
  const auto conditioned = [&](const auto& party) {
    return party.link_mbps || impairs(party.cable) || has_added_delay(party);
  };
  const ClusterBlock& cluster = plan.scenario.cluster;
  return cluster.link_mbps || cluster.buildings_rtt_ms || impairs(cluster.cable) ||
         std::ranges::any_of(plan.machines, conditioned) || std::ranges::any_of(plan.outputs, conditioned) ||
         count_events(plan, {congest, throttle}) > 0;
}

}  // namespace

bool needs_impaired_network(const Plan& plan) {
  using enum EventKind;
  return has_rough_paths(plan) || count_events(plan, {power_loss, partition, unplug}) > 0;
}

bool needs_lanes(const Plan& plan) { return has_rough_paths(plan) || network_mbps(plan) <= kMostMbpsByPackets; }

bool needs_faulty_disks(const Plan& plan) {
  using enum EventKind;
  return count_events(plan, {power_loss, slow_disk, full_disk, unreadable_disk}) > 0;
}

bool has_added_delay(const MachinePlan& machine) {
  const Duration default_one_way = from_ms(MachineBlock().rtt_ms.high / 2);
  return std::max(machine.uplink_delay, machine.downlink_delay) > default_one_way + 1us;
}

bool has_added_delay(const OutputPlan& output) { return output.round_trip > from_ms(OutputBlock().rtt_ms.high) + 1us; }

double network_mbps(const Plan& plan) {
  double mbps = 0;
  for (const CameraPlan& camera : plan.cameras) mbps += camera.mbps * static_cast<double>(kCopies);
  for (const OutputPlan& output : plan.outputs) {
    for (const uint32_t camera : output.cameras) mbps += plan.cameras[camera].mbps;
  }
  return mbps;
}

size_t old_disk_events(const Plan& plan) {
  return static_cast<size_t>(std::ranges::count_if(plan.events, restores_old_disk));
}

uint64_t disk_bytes_for(const Plan& plan, const NodePlan& node) {
  const auto first = std::ranges::find_if(plan.events, [&](const PlannedEvent& planned) {
    const Target& target = planned.event.target;
    return restores_old_disk(planned) && (target.selection != Selection::numbers || target.first == node.index);
  });
  if (first == plan.events.end()) return node.ring_bytes;
  // The copy is taken halfway to the event, and holds only what was written by then.
  const double kept_s = std::min(plan.scenario.cluster.history_s, plan.scenario.duration_s);
  const double filled = std::min(1.0, to_seconds(first->at) / 2 / kept_s);
  return node.ring_bytes + static_cast<uint64_t>(static_cast<double>(node.ring_bytes) * filled);
}

Result<> check_fits_board(const Plan& plan) {
  if (station_count(plan) > kMaxStations) {
    return failure("a drill can have {} nodes, machines and outputs in all; use sim", kMaxStations);
  }
  if (count_events(plan, {EventKind::step_clock, EventKind::change_drift}) > Board::kMaxClockChanges) {
    return failure("a drill can change clocks {} times; use sim", Board::kMaxClockChanges);
  }
  if (count_events(plan, {EventKind::slow_cpu}) > 0)
    return failure("a drill's nodes have real cores, so it cannot do slow_cpu; set node_cores, or use sim");
  return {};
}

}  // namespace framealign::drill
