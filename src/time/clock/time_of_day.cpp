#include "time/clock/time_of_day.h"

#include <algorithm>
#include <ranges>

#include "time/clock/era_change.h"

namespace framealign {
namespace {

double gain_of(const DaySegment& segment) { return std::clamp(segment.gain_ppb * 1e-9, -0.5, 0.5); }

WallTime time_of_day_by(const DaySegment& segment, ClusterTime time) {
  const Duration elapsed = time - segment.start;
  return segment.wall + elapsed + from_seconds(to_seconds(elapsed) * gain_of(segment));
}

// Where no clock measured a skip, the times of day on its two sides tell its length, unless they cannot be right.
Duration likely_length(const View& view, const Skip& skip) {
  const auto after = std::ranges::find(view.day, takes_over_at(skip), &DaySegment::start);
  if (skip.measured || after == view.day.begin() || after == view.day.end()) return skip.length;
  const Duration step = time_of_day_by(*std::prev(after), after->start) - after->wall;
  return step <= most_of(skip) ? step : skip.length;
}

}  // namespace

std::optional<WallTime> time_of_day(const View& view, ClusterTime time) {
  if (view.day.empty()) return std::nullopt;
  const std::vector<DayLine>& lines = view.day_lines.items;
  const auto next_line = std::ranges::upper_bound(lines, time, {}, &DayLine::start);
  const ClusterTime place = next_line != lines.end() && next_line->reaches_back_to <= time ? next_line->start : time;
  const auto segment =
      std::prev(std::ranges::upper_bound(view.day.begin() + 1, view.day.end(), place, {}, &DaySegment::start));
  return time_of_day_by(*segment, time);
}

std::optional<ClusterTime> cluster_time_of(const View& view, WallTime time_of_day) {
  if (view.day.empty()) return std::nullopt;
  // Where a clock was set back, the later of the two moments. Where it was set forward, the moment of the step.
  ClusterTime until = ClusterTime::max();
  auto segment = std::prev(view.day.end());
  for (; segment != view.day.begin() && segment->wall > time_of_day; --segment) until = segment->start;
  const Duration elapsed = time_of_day - segment->wall;
  const double gain = gain_of(*segment);
  return std::min(until, segment->start + elapsed - from_seconds(to_seconds(elapsed) * gain / (1 + gain)));
}

ClusterTime rewound(const View& view, ClusterTime now, Duration span) {
  ClusterTime start = now - span;
  const std::vector<Skip> skips = without_overlaps(view.skips.items);
  for (const Skip& skip : skips | std::views::reverse) {
    if (start < skip.to && skip.to <= now)
      start -= std::clamp(likely_length(view, skip), 0ns, std::max(start.time_since_epoch(), 0ns));
  }
  return start;
}

}  // namespace framealign
