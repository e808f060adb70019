// What each node must store of the show, and how long its ring lasts.
#include <algorithm>
#include <ranges>

#include "apps/status/model/overview.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr double kLongestHistorySeconds = 1e8;
// As in node/store/README.md: a record's header and index entry, and a block of padding for each commit.
constexpr double kBytesPerRecord = 137;
constexpr double kPaddingPerSecond = 50 * 4096;
constexpr double kOpenSegmentsBytes = 64 << 20;  // the two that are being written may be empty

using Loads = std::map<std::string, double>;

double payload_rate(const CameraStatus& camera) { return camera.bytes_per_second; }

double record_rate(const CameraStatus& camera) {
  if (camera.bytes_per_second == 0 || !camera.rate.valid()) return camera.bytes_per_second;
  const double overhead = kBytesPerRecord + static_cast<double>(camera.name.size());
  return camera.bytes_per_second + (overhead * camera.rate.frames / camera.rate.seconds);
}

double watched_rate(const CameraStatus& camera) {
  return camera.bytes_per_second * static_cast<double>(std::max<size_t>(camera.watchers.size(), 1));
}

// A camera goes whole to two nodes, so some carry far more than the mean.
struct Placement {
  Loads loads;
  std::map<std::pair<std::string, std::string>, Loads> inherited;  // by the heir and what is down, and by the holder

  // Each gets the failure that is worst for it.
  Loads with_one_down() const {
    Loads worst = loads;
    for (const auto& [failure, shares] : inherited) {
      const auto usual = loads.find(failure.first);
      double load = usual != loads.end() ? usual->second : 0;
      for (const double share : shares | std::views::values) load += share;
      worst[failure.first] = std::max(worst[failure.first], load);
    }
    return worst;
  }
};

// Of those that are left, the first that is as far as any from the camera's other holder.
const Member* heir_beside(const Member& survivor, std::span<const Member* const> left) {
  const auto distance = [&](const Member* member) { return separation(Location::of(survivor), Location::of(*member)); };
  return left.empty() ? nullptr : std::ranges::max(left, {}, distance);
}

Placement place(const Overview& overview, double (*rate_of)(const CameraStatus&)) {
  View serving;
  for (const NodeStatus& node : overview.nodes) {
    if (node.serving() && !node.is_arbiter)
      serving.members.push_back({.name = node.name, .address = node.address, .rack = node.rack});
  }
  const auto unit_of = [by_rack = overview.has_racks()](const Member* member) {
    return by_rack && !member->rack.empty() ? "rack " + member->rack : "node " + member->name;
  };
  Placement placed;
  for (const CameraStatus& camera : overview.cameras) {
    const std::vector<const Member*> ranked = rank_members(serving, camera.name);
    for (size_t rank = 0; rank < std::min(ranked.size(), kCopies); ++rank) {
      placed.loads[ranked[rank]->name] += rate_of(camera);
      if (ranked.size() <= kCopies) continue;
      const std::string down = unit_of(ranked[rank]);
      std::vector<const Member*> left;
      for (const Member* member : ranked | std::views::drop(kCopies) | std::views::take(kCandidates)) {
        if (unit_of(member) != down) left.push_back(member);
      }
      if (const Member* heir = heir_beside(*ranked[1 - rank], left))
        placed.inherited[{heir->name, down}][ranked[rank]->name] += rate_of(camera);
    }
  }
  return placed;
}

Loads loads_of(const Overview& overview, bool with_one_down, double (*rate_of)(const CameraStatus&)) {
  Placement placed = place(overview, rate_of);
  return with_one_down ? placed.with_one_down() : std::move(placed.loads);
}

}  // namespace

bool Overview::has_racks() const {
  return std::ranges::any_of(nodes, [this](const NodeStatus& node) { return node.rack != nodes.front().rack; });
}

std::map<std::string, double> Overview::shares_with_one_down() const { return loads_of(*this, true, payload_rate); }

// What a node is measured to send passes to its heirs, in proportion to the cameras that each would take.
std::map<std::string, double> Overview::sent_with_one_down() const {
  Placement placed = place(*this, watched_rate);
  Loads sent;
  for (const NodeStatus& node : nodes) sent[node.name] = node.traffic.out;
  for (auto& [heir, shares] : placed.inherited) {
    for (auto& [down, share] : shares) share = share > 0 ? sent[down] * share / placed.loads[down] : 0;
  }
  placed.loads = std::move(sent);
  return placed.with_one_down();
}

double Overview::ring_bytes_for(Duration history) const {
  double busiest = 0;
  for (const auto& [name, load] : loads_of(*this, true, record_rate)) busiest = std::max(busiest, load);
  return ((busiest + kPaddingPerSecond) * to_seconds(history)) + kOpenSegmentsBytes;
}

std::optional<Duration> Overview::history_capacity(size_t nodes_down) const {
  if (bytes_per_second == 0) return std::nullopt;
  Loads loads = loads_of(*this, nodes_down > 0, record_rate);
  std::optional<Duration> least;
  for (const NodeStatus& node : nodes) {
    const double load = loads[node.name];
    if (load == 0) continue;
    const auto held_by = [&](uint64_t bytes) {
      const double seconds = (static_cast<double>(bytes) - kOpenSegmentsBytes) / (load + kPaddingPerSecond);
      return from_seconds(std::clamp(seconds, 0.0, kLongestHistorySeconds));
    };
    const Duration held = std::max(held_by(node.store.ring_bytes), std::min(held_by(node.ring_limit), kDefaultHistory));
    least = std::min(least.value_or(held), held);
  }
  return least;
}

}  // namespace framealign
