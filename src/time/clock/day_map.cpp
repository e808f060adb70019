#include "time/clock/day_map.h"

#include <algorithm>
#include <map>

#include "base/wire/entry.h"
#include "time/clock/era_change.h"

namespace framealign {
namespace {

constexpr size_t kSegmentsBeforeHorizon = 32;  // a ring overwrites its frames only roughly in order
constexpr size_t kMaxSegments = 4096;          // months of slews

struct Stretch {
  DayLine line;
  std::vector<DaySegment> segments;
};
using Stretches = std::map<ClusterTime, Stretch>;

Stretches stretches_of(const DayMap& map) {
  Stretches stretches;
  for (const DayLine& line : map.lines) {
    if (plausible_time(line.start) && plausible_time(line.revised)) stretches[line.start].line = line;
  }
  for (const DaySegment& segment : map.segments) {
    if (!plausible_time(segment.start)) continue;
    auto after = stretches.upper_bound(segment.start);
    // A conductor of an earlier release lists no lines.
    if (after == stretches.begin()) stretches[segment.start].line = {segment.start, segment.start};
    std::vector<DaySegment>& segments = std::prev(after)->second.segments;
    if (segments.empty() || segments.back().start < segment.start) segments.push_back(segment);
  }
  std::erase_if(stretches, [](const auto& entry) { return entry.second.segments.empty(); });
  return stretches;
}

// A line ends where the next begins, whatever was planned for later.
DayMap joined(const Stretches& stretches) {
  DayMap map;
  for (const auto& [start, stretch] : stretches) {
    while (!map.segments.empty() && map.segments.back().start >= start) map.segments.pop_back();
    map.segments.insert(map.segments.end(), stretch.segments.begin(), stretch.segments.end());
    map.lines.push_back(stretch.line);
  }
  return map;
}

}  // namespace

DayMap day_map_of(const View& view) { return {view.day, view.day_lines}; }

void set_day_map(View& view, DayMap map) {
  view.day = std::move(map.segments);
  view.day_lines = std::move(map.lines);
}

DayMap merged(const DayMap& ours, const DayMap& theirs) {
  Stretches stretches = stretches_of(ours);
  for (auto& [start, other] : stretches_of(theirs)) {
    const auto [place, is_new] = stretches.try_emplace(start, other);
    if (is_new) continue;
    Stretch& winner = place->second;
    if (other.line.revised > winner.line.revised) std::swap(winner, other);
    const auto trimmed_until =
        std::ranges::lower_bound(other.segments, winner.segments.front().start, {}, &DaySegment::start);
    winner.segments.insert(winner.segments.begin(), other.segments.begin(), trimmed_until);
  }
  return joined(stretches);
}

DayMap trimmed(DayMap map, ClusterTime horizon) {
  auto& [segments, lines] = map;
  const auto past =
      static_cast<size_t>(std::ranges::upper_bound(segments, horizon, {}, &DaySegment::start) - segments.begin());
  const size_t excess = std::max(past - std::min(past, kSegmentsBeforeHorizon),
                                 segments.size() - std::min(segments.size(), kMaxSegments));
  if (excess == 0) return map;
  segments.erase(segments.begin(), segments.begin() + static_cast<ptrdiff_t>(excess));
  while (lines.size() > 1 && lines[1].start <= segments.front().start) lines.erase(lines.begin());
  return map;
}

void keep_the_past(View& view, const View& earlier) {
  const std::vector<DayLine>& lines = view.day_lines;
  const auto is_lost = [&](const DayLine& line) {
    return line.start < lines.back().start && !std::ranges::binary_search(lines, line.start, {}, &DayLine::start);
  };
  if (lines.empty() || std::ranges::none_of(earlier.day_lines, is_lost)) return;
  DayMap past = day_map_of(earlier);
  std::erase_if(past.lines, [&](const DayLine& line) { return line.start >= lines.back().start; });
  std::erase_if(past.segments, [&](const DaySegment& segment) { return segment.start >= lines.back().start; });
  set_day_map(view, trimmed(merged(day_map_of(view), past), ClusterTime{}));
}

std::vector<ClusterTime> fresh_starts(const View& view) {
  std::vector<ClusterTime> starts;
  for (const DayLine& line : view.day_lines) {
    if (line.is_fresh_start) starts.push_back(line.reaches_back_to);
  }
  return starts;
}

std::vector<EraStart> era_starts(const View& view) {
  std::vector<EraStart> starts;
  for (const DayLine& line : view.day_lines) {
    // A line that does not reach back only takes up an era again.
    if (line.reaches_back_to < line.start) starts.push_back({line.era, line.start});
  }
  if (starts.size() > EraStart::kMostListed) starts.erase(starts.begin(), starts.end() - EraStart::kMostListed);
  return starts;
}

std::vector<FirstEra> first_eras(const View& view) {
  std::vector<FirstEra> firsts;
  for (const DayLine& line : view.day_lines) {
    for (FirstEra& earlier : firsts) {
      earlier.until = std::min(earlier.until, line.start);
      earlier.successors.push_back(line.era);
    }
    // A fresh start is disowned if a higher era turns up, and still had no jump.
    const bool had_no_jump = line.is_fresh_start || &line == &view.day_lines.front();
    if (is_first_era(line.era) && had_no_jump) firsts.push_back({line.era, line.start});
  }
  return firsts;
}

}  // namespace framealign
