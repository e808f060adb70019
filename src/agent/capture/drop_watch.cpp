#include "agent/capture/drop_watch.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kSpan = 500ms;
constexpr Duration kLongestHiccup = 50ms;
constexpr Duration kUnevenStampsAreTrustedFor = 1s;
constexpr int kRateSlack = 500;  // one part in this many, which covers 59.94 frames counted as 60

}  // namespace

bool DropWatch::counts_frames(TimelineTime dts) {
  const Duration step = dts - std::exchange(last_dts_, dts).value_or(dts - period_);
  const bool is_even = std::chrono::abs(step - period_) <= std::min(tick_ + period_ / kRateSlack, period_ / 2);
  reads_a_clock_for_ = is_even ? std::max(reads_a_clock_for_ - period_, 0ns) : kUnevenStampsAreTrustedFor;
  return reads_a_clock_for_ == 0ns;
}

void DropWatch::note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival, std::optional<Duration> measured) {
  const bool may_hide_drops = counts_frames(dts);
  if (!measured) return;
  const Duration delay = std::max(*measured, 0ns);
  // While frames gain on a slow first one, only the next can show whether that was a mere hiccup.
  const bool is_catching_up =
      unconfirmed_ && delay < unconfirmed_->delay - period_ * 3 / 4 && delay < usual_delay() - period_ / 4;
  review_usual_delay(pts, arrival, delay);
  if (is_catching_up) least_delay_ = std::min(least_delay_, delay);
  const bool is_timely = !is_catching_up && delay < usual_delay() + period_ * 3 / 4;
  if (!may_hide_drops || is_timely) return note_timely(arrival, delay);
  note_late(pts, arrival, delay);
}

// An encoder that is catching up could hide a drop in what it gains. If it began so, no delay but zero is sure.
void DropWatch::review_usual_delay(TimelineTime pts, MachineTime arrival, Duration delay) {
  if (unconfirmed_ && arrival - unconfirmed_->arrival < kLongestHiccup && unconfirmed_->delay - delay < kLongestHiccup)
    unconfirmed_->settled_delay = std::min(unconfirmed_->settled_delay, delay);
  if (!std::exchange(has_begun_, true)) {
    unconfirmed_ = {pts, arrival, delay, delay};
    least_delay_ = former_least_delay_ = delay;
  } else if (unconfirmed_ && delay < unconfirmed_->settled_delay - period_ * 3 / 4) {
    unconfirmed_.reset();
    least_delay_ = former_least_delay_ = {};
    quickest_ = Duration::max();
  } else if (delay < usual_delay() - period_ / 4) {
    least_delay_ = former_least_delay_ = std::min(quickest_, usual_delay());
  }
}

void DropWatch::note_timely(MachineTime arrival, Duration delay) {
  late_.reset();
  quickest_ = std::min(quickest_, delay);
  least_delay_ = std::min(least_delay_, delay);
  if (arrival - span_began_ < kSpan) return;
  span_began_ = arrival;
  former_least_delay_ = std::exchange(least_delay_, delay);
}

void DropWatch::note_late(TimelineTime pts, MachineTime arrival, Duration delay) {
  if (!late_) late_ = {arrival};
  late_->is_hiccup &= arrival - late_->since < period_ * 3 / 4 && delay - usual_delay() < kLongestHiccup;
  std::optional<Level>& level = late_->level;
  const bool is_young = level && arrival - level->since < kSpan / 2;
  if (!level || (!is_young && delay < level->first_least_delay - period_ / 4)) level = {arrival, delay, delay};
  level->least_delay = std::min(level->least_delay, delay);
  if (is_young) level->first_least_delay = level->least_delay;
  if (!level->steady_at && arrival - level->since >= kSpan) level->steady_at = pts;
  adopt_proven_level();
}

// If there was a drop, this anchor contradicts the one before, which puts the frames between them in doubt.
void DropWatch::note_anchor(TimelineTime stamp) {
  anchored_through_ = stamp;
  if (unconfirmed_ && stamp >= unconfirmed_->pts + kSpan) unconfirmed_.reset();
  adopt_proven_level();
}

void DropWatch::adopt_proven_level() {
  if (!late_ || !late_->level || late_->level->steady_at.value_or(TimelineTime::max()) > anchored_through_) return;
  least_delay_ = former_least_delay_ = late_->level->least_delay;
  quickest_ = std::min(quickest_, least_delay_);
  late_->level.reset();
}

}  // namespace framealign
