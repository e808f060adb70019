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

// A camera goes whole to two nodes, so some carry far more than the mean. Each gets the failure that is worst for it.
Loads loads_of(const Overview& overview, bool with_one_down, double (*rate_of)(const CameraStatus&)) {
  View serving;
  for (const NodeStatus& node : overview.nodes) {
    if (node.serving()) serving.members.push_back({node.name});
  }
  Loads loads;
  std::map<std::string, Loads> inherited;  // by the heir, and the node that is down
  for (const CameraStatus& camera : overview.cameras) {
    const std::vector<const Member*> ranked = rank_members(serving, camera.name);
    for (const Member* holder : ranked | std::views::take(kCopies)) {
      loads[holder->name] += rate_of(camera);
      if (with_one_down && ranked.size() > kCopies) inherited[ranked[kCopies]->name][holder->name] += rate_of(camera);
    }
  }
  for (const auto& [heir, shares] : inherited) loads[heir] += std::ranges::max(shares | std::views::values);
  return loads;
}

}  // namespace

std::map<std::string, double> Overview::shares_with_one_down() const { return loads_of(*this, true, payload_rate); }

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
