#include "playout/barrier/live/blame.h"

#include <algorithm>

#include "base/core/limits.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr int kRateTolerance = 1000;        // a camera may run fast against cluster time, by less than one part in this
constexpr uint64_t kMostOverestimated = 8;  // frames, at the start of a subscription

uint64_t least_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span - span / kRateTolerance - 2 * kHalfWindow, Duration{}) / rate.period());
}

}  // namespace

uint64_t most_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span + span / kRateTolerance + 2 * kHalfWindow, Duration{}) / rate.period());
}

void Blame::forget_passed() {
  if (!held_ahead_.empty()) held_ahead_.remove_before({state_.progress.run + 1, 0});
  if (!shed_.empty()) shed_.remove_before(state_.progress.next());
  if (!dropped_.empty()) dropped_.remove_before(state_.progress.next());
  in_time_.remove_before(state_.progress.next());
  if (!before_due_.empty()) before_due_.remove_before(state_.progress.next());
}

void Blame::forget_arrivals() {
  held_ahead_.clear();
  in_time_.clear();
  before_due_.clear();
  shed_.clear();
}

void Blame::note_arrival(const EntryHeader& header, ArrivalAge age) {
  const Range in_time = part_in_time(header, age, arrival_age(rules_.oldest_in_time));
  in_time_.add(in_time);
  if (in_time.size() < header.bundle_size) before_due_.add(part_in_time(header, age, arrival_age(rules_.due_at_age)));
}

void Blame::note_held(Range range, ClusterTime listening_by) {
  if (range.run <= state_.progress.run || windows_.owes_nothing()) return;
  const ClusterTime unseen_from = std::max(state_.progress.last_time, state_.windows.front().from);
  if (listening_by <= unseen_from) held_ahead_.add(range);
}

void Blame::follow_encoder(const EntryHeader& header) {
  past_due_.follow(header, rules_.due_at_age);
  past_promise_.follow(header, rules_.oldest_in_time);
}

// The start of a subscription errs early, and no store speaks of frames from before it.
void Blame::excuse_start(Range owed) {
  const auto [run, first, end] = owed;
  const auto told = in_time_.first_from({run, first});
  if (told && first < end && told->start() <= Position{run, std::min(first + kMostOverestimated, end - 1)})
    in_time_.add({told->run, first, told->first});
}

// The stores have had time to speak of a lapse that is long over, and what fell due since is no fault of ours.
void Blame::begin_lapse(ClusterTime from) {
  const bool goes_on = state_.has_lapse_ahead() && state_.lapse.through > from - kMaxLiveAge;
  state_.lapse = {goes_on ? std::min(from, state_.lapse.from) : from, ClusterTime::max()};
}

void Blame::end_lapse(ClusterTime horizon) {
  horizon = std::max(horizon, ages_forgotten_through_);
  state_.lapse = horizon > state_.lapse.from ? Lapse{state_.lapse.from, horizon} : Lapse{};
}

// A store that has restarted no longer knows which of its frames came in time, and the other holder may answer last.
void Blame::note_store_began(Duration ago) {
  if (!in_lapse()) return;
  ages_forgotten_through_ = std::max(ages_forgotten_through_, rules_.sealed - std::max(ago - kMaxLiveAge, 0ns));
}

// Earlier instants no longer tell how long ago something was, and stores took the old era's last frames for late.
void Blame::enter_era(ClusterTime present) {
  hindered_at_ = held_up_at_ = std::nullopt;
  if (in_lapse()) ages_forgotten_through_ = std::max(ages_forgotten_through_, present);
}

// The stores' word is held up too, so it may come a little after the hindrance, or as late as the lapse's end.
void Blame::take_blame_if_hindered(ClusterTime falling_due) {
  if (in_lapse() && lapse_is_our_own()) hindered_at_ = std::max(hindered_at_, std::optional(falling_due));
  const std::optional<ClusterTime> latest = std::max(hindered_at_, held_up_at_);
  if (!latest || falling_due > *latest + kPromisedMargin) return;
  if (!in_time_.empty()) hindered_before_ = in_time_.ranges().back().limit();
  if (!before_due_.empty()) hindered_before_ = std::max(hindered_before_, before_due_.ranges().back().limit());
}

// A slow encoder's frames are late, whatever befalls the output. Those of one that is only never in time are too, but
// not where the lapse stands after the stores have spoken: that one was real.
Lapse Blame::blamed_lapse() const {
  return encoder_is_slow() || (in_lapse() && !sends_in_time()) ? Lapse{} : state_.lapse;
}

// A lapse can stand for longer than the output was hindered, and frames captured after that were not yet on their way.
ClusterTime Blame::hindered_through(ClusterTime end_of_lapse) const {
  if (in_lapse() || !hindered_at_) return end_of_lapse;
  return std::min(end_of_lapse, *hindered_at_ + std::min<Duration>(rules_.due_at_age, kMaxLiveAge) + kPromisedMargin);
}

// The stores' silence about a frame proves something only once they would have spoken of it.
ClusterTime Blame::proven_late_through() const { return sends_in_time() ? spoken_through_ : ClusterTime::max(); }

bool Blame::came_in_time(ClusterTime instant) const {
  const Progress& progress = state_.progress;
  const Duration period = progress.rate.period();
  if (instant < progress.last_time + period / 2) return false;
  const auto skipped = static_cast<uint64_t>((instant - progress.last_time - period / 2) / period);
  return in_time_.contains(Range::of({progress.run, progress.seq + skipped}));
}

GapReason Blame::reason_for_missing(const EntryHeader& header) const {
  const Position by_seq{header.run, header.seq};
  const GapReason if_on_its_way = by_seq < hindered_before_ ? GapReason::slow_output : GapReason::missed;
  if (came_in_time(by_seq)) return if_on_its_way;
  const GapReason reason = reason_for_untimely(header);
  const ClusterTime left_encoder = header.instant + std::chrono::microseconds(header.age_us);
  if (reason == GapReason::slow_output && hindered_through(left_encoder) < left_encoder) return GapReason::missed;
  return reason == GapReason::missed && before_due_.contains(Range::of(by_seq)) ? if_on_its_way : reason;
}

GapReason Blame::reason_for_untimely(const EntryHeader& header) const {
  if (std::chrono::microseconds(header.age_us) >= rules_.oldest_in_time) return GapReason::late;
  // A store takes the frames of an earlier era for older than they are.
  if (header.era < rules_.era) return GapReason::missed;
  // The store that we heard got it late or has forgotten when, but in a lapse we would have missed it anyway.
  const Lapse lapse = blamed_lapse();
  if (spoken_past_hand_ && (header.instant < lapse.from || header.instant >= lapse.through)) return GapReason::late;
  return reason_for_unseen(GapReason::late, header.instant, header.instant);
}

GapReason Blame::reason_for_shed(const EntryHeader& header, bool came_late) const {
  const GapReason reason = reason_for_missing(header);
  return reason != GapReason::late || !came_late ? GapReason::shed : reason;
}

// Frames of unknown instants may have fallen due in a lapse that takes only part of that time, or outside it.
GapReason Blame::reason_for_unseen(GapReason reason, ClusterTime from, ClusterTime through) const {
  const Lapse lapse = blamed_lapse();
  if (reason != GapReason::late) return reason;
  if (through < lapse.from || from >= lapse.through)
    return through <= proven_late_through() ? reason : GapReason::missed;
  const bool takes_it_all = lapse.from <= from + state_.progress.rate.period() && through < lapse.through;
  return takes_it_all ? reason_in_lapse() : GapReason::missed;
}

// If the camera was behind before the lapse, a run that we have not seen may have begun with late frames.
GapReason Blame::reason_for_later_runs() const {
  invariant(!windows_.owes_nothing());
  const ClusterTime owed_from = std::max(state_.progress.last_time, state_.windows.front().from);
  const bool kept_up = blamed_lapse().open() && state_.lapse.from <= owed_from + state_.progress.rate.period();
  return kept_up ? reason_in_lapse() : GapReason::missed;
}

// The frames [first, end) of a hole are late, apart from those that fell due in a lapse, or may not be due yet.
void Blame::name_late_part(const Hole& hole, uint64_t first, uint64_t end, Group& group) const {
  const auto name_until = [&](uint64_t until, GapReason reason) {
    until = std::min(until, end);
    if (first < until) name_unseen(group, hole.resume.run, std::exchange(first, until), until - 1, reason);
  };
  // The end of a run has the instant of its last frame.
  const ClusterTime after_hole = hole.due + (hole.ends_run ? hole.rate.period() : 0ns);
  const auto first_since = [&](ClusterTime time, const auto& frames_in) {
    if (time >= after_hole) return end;
    return hole.first_in_hand - std::min(hole.first_in_hand, frames_in(after_hole - time, hole.rate));
  };
  const auto name_late_until = [&](uint64_t until) {
    name_until(std::min(until, first_since(proven_late_through(), most_frames_in)), GapReason::late);
    name_until(until, GapReason::missed);
  };
  if (const Lapse lapse = blamed_lapse(); lapse.through > state_.progress.last_time) {
    // A backlog whose times are guessed may have fallen due long before the lapse.
    const GapReason reason = hole.sent_late && !hole.vouched_for ? GapReason::missed : reason_in_lapse();
    name_late_until(first_since(lapse.from, most_frames_in));
    name_until(first_since(hindered_through(lapse.through), least_frames_in), reason);
    name_until(first_since(lapse.through, least_frames_in), GapReason::missed);
  }
  if (hole.doubt > 0ns) {
    name_late_until(first_since(hole.due - hole.doubt, most_frames_in));
    name_until(end, GapReason::unsynced);
  }
  name_late_until(hole.not_yet_due);
  name_until(end, GapReason::awaiting_keyframe);  // they may yet reach a store in time
}

void Blame::name_rest_of_run(const Progress& progress, GapReason reason, Group& group, uint64_t last) const {
  if (progress.run == 0 || progress.ended) return;
  uint64_t first = progress.seq;
  const auto name_until = [&](ClusterTime time, GapReason part_reason) {
    const uint64_t end = std::min(progress.seq + least_frames_in(time - progress.last_time, progress.rate), last);
    if (first < end) name_unseen(group, progress.run, std::exchange(first, end), end - 1, part_reason);
  };
  if (const Lapse lapse = blamed_lapse(); lapse.through > progress.last_time) {
    name_until(lapse.from, reason);
    if (lapse.open()) {
      reason = reason_in_lapse();
    } else {
      // Across a jump of the time, its length does not tell how many frames fell due in it.
      const bool counts_frames = windows_.entered_era_at() <= progress.last_time;
      const ClusterTime end = lapse.through + 2 * kHalfWindow + progress.rate.period();
      if (counts_frames) name_until(hindered_through(end), reason_in_lapse());
      name_until(end, GapReason::missed);
    }
  }
  if (reason == GapReason::late && proven_late_through() < group.instant) {
    name_until(proven_late_through(), reason);
    reason = GapReason::missed;
  }
  name_unseen(group, progress.run, first, last, reason);
}

// What a store offers did exist. It was late, unless a store has said that it came in time.
void Blame::name_whole_run(RunId run, GapReason reason, Group& group) const {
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

// Frames that the agent dropped get their own reason. It drops by GOP, so its indexes serve as seqs.
void Blame::name_unseen(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const {
  while (const auto dropped = dropped_.first_from({run, first})) {
    if (dropped->run != run || dropped->first > last) break;
    if (dropped->first > first) name_by_arrival(group, run, first, dropped->first - 1, reason);
    account_.add_gap(group, run, dropped->first, std::min(dropped->end - 1, last), GapReason::agent_overflow);
    if (dropped->end > last) return;
    first = dropped->end;
  }
  name_by_arrival(group, run, first, last, reason);
}

void Blame::name_timely(Group& group, Range frames) const {
  const auto name_until = [&](uint64_t end, GapReason reason) {
    end = std::min(end, frames.end);
    if (frames.first < end) account_.add_gap(group, frames.run, std::exchange(frames.first, end), end - 1, reason);
  };
  while (frames.first < frames.end) {
    Range shed{frames.run, frames.end, frames.end};
    if (const auto next = shed_.first_from(frames.start()); next && next->start() < frames.limit()) shed = *next;
    name_until(std::clamp(hindered_before_, frames.start(), shed.start()).index, GapReason::slow_output);
    name_until(shed.first, GapReason::missed);
    name_until(shed.end, GapReason::shed);
  }
}

void Blame::name_by_arrival(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const {
  while (reason == GapReason::late || reason == GapReason::missed) {
    const auto in_time = in_time_.first_from({run, first});
    if (!in_time || in_time->run != run || in_time->first > last) break;
    if (in_time->first > first) account_.add_gap(group, run, first, in_time->first - 1, reason);
    const uint64_t end = std::min(in_time->end - 1, last) + 1;
    name_timely(group, {run, in_time->first, end});
    if (in_time->end > last) return;
    first = in_time->end;
  }
  account_.add_gap(group, run, first, last, reason);
}

}  // namespace framealign
