#include "agent/capture/drop_watch.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kSpan = 500ms;
constexpr Duration kUnevenStampsAreTrustedFor = 1s;
constexpr int kRateSlack = 500;  // one part in this many, which covers 59.94 frames counted as 60
constexpr int64_t kSteadyFrames = 3;
constexpr int kLeastBursts = 24;
constexpr int kBurstsRemembered = 256;
constexpr double kMostLateShare = 0.12;
constexpr int kPeriodsInALongAlarm = 5;
constexpr Duration kLongestUsualGop = 11s;

}  // namespace

bool DropWatch::counts_frames(TimelineTime dts) {
  const Duration step = dts - std::exchange(last_dts_, dts).value_or(dts - period_);
  const bool is_even = std::chrono::abs(step - period_) <= std::min(tick_ + period_ / kRateSlack, period_ / 2);
  reads_a_clock_for_ = is_even ? std::max(reads_a_clock_for_ - period_, 0ns) : kUnevenStampsAreTrustedFor;
  return reads_a_clock_for_ == 0ns;
}

// Of frames that come together, as reordered ones may, only the last counts.
void DropWatch::count_lateness(bool is_late, MachineTime arrival) {
  const bool was_late = std::exchange(last_was_late_, is_late);
  if (arrival - std::exchange(last_arrival_, arrival) < period_ / 4) return;
  if (late_ && late_->is_suspect && late_->count > kSteadyFrames) return;  // one drop must not hide the next
  bursts_ = std::min(bursts_ + 1, kBurstsRemembered);
  late_share_ += ((was_late ? 1 : 0) - late_share_) / bursts_;
}

bool DropWatch::is_usually_steady(MachineTime now) const {
  return bursts_ >= kLeastBursts && late_share_ < kMostLateShare && now > unsteady_until_;
}

// They followed no drop. Some encoders fall behind like that at every keyframe.
void DropWatch::clear_late_frames() {
  if (late_ && steady_lateness() > 0ns) {
    const bool was_long = late_->until - late_->since > kPeriodsInALongAlarm * period_;
    if (was_long || late_->since - kLongestUsualGop < last_false_alarm_)
      unsteady_until_ = late_->until + kLongestUsualGop;
    last_false_alarm_ = late_->until;
  }
  late_.reset();
}

void DropWatch::note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival) {
  const Duration lag = arrival.time_since_epoch() - dts.time_since_epoch();
  least_lag_ = std::min(least_lag_, lag);
  const bool is_late = lag - least_lag() >= period_ * 3 / 4;
  count_lateness(is_late, arrival);
  if (!counts_frames(dts) || !is_late) {
    clear_late_frames();
  } else if (late_ || pts > anchored_through_) {
    if (!late_) late_ = {pts, arrival, is_usually_steady(arrival)};
    late_->until = arrival;
    late_->least_lag = std::min(late_->least_lag, lag);
    ++late_->count;
  }
  if (late_ || arrival - span_began_ < kSpan) return;
  span_began_ = arrival;
  former_least_lag_ = std::exchange(least_lag_, lag);
}

// If there was a drop, this anchor contradicts the one before, which puts the frames between them in doubt.
void DropWatch::note_anchor(TimelineTime stamp, bool shows_a_jump) {
  anchored_through_ = stamp;
  if (!late_ || stamp < late_->first) return;
  const Duration lag = late_->least_lag;
  shows_a_jump ? late_.reset() : clear_late_frames();
  least_lag_ = former_least_lag_ = lag;
}

void DropWatch::forget_arrivals() {
  least_lag_ = former_least_lag_ = Duration::max();
  late_.reset();
}

Duration DropWatch::steady_lateness() const {
  if (!late_ || late_->count < kSteadyFrames || late_->until - late_->since < period_) return {};
  return late_->least_lag - least_lag();
}

}  // namespace framealign
