// What each node must store of the show, and how long its ring lasts.
#include <algorithm>
#include <ranges>

#include "apps/status/overview.h"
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
  std::map<std::string, Loads> inherited;  // by the heir, and the node that is down

  // Each gets the failure that is worst for it.
  Loads with_one_down() && {
    for (const auto& [heir, shares] : inherited) loads[heir] += std::ranges::max(shares | std::views::values);
    return std::move(loads);
  }
};

Placement place(const Overview& overview, double (*rate_of)(const CameraStatus&)) {
  View serving;
  for (const NodeStatus& node : overview.nodes) {
    if (node.serving()) serving.members.push_back({node.name});
  }
  Placement placed;
  for (const CameraStatus& camera : overview.cameras) {
    const std::vector<const Member*> ranked = rank_members(serving, camera.name);
    for (const Member* holder : ranked | std::views::take(kCopies)) {
      placed.loads[holder->name] += rate_of(camera);
      if (ranked.size() > kCopies) placed.inherited[ranked[kCopies]->name][holder->name] += rate_of(camera);
    }
  }
  return placed;
}

Loads loads_of(const Overview& overview, bool with_one_down, double (*rate_of)(const CameraStatus&)) {
  Placement placed = place(overview, rate_of);
  return with_one_down ? std::move(placed).with_one_down() : std::move(placed.loads);
}

}  // namespace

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
  return std::move(placed).with_one_down();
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
