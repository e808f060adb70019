#include "agent/capture/jump_watch.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kUsualAnchorSpacing = 1s;
constexpr size_t kMostOverlaps = 16;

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
  trusted_since_ -= by;
  for (Overlap& overlap : overlaps_) overlap = {overlap.from - by, overlap.through - by};
  if (last_) last_ = {last_->pts - by, last_->dts - by, last_->arrival};
}

void JumpWatch::note_anchor(TimelineTime stamp, Moment moment) {
  const Tie tie{stamp, moment};
  const bool follows_on = !latest_ || latest_->agrees_with(tie);
  if (!follows_on && !frames_jumped_at_ && trusted_ && !trusted_->agrees_with(tie)) note_overlap(*trusted_, tie);
  if (frames_jumped_at_ && (!follows_on || moment.time >= *frames_jumped_at_)) frames_jumped_at_.reset();
  if (follows_on || just_restarted_) {
    if (latest_ && follows_on) spacing_ = moment.time - latest_->moment.time;
    if (!trusted_ || !trusted_->agrees_with(tie)) trusted_since_ = latest_ && follows_on ? latest_->stamp : stamp;
    trusted_ = tie;
  }
  if (follows_on && overlaps_.empty()) expects_jump_ = false;
  latest_ = tie;
  just_restarted_ = false;
}

// Had the former stamps begun much earlier or gone on much longer, they would have had another anchor.
void JumpWatch::note_overlap(const Tie& former, const Tie& jumped) {
  const Duration unanchored = 2 * std::max(spacing_, kUsualAnchorSpacing);
  const TimelineTime earliest = trusted_since_ - unanchored;
  // The first anchor of a restarted timeline also times the frames before it.
  const TimelineTime from = just_restarted_ ? earliest : std::max(earliest, jumped.stamp);
  // The former frames end before this anchor's own, so one that is merely a little late leaves none in doubt.
  const Duration elapsed = jumped.moment.time - former.moment.time;
  const TimelineTime through = former.stamp + std::min(elapsed - period_ / 2, unanchored);
  last_jump_ = elapsed - (jumped.stamp - former.stamp);
  if (from <= through) overlaps_.push_back({from, through});
  if (overlaps_.size() > kMostOverlaps) overlaps_.pop_front();
}

// One stamp that falls behind is a stray, if the next is where it would have been without it.
bool JumpWatch::note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival) {
  std::erase_if(overlaps_, [&](const Overlap& overlap) { return dts > overlap.through; });
  const std::optional<LastFrame> before = std::exchange(last_, LastFrame{pts, dts, arrival});
  if (begins_restarted_timeline({pts, dts, arrival}, before)) {
    overlaps_.clear();
    expects_jump_ = false;
    return false;
  }
  if (!before) return false;
  const Duration step = dts - before->dts;
  // Muxers push a stamp that has stopped on by one tick.
  const bool falls_behind = step <= (2 * tick_ < period_ ? tick_ : 0ns);
  last_->repeats = falls_behind && !expects_jump_ && std::chrono::abs(pts - before->pts) < period_ / 2;
  const bool went_back = before->fell_behind ? step < period_ * 3 / 2 : falls_behind && expects_jump_;
  if (went_back) {
    note_step_back(arrival);
  } else if (falls_behind) {
    last_->dts = before->dts;
    last_->fell_behind = true;
  }
  return went_back;
}

// It has the new first anchor's stamp. A former frame could have that too, but would not come later by the jump.
bool JumpWatch::begins_restarted_timeline(const LastFrame& frame, const std::optional<LastFrame>& before) const {
  if (!expects_jump_ || std::chrono::abs(frame.pts - trusted_since_) >= 2 * period_) return false;
  return !before || (last_jump_ > 0ns && frame.arrival - before->arrival > frame.dts - before->dts + last_jump_ / 2);
}

void JumpWatch::note_step_back(MachineTime arrival) {
  expects_jump_ = false;
  if (just_restarted_) {
    latest_ = trusted_ = std::nullopt;
  } else if (overlaps_.empty() && latest_) {
    frames_jumped_at_ = arrival;
  }
  overlaps_.clear();
}

bool JumpWatch::doubts_last_frame() const {
  return last_ && (last_->repeats || frames_jumped_at_ || may_precede_jump(last_->pts));
}

bool JumpWatch::may_precede_jump(TimelineTime pts) const {
  return std::ranges::any_of(overlaps_,
                             [&](const Overlap& overlap) { return pts >= overlap.from && pts <= overlap.through; });
}

}  // namespace framealign
