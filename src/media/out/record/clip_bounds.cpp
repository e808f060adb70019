#include "media/out/record/clip_bounds.h"

#include <algorithm>

namespace framealign::media {

ClipBounds ClipBounds::in_era(const Calendar& calendar, uint32_t era) const {
  if (const std::optional<DayAnchor> anchor = calendar.anchor_if_forgotten(era))
    return {anchor->time_at(start_day), anchor->time_at(end_day)};
  return {calendar.time_in(era, start), calendar.time_in(era, end)};
}

ClusterTime ClipBounds::latest_end(const Calendar& calendar) const {
  ClusterTime latest = end;
  for (const DayLine& line : calendar.view().day_lines)
    latest = std::max(latest, std::min(calendar.time_in(line.era, end), line.start));
  return latest;
}

}  // namespace framealign::media
