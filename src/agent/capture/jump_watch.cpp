#include "agent/capture/jump_watch.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kUsualAnchorSpacing = 1s;

}  // namespace

bool JumpWatch::Tie::agrees_with(const Tie& later) const {
  const Duration span = later.stamp - stamp;
  const Duration drift = from_seconds(to_seconds(std::chrono::abs(span)) * AnchorFit::kMaxDrift);
  return std::chrono::abs(later.moment.time - moment.time - span) <= moment.error + later.moment.error + drift;
}

void JumpWatch::note_restart() {
  if (just_restarted_) *this = JumpWatch(period_, tick_);
  just_restarted_ = expects_jump_ = true;
  frames_jumped_at_.reset();
}

void JumpWatch::move_origin(Duration by) {
  for (std::optional<Tie>* tie : {&latest_, &trusted_}) {
    if (*tie) (*tie)->stamp -= by;
  }
  if (overlap_) overlap_ = {overlap_->from - by, overlap_->through - by};
  if (last_) last_ = {last_->pts - by, last_->dts - by};
}

void JumpWatch::note_anchor(TimelineTime stamp, Moment moment) {
  const Tie tie{stamp, moment};
  const bool follows_on = !latest_ || latest_->agrees_with(tie);
  if (!follows_on && !frames_jumped_at_ && trusted_ && !trusted_->agrees_with(tie)) {
    // Had the former stamps gone on for much longer, they would have had another anchor.
    const Duration went_on = std::min(moment.time - trusted_->moment.time, 2 * std::max(spacing_, kUsualAnchorSpacing));
    // The first anchor of a restarted timeline also times the frames before it.
    const TimelineTime from = just_restarted_ ? std::min(stamp, last_ ? last_->dts : stamp) : stamp;
    const Overlap earlier = overlap_.value_or(Overlap{from, trusted_->stamp});
    overlap_ = {std::min(from, earlier.from), std::max(trusted_->stamp + went_on, earlier.through)};
  }
  if (frames_jumped_at_ && (!follows_on || moment.time >= *frames_jumped_at_)) frames_jumped_at_.reset();
  if (follows_on || just_restarted_) {
    if (latest_ && follows_on) spacing_ = moment.time - latest_->moment.time;
    trusted_ = tie;
  }
  if (follows_on && !overlap_) expects_jump_ = false;
  latest_ = tie;
  just_restarted_ = false;
}

// One stamp that falls behind is a stray, if the next is where it would have been without it.
bool JumpWatch::note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival) {
  if (overlap_ && dts > overlap_->through) overlap_.reset();
  const std::optional<LastFrame> before = std::exchange(last_, LastFrame{pts, dts});
  if (!before) return false;
  const Duration step = dts - before->dts;
  // Muxers push a stamp that has stopped on by one tick.
  const bool falls_behind = step <= (2 * tick_ < period_ ? tick_ : 0ns);
  last_->repeats = falls_behind && std::chrono::abs(pts - before->pts) < period_ / 2;
  const bool went_back = before->fell_behind ? step < period_ * 3 / 2 : falls_behind && expects_jump_;
  if (went_back) {
    note_step_back(arrival);
  } else if (falls_behind) {
    last_->dts = before->dts;
    last_->fell_behind = true;
  }
  return went_back;
}

void JumpWatch::note_step_back(MachineTime arrival) {
  expects_jump_ = false;
  if (just_restarted_) {
    latest_ = trusted_ = std::nullopt;
  } else if (!overlap_ && latest_) {
    frames_jumped_at_ = arrival;
  }
  overlap_.reset();
}

bool JumpWatch::doubts_last_frame() const {
  return last_ && (last_->repeats || frames_jumped_at_ || may_precede_jump(last_->pts));
}

bool JumpWatch::may_precede_jump(TimelineTime pts) const {
  return overlap_ && pts >= overlap_->from && pts <= overlap_->through;
}

}  // namespace framealign
