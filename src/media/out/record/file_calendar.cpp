#include "media/out/record/file_calendar.h"

#include <algorithm>

#include "media/out/timecode.h"
#include "time/clock/time_of_day.h"

namespace framealign::media {
namespace {

constexpr Duration kLeastStep = 4ms;      // of the time of day, that moves a picture
constexpr Duration kEraShowsWithin = 1s;  // in the time of day

}  // namespace

void FileCalendar::anchor_at(ClusterTime time, WallTime day) {
  anchor_ = time;
  anchor_day_ = day;
  anchor_era_ = era_;
}

void FileCalendar::move_anchor_to(ClusterTime time) {
  anchor_at(time, is_remembered(time, era_) ? calendar_.time_of_day(time, era_) : time_of_day_at(time));
}

// After a restart, the file's last picture tells what time of day the nodes gave it before they forgot.
void FileCalendar::recall_anchor(uint32_t era, const MovieLayout& layout, int64_t pts) {
  if (pts == TrackClock::kNever || is_remembered(anchor_, era)) return;
  const WallTime day = calendar_.time_of_day(anchor_, era);
  const int64_t behind = layout.first_frame + pts / layout.ticks_per_frame() - frame_number_at(day, layout.rate());
  anchor_day_ = day + layout.rate().period() * behind;
  anchor_era_ = era;
}

// By the nodes. Any other time of day rests on one machine's word, or on a guess.
bool FileCalendar::is_remembered(ClusterTime time, uint32_t era) const {
  const auto covers = [&](const DayLine& line) { return line.era == era || (line.era < era && line.start <= time); };
  return !calendar_.anchor_if_forgotten(era) && std::ranges::any_of(calendar_.view().day_lines, covers);
}

// How far the calendar has moved the anchor since it was written, as when the nodes lose or regain their memory.
Duration FileCalendar::redating() const {
  return anchor_era_ == era_ ? calendar_.time_of_day(anchor_, era_) - anchor_day_ : 0ns;
}

// How far clocks were set between the anchor and `time`. At a new era it is cluster time that jumps.
Duration FileCalendar::steps_until(ClusterTime time) const {
  if (calendar_.anchor_if_forgotten(era_)) return {};
  const View& view = calendar_.view();
  Duration total{};
  for (const DaySegment& segment : view.day) {
    if (anchor_ == ClusterTime{} || (segment.start <= anchor_) == (segment.start <= time)) continue;
    const auto begins_era = [&](const Skip& skip) {
      return skip.to - skip.length <= segment.start && segment.start <= skip.to + kEraShowsWithin;
    };
    const Duration step = segment.wall - *time_of_day(view, segment.start - 1ns);
    if (std::chrono::abs(step) > kLeastStep && std::ranges::none_of(view.skips, begins_era)) total += step;
  }
  return time < anchor_ ? -total : total;
}

WallTime FileCalendar::time_of_day_at(ClusterTime time) const {
  return calendar_.time_of_day(time, era_) - steps_until(time) - redating();
}

bool FileCalendar::is_true_at(ClusterTime time) const {
  const bool is_misdated = std::chrono::abs(redating()) > kLeastStep && is_remembered(time, era_);
  return !is_misdated && steps_until(time) == 0ns;
}

}  // namespace framealign::media
