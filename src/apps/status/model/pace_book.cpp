#include "apps/status/model/pace_book.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kWindow = 10s;
constexpr Duration kLeastSpan = 1500ms;  // three reports

}  // namespace

void PaceBook::hear(const OutputReport& report, MachineTime at) {
  if (report.complete && report.last_instant != ClusterTime{} && plausible_time(report.last_instant))
    readings_[report.instance].push_back(
        {at, std::clamp<Duration>(report.process.uptime, 0ns, 24h * 3650), report.last_instant});
}

void PaceBook::forget_old(MachineTime now) {
  for (auto& [instance, readings] : readings_) {
    while (!readings.empty() && readings.front().heard < now - kWindow) readings.pop_front();
  }
  std::erase_if(readings_, [](const auto& entry) { return entry.second.empty(); });
}

std::optional<double> PaceBook::pace_of(uint64_t instance) const {
  const auto found = readings_.find(instance);
  if (found == readings_.end()) return std::nullopt;
  const Reading& first = found->second.front();
  const Reading& last = found->second.back();
  if (last.uptime - first.uptime < kLeastSpan) return std::nullopt;
  return std::max(to_seconds(last.reached - first.reached), 0.0) / to_seconds(last.uptime - first.uptime);
}

}  // namespace framealign
