#include "playout/output/group_times.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kLeastJump = 250ms;  // the time of day slews by less

}  // namespace

// One with no members has the era of an earlier group, though its instant may be of a later one.
WallTime time_of_day_of(const Group& group, const Calendar& calendar) {
  const uint32_t present = calendar.era_at(group.instant);
  const auto has_begun = [&](const DayLine& line) { return line.era == present && line.start <= group.instant; };
  const bool has_moved_on =
      group.frames.empty() && present > group.era && std::ranges::any_of(calendar.view().day_lines, has_begun);
  return calendar.time_of_day(group.instant, has_moved_on ? present : group.era);
}

Duration lead_over(const EntryHeader& frame, const Group& group, const Calendar& calendar) {
  if (frame.era == calendar.view().era && (frame.era == group.era || group.frames.empty())) return {};
  const Duration passed = time_of_day_of(group, calendar) - calendar.time_of_day(frame.instant, frame.era);
  const Duration lead = group.instant - frame.instant - passed;
  return std::chrono::abs(lead) < kLeastJump ? 0ns : lead;
}

}  // namespace framealign
