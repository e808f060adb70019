#include <algorithm>

#include "base/core/limits.h"
#include "playout/barrier/live/camera_release.h"
#include "playout/output/timing.h"

// Whose fault it is that a frame was missed: its source's, this output's, or nobody's that it can prove.
namespace framealign {

void CameraRelease::note_arrival(const EntryHeader& header, ArrivalAge age) {
  in_time_.add(part_in_time(header, age, arrival_age(rules_.oldest_in_time)));
}

// The stores have had time to speak of a lapse that is long over, and what fell due since is no fault of ours.
void CameraRelease::begin_lapse(ClusterTime from) {
  const bool goes_on = state_.has_lapse_ahead() && state_.lapse.through > from - kMaxLiveAge;
  state_.lapse = {goes_on ? std::min(from, state_.lapse.from) : from, ClusterTime::max()};
}

// A store that has restarted no longer knows which of its frames came in time, and the other holder may answer last.
void CameraRelease::note_store_began(Duration ago) {
  if (!in_lapse()) return;
  ages_forgotten_through_ = std::max(ages_forgotten_through_, rules_.sealed - std::max(ago - kMaxLiveAge, 0ns));
}

void CameraRelease::end_lapse(ClusterTime horizon) {
  horizon = std::max(horizon, ages_forgotten_through_);
  state_.lapse = horizon > state_.lapse.from ? Lapse{state_.lapse.from, horizon} : Lapse{};
}

void CameraRelease::follow_encoder(const EntryHeader& header) {
  past_due_.follow(header, rules_.due_at_age);
  past_promise_.follow(header, rules_.oldest_in_time);
}

// A slow encoder's frames are late, whatever befalls the output. Those of one that is only never in time are too, but
// not where the lapse stands after the stores have spoken: that one was real.
Lapse CameraRelease::blamed_lapse() const {
  return encoder_is_slow() || (in_lapse() && !sends_in_time()) ? Lapse{} : state_.lapse;
}

// The stores' silence about a frame proves something only once they would have spoken of it.
ClusterTime CameraRelease::proven_late_through() const {
  return sends_in_time() ? spoken_through_ : ClusterTime::max();
}

// The stores' word is held up too, so it may come a little after the hindrance, or as late as the lapse's end.
void CameraRelease::take_blame_if_hindered(ClusterTime falling_due) {
  if (in_lapse() && lapse_is_our_own()) hindered_at_ = std::max(hindered_at_, std::optional(falling_due));
  if (hindered_at_ && falling_due <= *hindered_at_ + kPromisedMargin && !in_time_.empty())
    hindered_before_ = in_time_.ranges().back().limit();
}

bool CameraRelease::came_in_time(ClusterTime instant) const {
  if (latest_missed_ != ClusterTime{}) return false;
  const Progress& progress = state_.progress;
  const Duration period = progress.rate.period();
  if (instant < progress.last_time + period / 2) return false;
  const auto skipped = static_cast<uint64_t>((instant - progress.last_time - period / 2) / period);
  return in_time_.contains(Range::of({progress.run, progress.seq + skipped}));
}

GapReason CameraRelease::reason_for_missing(const EntryHeader& header) const {
  const GapReason reason = GapReason::late;
  const bool in_time = in_time_.contains(Range::of({header.run, header.seq}));
  if (in_time) return Position{header.run, header.seq} < hindered_before_ ? GapReason::slow_output : GapReason::missed;
  // The store that we heard got it late or has forgotten when, but in a lapse we would have missed it anyway.
  const bool left_in_time = std::chrono::microseconds(header.age_us) < rules_.oldest_in_time;
  return left_in_time ? reason_for_unseen(reason, header.instant, header.instant) : reason;
}

GapReason CameraRelease::reason_for_shed(const EntryHeader& header, bool came_late) const {
  const GapReason reason = reason_for_missing(header);
  return reason != GapReason::late || !came_late ? GapReason::shed : reason;
}

// Frames of unknown instants may have fallen due in a lapse that takes only part of that time, or outside it.
GapReason CameraRelease::reason_for_unseen(GapReason reason, ClusterTime from, ClusterTime through) const {
  const Lapse lapse = blamed_lapse();
  if (reason != GapReason::late) return reason;
  if (through < lapse.from || from >= lapse.through)
    return through <= proven_late_through() ? reason : GapReason::missed;
  const bool takes_it_all = lapse.from <= from + state_.progress.rate.period() && through < lapse.through;
  return takes_it_all ? reason_in_lapse() : GapReason::missed;
}

// If the camera was behind before the lapse, a run that we have not seen may have begun with late frames.
GapReason CameraRelease::reason_for_later_runs() const {
  const bool kept_up =
      blamed_lapse().open() && state_.lapse.from <= state_.progress.last_time + state_.progress.rate.period();
  return kept_up ? reason_in_lapse() : GapReason::missed;
}

void CameraRelease::note_held(Range range, ClusterTime listening_by) {
  note_run(range.run);
  if (range.run <= state_.progress.run || owes_nothing()) return;
  const ClusterTime unseen_from = std::max(state_.progress.last_time, state_.windows.front().from);
  if (listening_by <= unseen_from) held_ahead_.add(range);
}

// What a store offers did exist. It was late, unless a store has said that it came in time.
void CameraRelease::name_whole_run(RunId run, GapReason reason, Group& group) const {
  uint64_t first = 0;
  while (reason == GapReason::missed) {
    const auto held = held_ahead_.first_from({run, first});
    if (!held || held->run != run) break;
    if (held->first > first) name_unseen(group, run, first, held->first - 1, reason);
    name_unseen(group, run, held->first, held->end - 1, GapReason::late);
    first = held->end;
  }
  name_unseen(group, run, first, Gap::kToEndOfRun, reason);
}

void CameraRelease::name_by_arrival(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const {
  while (reason == GapReason::late || reason == GapReason::source_ended || reason == GapReason::missed) {
    const auto in_time = in_time_.first_from({run, first});
    if (!in_time || in_time->run != run || in_time->first > last) break;
    if (in_time->first > first) add_gap(group, run, first, in_time->first - 1, reason);
    const uint64_t end = std::min(in_time->end - 1, last) + 1;
    const uint64_t ours = std::clamp(hindered_before_, in_time->start(), Position{run, end}).index;
    if (ours > in_time->first) add_gap(group, run, in_time->first, ours - 1, GapReason::slow_output);
    if (ours < end) add_gap(group, run, ours, end - 1, GapReason::missed);
    if (in_time->end > last) return;
    first = in_time->end;
  }
  add_gap(group, run, first, last, reason);
}

}  // namespace framealign
