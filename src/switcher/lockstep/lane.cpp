#include "switcher/lockstep/lane.h"

#include <algorithm>
#include <utility>

#include "media/common/codec.h"

namespace framealign::switcher {
namespace {
constexpr Duration kProbation = 10s;
constexpr size_t kMostWaiting = 2048;
}  // namespace

void Lane::accept(Job job) {
  const EntryHeader& header = job.entry.header;
  is_sound_ = media::is_sound(header.format);
  period_ = header.rate.period();
  judge_pace(job.handed_over);
  if (waiting_.size() == kMostWaiting || (header.key && is_behind(job.handed_over))) {
    waiting_.clear();
    first_keyframe_.reset();
  }
  if (!first_keyframe_ && header.key) first_keyframe_ = header.instant;
  // In an open GOP, the frames that are shown before the keyframe need the GOP before.
  if (first_keyframe_ && header.instant >= *first_keyframe_) waiting_.push_back(std::move(job));
}

void Lane::never_show(ClusterTime instant) {
  const auto is_it = [&](const Job& job) { return job.entry.header.instant == instant; };
  if (is_sound_) std::erase_if(waiting_, is_it);
  for (Job& job : waiting_) job.is_shown &= !is_it(job);
  if (in_decoder_) in_decoder_->is_shown &= !is_it(*in_decoder_);
  decoded_.erase(instant);
  // The other cameras do not wait while it makes up for that.
  if (pace_ == Pace::in_step && has_job()) pace_ = Pace::catching_up;
}

void Lane::restart() { *this = {}; }

Job Lane::take_job() {
  invariant(!in_decoder_ && has_job());
  in_decoder_ = std::move(waiting_.front());
  waiting_.pop_front();
  return *in_decoder_;
}

std::optional<Duration> Lane::finish_job(Result<Picture> picture, SwitcherTime now) {
  const std::optional<Job> job = std::exchange(in_decoder_, std::nullopt);
  if (!job) return std::nullopt;  // it was taken before a restart
  const bool was_awaited = pace_ == Pace::in_step && !is_sound_;
  if (pace_ == Pace::catching_up && waiting_.empty()) pace_ = Pace::in_step;
  error_ = picture ? "" : picture.error();
  if (picture && *picture && job->is_shown) decoded_[job->entry.header.instant] = std::move(*picture);
  return was_awaited ? std::optional(now - job->due) : std::nullopt;
}

bool Lane::is_behind(SwitcherTime now) const {
  if (!in_decoder_ && waiting_.empty()) return false;
  return now - (in_decoder_ ? *in_decoder_ : waiting_.front()).handed_over > kLongestDecoding;
}

void Lane::judge_pace(SwitcherTime now) {
  const bool was_lately_behind = last_behind_ && now - *last_behind_ < kProbation;
  if (is_behind(now)) {
    if (pace_ == Pace::in_step) pace_ = was_lately_behind ? Pace::too_slow : Pace::catching_up;
    last_behind_ = now;
  } else if (pace_ == Pace::too_slow && !was_lately_behind) {
    pace_ = Pace::catching_up;
  }
}

ClusterTime Lane::first_undecoded() const {
  ClusterTime first = in_decoder_ ? in_decoder_->entry.header.instant : ClusterTime::max();
  for (const Job& job : waiting_) first = std::min(first, job.entry.header.instant);
  return first;
}

ClusterTime Lane::holds_from(SwitcherTime now) {
  judge_pace(now);
  return pace_ == Pace::in_step && !is_sound_ ? first_undecoded() : ClusterTime::max();
}

void Lane::discard_before(ClusterTime instant) {
  const auto later = decoded_.upper_bound(instant);
  if (later != decoded_.begin()) decoded_.erase(decoded_.begin(), std::prev(later));
}

bool Lane::show(ClusterTime instant) {
  discard_before(instant);
  // A picture that moves must be aligned, so a camera that is behind stands still.
  if (decoded_.empty() || decoded_.begin()->first > instant || first_undecoded() <= instant) return false;
  auto newest = decoded_.extract(decoded_.begin());
  const bool later_ones_were_skipped = newest.key() < first_keyframe_.value_or(ClusterTime::max());
  if (later_ones_were_skipped) return false;
  shown_ = std::move(newest.mapped());
  return true;
}

std::string Lane::decoding_problem(SwitcherTime now) const {
  if (!error_.empty()) return error_;
  return pace_ == Pace::too_slow || is_behind(now) ? "this machine cannot decode it fast enough" : "";
}

}  // namespace framealign::switcher
