#include "time/clock/line_log.h"

#include <algorithm>
#include <ranges>

namespace framealign::timing {
namespace {

// The asker may have been on a line that this node had left, for as long as it takes to notice a handover.
constexpr Duration kLeadIn = 4 * kOutOfTouchAfter;

}  // namespace

bool LineLog::goes_on_with(MachineTime now, const Timebase& line) const {
  return !marks_.empty() && line.lineage.era == era_ && now - marks_.back().machine <= kLongestGap;
}

void LineLog::note(MachineTime now, const std::optional<Timebase>& line) {
  if (!line) return;
  if (!goes_on_with(now, *line)) marks_.clear();
  era_ = line->lineage.era;
  marks_.push_back({now, line->at(now), line->bound});
  while (marks_.front().machine < now - kLongestBridge - 2 * kLeadIn) marks_.pop_front();
}

std::optional<Duration> LineLog::bend_since(ClusterTime since, MachineTime now, const Timebase& line) const {
  if (since <= ClusterTime{} || !goes_on_with(now, line)) return std::nullopt;
  const auto after = std::ranges::upper_bound(marks_, since - kLeadIn, {}, &Mark::cluster);
  if (after == marks_.begin() || after == marks_.end()) return std::nullopt;
  const Mark& first = *std::prev(after);
  const Mark last{now, line.at(now), line.bound};
  if (last.machine <= first.machine) return std::nullopt;
  const double slope = to_seconds(last.cluster - first.cluster) / to_seconds(last.machine - first.machine);
  Duration lowest = -last.bound;
  Duration highest = last.bound;
  for (const Mark& mark : std::ranges::subrange(std::prev(after), marks_.end())) {
    const Duration off = mark.cluster - first.cluster - from_seconds(slope * to_seconds(mark.machine - first.machine));
    lowest = std::min(lowest, off - mark.bound);
    highest = std::max(highest, off + mark.bound);
  }
  return highest - lowest;
}

}  // namespace framealign::timing
