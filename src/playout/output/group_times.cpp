#include "playout/output/group_times.h"

#include <algorithm>

#include "time/clock/era_change.h"

namespace framealign {
namespace {

constexpr Duration kLeastJump = 250ms;  // the time of day slews by less

// Whether it has frames of a machine that missed the jump, and went on through the instants that were skipped.
bool has_frames_from_after(const Skip& skip, const Group& group) {
  const auto was_skipped = [&](ClusterTime time) {
    return time < takes_over_at(skip) && time + skip.length >= takes_over_at(skip);
  };
  return skip.measured && was_skipped(group.instant) && std::ranges::any_of(group.unaligned, [&](const Frame& frame) {
           return frame.header.era < skip.era && was_skipped(frame.header.instant);
         });
}

// One with no members has the era of an earlier group, though its instant may be of a later one.
uint32_t era_of(const Group& group, const Calendar& calendar) {
  if (!group.frames.empty()) return group.era;
  for (const Skip& skip : calendar.view().skips) {
    if (has_frames_from_after(skip, group)) return skip.era;
  }
  const uint32_t present = calendar.era_at(group.instant);
  const auto has_begun = [&](const DayLine& line) { return line.era == present && line.start <= group.instant; };
  return present > group.era && std::ranges::any_of(calendar.view().day_lines, has_begun) ? present : group.era;
}

}  // namespace

WallTime time_of_day_of(const Group& group, const Calendar& calendar) {
  return calendar.time_of_day(group.instant, era_of(group, calendar));
}

Duration lead_over(const EntryHeader& frame, const Group& group, const Calendar& calendar) {
  if (frame.era == calendar.view().era && frame.era == group.era) return {};
  const Duration passed = time_of_day_of(group, calendar) - calendar.time_of_day(frame.instant, frame.era);
  const Duration lead = group.instant - frame.instant - passed;
  return std::chrono::abs(lead) < kLeastJump ? 0ns : lead;
}

}  // namespace framealign
