#include "agent/capture/drop_watch.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kSpan = 500ms;
constexpr Duration kUnevenStampsAreTrustedFor = 1s;
constexpr int kRateSlack = 500;  // one part in this many, which covers 59.94 frames counted as 60
constexpr int64_t kSteadyFrames = 3;

}  // namespace

bool DropWatch::counts_frames(TimelineTime dts) {
  const Duration step = dts - std::exchange(last_dts_, dts).value_or(dts - period_);
  const bool is_even = std::chrono::abs(step - period_) <= std::min(tick_ + period_ / kRateSlack, period_ / 2);
  reads_a_clock_for_ = is_even ? std::max(reads_a_clock_for_ - period_, 0ns) : kUnevenStampsAreTrustedFor;
  return reads_a_clock_for_ == 0ns;
}

void DropWatch::note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival) {
  const Duration lag = arrival.time_since_epoch() - dts.time_since_epoch();
  least_lag_ = std::min(least_lag_, lag);
  const bool is_late = lag - least_lag() >= period_ * 3 / 4;
  if (!counts_frames(dts) || !is_late) {
    late_.reset();
  } else if (late_ || pts > anchored_through_) {
    if (!late_) late_ = {pts, arrival};
    late_->until = arrival;
    late_->least_lag = std::min(late_->least_lag, lag);
    ++late_->count;
  }
  if (late_ || arrival - span_began_ < kSpan) return;
  span_began_ = arrival;
  former_least_lag_ = std::exchange(least_lag_, lag);
}

// If there was a drop, this anchor contradicts the one before, which puts the frames between them in doubt.
void DropWatch::note_anchor(TimelineTime stamp) {
  anchored_through_ = stamp;
  if (!late_ || stamp < late_->first) return;
  least_lag_ = former_least_lag_ = late_->least_lag;
  late_.reset();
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
