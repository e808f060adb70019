#include "media/out/clip_bounds.h"

#include <algorithm>

#include "time/clock/era_change.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

ClusterTime in_terms_of(const View& view, uint32_t era, ClusterTime time) {
  const auto line = std::ranges::find(view.day_lines, era, &DayLine::era);
  if (line == view.day_lines.end() || line->start <= time) return time;
  Duration skipped{};  // at most: any more is a step of the time of day
  for (const Skip& skip : view.skips) {
    if (time < skip.to && skip.to <= line->start) skipped += std::max(skip.length, most_of(skip));
  }
  const Duration shift =
      time_of_day(view, time).value_or(WallTime{}) - time_of_day(view, time, era).value_or(WallTime{});
  return std::min(time + std::max(std::min(shift, skipped), 0ns), line->start);
}

}  // namespace

ClipBounds ClipBounds::in_era(const Calendar& calendar, uint32_t era) const {
  if (const std::optional<DayAnchor> anchor = calendar.anchor_if_forgotten(era))
    return {anchor->time_at(start_day), anchor->time_at(end_day)};
  const View& view = calendar.view();
  return {in_terms_of(view, era, start), in_terms_of(view, era, end)};
}

ClusterTime ClipBounds::latest_end(const View& view) const {
  ClusterTime latest = end;
  for (const DayLine& line : view.day_lines) latest = std::max(latest, in_terms_of(view, line.era, end));
  return latest;
}

}  // namespace framealign::media
