#include <algorithm>
#include <cmath>

#include "base/core/limits.h"
#include "cluster/links/placement.h"
#include "testbed/scenario/plan_parts.h"

namespace framealign {
namespace {

constexpr double kBytesPerMegabit = 1e6 / 8;
constexpr double kRecordOverheadBytes = 256;
constexpr double kPaddingBytesPerSecond = 2e6;  // each group commit is padded to a block
constexpr uint64_t kSegmentBytes = uint64_t{32} << 20;
constexpr uint64_t kAmpleDiskBytes = uint64_t{1} << 44;
constexpr uint64_t kSpareSegments = 3;  // the one being written, the one being freed, and partly used ones

double stored_bytes_per_second(const CameraPlan& camera) {
  return (camera.mbps * kBytesPerMegabit) + (kRecordOverheadBytes / to_seconds(camera.rate.period()));
}

// The most that any of the first nodes stores each second, whichever other node or rack is down.
double heaviest_load(const Plan& plan) {
  const size_t nodes = plan.first_nodes;
  View view;
  for (size_t node = 0; node < nodes; ++node)
    view.members.push_back(
        {.name = plan.nodes[node].name, .rack = plan.nodes[node].rack, .is_arbiter = plan.nodes[node].is_arbiter});
  std::vector<double> usual(nodes);
  std::vector<std::vector<double>> taken_over(nodes, usual);
  for (const CameraPlan& camera : plan.cameras) {
    const auto ranking = rank_members(view, camera.name);
    const auto node_at = [&](size_t rank) { return static_cast<size_t>(ranking[rank] - view.members.data()); };
    for (size_t rank = 0; rank < std::min(kCopies, ranking.size()); ++rank) {
      usual[node_at(rank)] += stored_bytes_per_second(camera);
      const uint32_t domain = domain_of(static_cast<uint32_t>(node_at(rank)), plan.scenario.cluster.racks);
      for (size_t heir = kCopies; heir < std::min(candidates_needed(view), ranking.size()); ++heir)
        taken_over[node_at(heir)][domain] += stored_bytes_per_second(camera);
    }
  }
  double heaviest = 0;
  for (size_t node = 0; node < nodes; ++node) {
    heaviest = std::max(heaviest, usual[node] + std::ranges::max(taken_over[node]));
  }
  return heaviest;
}

// Fewer nodes carry the same show once some have drained.
double growth_from_drains(const Plan& plan) {
  const auto working = [](double members) { return std::max<double>(members - 1, kCopies); };
  double members = plan.first_nodes;
  double fewest = members;
  for (const PlannedEvent& planned : plan.events) {
    if (planned.event.kind == EventKind::add_node) ++members;
    if (planned.event.kind == EventKind::drain_node) fewest = std::min(fewest, --members);
  }
  return working(plan.first_nodes) / working(fewest);
}

}  // namespace

void planning::size_rings(Plan& plan) {
  const double seconds = std::min(plan.scenario.cluster.history_s, plan.scenario.duration_s) * kRingOverHistory;
  const double bytes = seconds * ((heaviest_load(plan) * growth_from_drains(plan)) + kPaddingBytesPerSecond);
  const uint64_t segments = static_cast<uint64_t>(std::ceil(bytes / kSegmentBytes)) + kSpareSegments;
  const uint64_t size = std::max(kMinRingBytes, segments * kSegmentBytes);
  const std::optional<double> disk_gb = plan.scenario.cluster.disk_gb;
  const uint64_t usual_room = plan.recordings.empty() ? 0 : kAmpleDiskBytes;
  const uint64_t room = disk_gb ? static_cast<uint64_t>(*disk_gb * 1e9) : usual_room;
  for (NodePlan& node : plan.nodes) {
    node.ring_bytes = std::max(size, room);
    // Like a node with no setting, unless the scenario asks for more history than that one would keep.
    node.first_ring_bytes = seconds <= to_seconds(kDefaultHistory) ? std::min(size, kFirstRingBytes) : size;
  }
}

}  // namespace framealign
