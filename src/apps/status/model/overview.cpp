#include "apps/status/model/overview.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "cluster/links/placement.h"

namespace framealign {

const RecentGap* OutputStatus::recent(GapReason reason) const {
  const auto found = std::ranges::find(recent_gaps, reason, &RecentGap::reason);
  return found != recent_gaps.end() ? &*found : nullptr;
}

std::vector<std::string> OutputStatus::cameras_with(Supply supply) const {
  std::vector<std::string> names;
  for (const WatchedCamera& camera : report.watched) {
    if (online && camera.supply == supply) names.push_back(camera.name);
  }
  return names;
}

const NodeStatus* Overview::node(std::string_view name) const {
  const auto found = std::ranges::find(nodes, name, &NodeStatus::name);
  return found != nodes.end() ? &*found : nullptr;
}

bool Overview::is_dismissed(const std::string& name, Duration began_ago) const {
  const auto found = dismissals.find(name);
  return found != dismissals.end() && found->second >= time_of_day - began_ago;
}

size_t Overview::nodes_answering() const {
  return nodes.size() - static_cast<size_t>(std::ranges::count(nodes, NodeState::down, &NodeStatus::state));
}

// A retired node is not listed, but its seat counts until another has taken it.
size_t Overview::seats() const {
  auto count = static_cast<size_t>(std::ranges::count(nodes, true, &NodeStatus::seat));
  for (const NodeStatus& node : nodes) count = std::max<size_t>(count, node.votes.seats);
  return count;
}

size_t Overview::seats_answering() const {
  return static_cast<size_t>(
      std::ranges::count_if(nodes, [](const NodeStatus& node) { return node.seat && node.state != NodeState::down; }));
}

std::optional<Duration> Overview::time_to_blackout() const {
  std::optional<Duration> least;
  for (const MachineStatus& machine : machines) {
    if (!machine.online || !machine.clock.certified || machine.cameras == 0) continue;
    const Duration left = std::max(machine.clock.coasts_for - machine.silence, 0ns);
    least = std::min(least.value_or(left), left);
  }
  return least;
}

size_t Overview::count(CameraAirState state) const {
  return static_cast<size_t>(std::ranges::count(cameras, state, &CameraStatus::state));
}

uint64_t Overview::single_copy_frames() const {
  uint64_t frames = 0;
  for (const NodeStatus& node : nodes) frames += node.store.single_copy_frames;
  return frames;
}

// If the nodes share what holds them back, as one new disk, each that finishes speeds up the rest, and all end at the
// mean of their estimates. If they share nothing, it takes the longest. This is half way between.
std::optional<Duration> Overview::repair_time_left() const {
  Duration longest{};
  Duration sum{};
  int64_t count = 0;
  for (const NodeStatus& node : nodes) {
    if (node.store.single_copy_frames == 0) continue;
    if (node.store.repair_time_left <= 0ns) return std::nullopt;
    const Duration left = std::min<Duration>(node.store.repair_time_left, 24h * 30);
    longest = std::max(longest, left);
    sum += left;
    ++count;
  }
  return count == 0 ? 0ns : (longest + sum / count) / 2;
}

bool Overview::awaits_founding() const {
  const auto abstains = [](const NodeStatus& node) {
    return node.seat && node.votes.awaits_admission && node.votes.counted.empty();
  };
  return era == 0 && seats() > 0 && std::cmp_equal(std::ranges::count_if(nodes, abstains), seats());
}

std::vector<std::string> Overview::blank_seats() const {
  std::vector<std::string> names;
  for (const NodeStatus& node : nodes) {
    if (node.seat && node.state != NodeState::down && node.votes.awaits_admission && seats_answering() < seats())
      names.push_back(node.name);
  }
  return names;
}

std::string_view name_of(NodeState state) {
  constexpr std::array<std::string_view, 6> kNames{"up", "catching_up", "ring_lost", "starting", "draining", "down"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view name_of(CameraAirState state) {
  constexpr std::array<std::string_view, kCameraAirStates> kNames{
      "on_air", "late", "shed", "unsynced", "unanchored", "refused", "starting", "offline", "stopped"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view name_of(Subject subject) {
  constexpr std::array<std::string_view, 5> kNames{"cluster", "node", "machine", "camera", "output"};
  return kNames.at(static_cast<size_t>(subject));
}

bool naturally_before(std::string_view left, std::string_view right) {
  return strverscmp(std::string(left).c_str(), std::string(right).c_str()) < 0;
}

std::string some_of(const std::vector<std::string>& names) {
  constexpr size_t kMostNamed = 4;
  if (names.size() <= kMostNamed) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(std::span(names).first(kMostNamed - 1), ", "),
                     names.size() - kMostNamed + 1);
}

std::string describe_format(uint32_t format) {
  static const std::map<std::string, std::string> kKnown{{"H264", "H.264"}, {"ADTS", "AAC"}, {"MPGA", "MPEG audio"}};
  std::string code;
  for (uint32_t rest = format; rest != 0; rest >>= 8) code += static_cast<char>(rest & 0xff);
  if (!std::ranges::all_of(code, [](char letter) { return letter >= ' ' && letter <= '~'; })) {
    return fmt::format("{:#010x}", format);
  }
  if (code.starts_with("OPS")) return "Opus";
  return kKnown.contains(code) ? kKnown.at(code) : code;
}

std::string describe(Duration span) {
  const double seconds = to_seconds(span);
  if (span < 10ms) return fmt::format("{:.2f} ms", to_ms(span));
  if (span < 1s) return fmt::format("{:.0f} ms", to_ms(span));
  if (span < 10s) return fmt::format("{:.3g} s", seconds);
  if (span < 2min) return fmt::format("{:.0f} s", seconds);
  if (span < 2h) return fmt::format("{:.0f} min", seconds / 60);
  return fmt::format("{:.0f} h", seconds / 3600);
}

}  // namespace framealign
