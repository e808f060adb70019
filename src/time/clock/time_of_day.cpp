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

// If an era takes over at `start`, the time that it skipped never passed.
ClusterTime last_time_before(const View& view, ClusterTime start) {
  const auto skip = std::ranges::find(view.skips, start, takes_over_at);
  return skip == view.skips.end() ? start : start - std::max(most_of(*skip), 0ns);
}

// Where no clock measured a skip, the times of day on its two sides tell its length, unless they cannot be right.
Duration likely_length(const View& view, const Skip& skip) {
  const auto after = std::ranges::find(view.day, takes_over_at(skip), &DaySegment::start);
  if (skip.measured || after == view.day.begin() || after == view.day.end()) return skip.length;
  const Duration step = time_of_day_by(*std::prev(after), after->start) - after->wall;
  return step <= most_of(skip) ? step : skip.length;
}

// The list of skips is short, but each jump that it has left out still begins a line of the day.
std::vector<Skip> all_skips(const View& view) {
  std::vector<Skip> skips = without_overlaps(view.skips);
  for (size_t index = 1; index < view.day_lines.size(); ++index) {
    const DayLine& line = view.day_lines[index];
    const auto is_its = [&](const Skip& skip) { return skip.era == line.era || takes_over_at(skip) == line.start; };
    if (line.is_fresh_start || std::ranges::any_of(view.skips, is_its)) continue;
    const Skip skip{
        .to = line.start - kJumpNotice, .era = line.era, .longest = line.start - view.day_lines[index - 1].start};
    skips.insert(std::ranges::upper_bound(skips, skip.to, {}, &Skip::to), skip);
  }
  return skips;
}

// A machine that is cut off goes on with its era's line after later ones have begun. This is where that line ended.
std::optional<ClusterTime> end_of_overtaken_line(const View& view, ClusterTime time, uint32_t era) {
  const std::vector<DayLine>& lines = view.day_lines;
  auto later = std::ranges::upper_bound(lines, time, {}, &DayLine::start);
  while (era != 0 && later - lines.begin() > 1) {
    --later;
    if (later->era <= era || later->is_fresh_start) break;
    const uint32_t began_as = std::prev(later)->era;
    if (began_as > era) continue;
    const auto jumped_since = [&](const Skip& skip) { return skip.era > began_as && skip.era <= era; };
    const bool is_its_line =
        began_as == era || (!is_begun_afresh(era) && std::ranges::none_of(view.skips, jumped_since));
    return is_its_line ? std::optional(later->start - 1ns) : std::nullopt;
  }
  return std::nullopt;
}

// The nearest place to `time` on the line that its era belongs to.
ClusterTime place_on_its_line(const View& view, ClusterTime time, uint32_t era) {
  if (const auto end = end_of_overtaken_line(view, time, era)) return *end;
  const std::vector<DayLine>& lines = view.day_lines;
  const auto next = std::ranges::upper_bound(lines, time, {}, &DayLine::start);
  const bool may_reach_back = era != 0 && (next == lines.begin() || std::prev(next)->era != era);
  // Past a fresh start, an era of the same number is another one.
  for (auto line = next; may_reach_back && line != lines.end() && !line->is_fresh_start; ++line) {
    if (line->era == era) return line->start;
  }
  if (next == lines.end() || time < next->reaches_back_to) return time;
  // A machine that has not heard of the jump goes on into the time that was skipped.
  const bool coasted = next != lines.begin() && !next->is_fresh_start && era < next->era &&
                       (era == std::prev(next)->era || (era > std::prev(next)->era && !is_begun_afresh(era)));
  return coasted && era != 0 ? time : next->start;
}

// The jump that ended `era`'s time, if no node has kept that time's line.
const Skip* end_of_forgotten_line(const View& view, ClusterTime time, uint32_t era) {
  const std::vector<Skip>& skips = view.skips;
  const std::vector<DayLine>& lines = view.day_lines;
  const auto end = std::ranges::upper_bound(skips, era, {}, &Skip::era);
  if (end == skips.begin() || end == skips.end() || time >= takes_over_at(*end)) return nullptr;
  const bool is_kept = std::ranges::any_of(lines, [&](const DayLine& line) {
    return (line.era >= std::prev(end)->era && line.era < end->era) || (line.is_fresh_start && line.start > time);
  });
  return is_kept ? nullptr : &*end;
}

}  // namespace

std::optional<WallTime> time_of_day(const View& view, ClusterTime time, uint32_t era) {
  if (view.day.empty()) return std::nullopt;
  const ClusterTime place = place_on_its_line(view, time, era);
  const auto segment =
      std::prev(std::ranges::upper_bound(view.day.begin() + 1, view.day.end(), place, {}, &DaySegment::start));
  const WallTime by_its_place = time_of_day_by(*segment, time);
  const Skip* end = end_of_forgotten_line(view, time, era);
  const auto after = end ? std::ranges::find(view.day, takes_over_at(*end), &DaySegment::start) : view.day.end();
  if (after == view.day.end()) return by_its_place;
  // A guessed length takes no outage into account, so it tells only the latest that the time of day can be.
  const WallTime by_the_next = time_of_day_by(*after, time + end->length);
  return end->measured ? by_the_next : std::min(by_its_place, by_the_next);
}

std::optional<ClusterTime> cluster_time_of(const View& view, WallTime time_of_day, ClusterTime now) {
  std::optional<ClusterTime> nearest;
  ClusterTime until = ClusterTime::max();
  for (const DaySegment& segment : view.day | std::views::reverse) {
    if (segment.wall <= time_of_day || &segment == &view.day.front()) {
      const Duration elapsed = time_of_day - segment.wall;
      const double gain = gain_of(segment);
      const ClusterTime time = segment.start + elapsed - from_seconds(to_seconds(elapsed) * gain / (1 + gain));
      if (time < std::min(now, last_time_before(view, until))) return time;
      if (!nearest) nearest = std::min(until, time);
    }
    until = segment.start;
  }
  return nearest;
}

ClusterTime rewound(const View& view, ClusterTime now, Duration span) {
  ClusterTime start = now - span;
  const std::vector<Skip> skips = all_skips(view);
  ClusterTime counted_from = now;  // a clock that missed an era has measured two skips as one
  for (const Skip& skip : skips | std::views::reverse) {
    if (start >= skip.to || skip.to > counted_from) continue;
    start -= std::clamp(likely_length(view, skip), 0ns, std::max(start.time_since_epoch(), 0ns));
    if (skip.measured) counted_from = std::min(counted_from, skip.to - skip.length);
  }
  return start;
}

}  // namespace framealign
