#include "playout/barrier/live/blame.h"

#include <algorithm>

#include "base/core/limits.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr int kRateTolerance = 1000;        // a camera may run fast against cluster time, by less than one part in this
constexpr uint64_t kMostOverestimated = 8;  // frames, at the start of a subscription
constexpr size_t kMostAbsences = 8;

uint64_t least_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span - span / kRateTolerance - 2 * kHalfWindow, Duration{}) / rate.period());
}

// The end of a run has the instant of its last frame.
ClusterTime end_of(const Hole& hole) { return hole.due + (hole.ends_run ? hole.rate.period() : 0ns); }

// The frame of that instant. In a bundle that is not whole, it need not be the first.
uint64_t seq_at_end_of(const Hole& hole) {
  return hole.not_yet_due == UINT64_MAX ? hole.first_in_hand : hole.not_yet_due - 1;
}

}  // namespace

uint64_t most_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span + span / kRateTolerance + 2 * kHalfWindow, Duration{}) / rate.period());
}

uint64_t Blame::least_frames_between(ClusterTime from, ClusterTime until, FrameRate rate) const {
  return least_frames_in(until - from - rules_.order.skipped_between(from, until).most, rate);
}

uint64_t Blame::most_frames_between(ClusterTime from, ClusterTime until, FrameRate rate) const {
  return most_frames_in(until - from - rules_.order.skipped_between(from, until).least, rate);
}

void Blame::forget_passed() {
  if (!shed_.empty()) shed_.remove_before(state_.progress.next());
  if (!dropped_.empty()) dropped_.remove_before(state_.progress.next());
  in_time_.remove_before(state_.progress.next());
}

void Blame::forget_arrivals() {
  in_time_.clear();
  shed_.clear();
}

void Blame::note_arrival(const EntryHeader& header, ArrivalAge age) {
  in_time_.add(part_in_time(header, age, arrival_age(rules_.oldest_in_time)));
}

void Blame::note_absence(ClusterTime from, ClusterTime through) {
  if (!absences_.empty() && from <= absences_.back().through) {
    absences_.back().through = std::max(absences_.back().through, through);
    return;
  }
  if (absences_.size() == kMostAbsences) absences_.erase(absences_.begin());
  absences_.push_back({from, through});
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

ClusterTime Blame::first_unnamed() const {
  return std::max(state_.progress.last_time, state_.windows.empty() ? rules_.sealed : state_.windows.front().from);
}

Lapse Blame::lapse_from(ClusterTime from) const {
  from = std::min(from, std::max(spoken_through_, first_unnamed()));
  return {state_.has_lapse_ahead() ? std::min(from, state_.lapse.from) : from, ClusterTime::max()};
}

void Blame::begin_lapse(ClusterTime from) { state_.lapse = lapse_from(from); }

// A cursor does not hold the stores' word. So whoever resumes may call a passed frame late only if we would.
Lapse Blame::lapse_for_cursor() const {
  const Progress& progress = state_.progress;
  if (first_unnamed() + progress.rate.period() > rules_.sealed) return state_.lapse;
  const Position first_ahead{progress.run,
                             progress.seq + most_frames_in(rules_.sealed - progress.last_time, progress.rate)};
  const auto in_time = in_time_.first_from({progress.run, progress.seq});
  if (in_time && (in_time->start() < first_ahead || in_time->run > progress.run)) return lapse_from(first_unnamed());
  return spoken_through_ < rules_.sealed ? lapse_from(rules_.sealed) : state_.lapse;
}

void Blame::end_lapse(ClusterTime horizon) {
  horizon = std::max(horizon, ages_forgotten_through_);
  state_.lapse = horizon > state_.lapse.from ? Lapse{state_.lapse.from, horizon} : Lapse{};
}

// A store that has restarted no longer knows which of its frames came in time, and the other holder may answer last.
void Blame::note_store_began(Duration ago, ClusterTime falling_due) {
  note_ages_unknown_through(falling_due - std::max(ago - kMaxLiveAge, 0ns));
}

void Blame::note_ages_unknown_through(ClusterTime time) {
  if (in_lapse()) ages_forgotten_through_ = std::max(ages_forgotten_through_, time);
}

// Earlier instants no longer tell how long ago something was, and stores took the old era's last frames for late.
void Blame::enter_era(ClusterTime present) {
  absences_.clear();
  note_ages_unknown_through(present);
}

bool Blame::came_in_time(ClusterTime instant) const {
  const Progress& progress = state_.progress;
  const Duration period = progress.rate.period();
  if (instant < progress.last_time + period / 2) return false;
  const auto skipped = static_cast<uint64_t>((instant - progress.last_time - period / 2) / period);
  return in_time_.contains(Range::of({progress.run, progress.seq + skipped}));
}

GapReason Blame::reason_for_missing(const EntryHeader& header) const {
  const auto has_it = [&](const auto& span) { return span.from <= header.instant && header.instant < span.through; };
  // Absences and the stores' word are in this era's time, and a later one may have begun below it.
  const bool is_of_another_era = rules_.era != 0 && header.era != rules_.era;
  if (came_in_time(Position{header.run, header.seq})) {
    const bool in_absence = !is_of_another_era && std::ranges::any_of(absences_, has_it);
    return in_absence && header.instant > rules_.ages_unsure_through ? GapReason::slow_output : GapReason::missed;
  }
  if (std::chrono::microseconds(header.age_us) >= rules_.oldest_in_time) return GapReason::late;
  if (is_of_another_era || has_it(state_.lapse)) return GapReason::missed;
  return spoken_past_hand_ || header.instant <= spoken_through_ ? GapReason::late : GapReason::missed;
}

GapReason Blame::reason_for_shed(const EntryHeader& header, bool came_late) const {
  const GapReason reason = reason_for_missing(header);
  return reason != GapReason::late || !came_late ? GapReason::shed : reason;
}

GapReason Blame::reason_for_unseen(ClusterTime from, ClusterTime through) const {
  const bool in_a_lapse = through >= state_.lapse.from && from < state_.lapse.through;
  return !in_a_lapse && through <= spoken_through_ ? GapReason::late : GapReason::missed;
}

void Blame::place_absences(const Progress& progress, const Hole* hole) {
  // Counted back from the hole's end if that reaches the time, and otherwise on from its start.
  const auto first_since = [&](ClusterTime time, const auto& count_back, const auto& count_on) -> Position {
    if (hole != nullptr) {
      const uint64_t back = count_back(end_of(*hole) - time, hole->rate);
      if (time >= end_of(*hole)) return {hole->resume.run, UINT64_MAX};
      const uint64_t seq = seq_at_end_of(*hole);
      if (back <= seq || hole->resume.run == progress.run) return {hole->resume.run, seq - std::min(back, seq)};
    }
    return {progress.run, progress.seq + count_on(time - progress.last_time, progress.rate)};
  };
  due_in_absence_.clear();
  for (Absence absence : absences_) {
    absence.from = std::max(absence.from, rules_.ages_unsure_through);
    if (absence.through <= std::max(progress.last_time, absence.from) ||
        (hole != nullptr && absence.from >= end_of(*hole)))
      continue;
    Position from = first_since(absence.from, most_frames_in, least_frames_in);
    const Position until = first_since(absence.through, least_frames_in, most_frames_in);
    // The runs between those two may have passed before the absence, if the stores were unheard then.
    if (from.run < until.run && state_.has_lapse_ahead() && state_.lapse.from + kPromisedMargin < absence.from) {
      due_in_absence_.push_back({from, {from.run, UINT64_MAX}});
      from = {until.run, 0};
    }
    due_in_absence_.push_back({from, until});
  }
}

// The frames [first, end) of a hole are late, as far as the stores have spoken of them.
void Blame::name_late_part(const Hole& hole, uint64_t first, uint64_t end, Group& group) const {
  const auto name_until = [&](uint64_t until, GapReason reason) {
    until = std::min(until, end);
    if (first < until) name_unseen(group, hole.resume.run, std::exchange(first, until), until - 1, reason);
  };
  const auto count_back = [&](ClusterTime time, uint64_t frames) {
    return time >= end_of(hole) ? end : seq_at_end_of(hole) - std::min(seq_at_end_of(hole), frames);
  };
  // The first frame since that time is no earlier than the one, and no later than the other.
  const auto earliest_since = [&](ClusterTime time) {
    return count_back(time, most_frames_between(std::min(time, end_of(hole)), end_of(hole), hole.rate));
  };
  const auto latest_since = [&](ClusterTime time) {
    return count_back(time, least_frames_between(std::min(time, end_of(hole)), end_of(hole), hole.rate));
  };
  // A guessed instant errs early, so the frames before it may not even be due. It says nothing of their own clock.
  uint64_t unspoken =
      earliest_since(hole.doubt > 0ns ? std::min(spoken_through_, group.instant) - hole.doubt : spoken_through_);
  if (hole.not_yet_due != UINT64_MAX) {  // the rest of its bundle may yet reach a store in time
    const ClusterTime heard = std::min(spoken_through_, state_.has_lapse_ahead() ? state_.lapse.from : group.instant);
    unspoken = std::min(unspoken, hole.not_yet_due + least_frames_between(hole.due, heard, hole.rate));
  }
  const auto name_late_until = [&](uint64_t until) {
    name_until(std::min(until, unspoken), GapReason::late);
    name_until(until, GapReason::missed);
  };
  if (state_.has_lapse_ahead()) {
    name_late_until(earliest_since(state_.lapse.from - hole.doubt));
    name_until(latest_since(state_.lapse.through), GapReason::missed);
  }
  name_late_until(end);
}

void Blame::name_rest_of_run(const Progress& progress, GapReason reason, Group& group, uint64_t last) const {
  if (progress.run == 0 || progress.ended) return;
  uint64_t first = progress.seq;
  // Wound back for an instant picture, it has no time to count frames from.
  if (progress.last_time == ClusterTime{} && state_.has_lapse_ahead() && reason == GapReason::late)
    return name_unseen(group, progress.run, first, last, GapReason::missed);
  const auto name_until = [&](ClusterTime time, GapReason part_reason) {
    // Only `missed` may take in a frame that is from after that time.
    const uint64_t frames = part_reason == GapReason::missed
                                ? most_frames_between(progress.last_time, time, progress.rate)
                                : least_frames_between(progress.last_time, time, progress.rate);
    const uint64_t end = std::min(progress.seq + frames, last);
    if (first < end) name_unseen(group, progress.run, std::exchange(first, end), end - 1, part_reason);
  };
  if (const Lapse lapse = state_.lapse; lapse.through > progress.last_time) {
    name_until(reason == GapReason::late ? std::min(lapse.from, spoken_through_) : lapse.from, reason);
    if (lapse.open()) {
      reason = GapReason::missed;
    } else {
      name_until(lapse.through, GapReason::missed);
    }
  }
  if (reason == GapReason::late && spoken_through_ < group.instant) {
    name_until(spoken_through_, reason);
    reason = GapReason::missed;
  }
  name_unseen(group, progress.run, first, last, reason);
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
    const auto within = [&](Position edge) { return std::clamp(edge, frames.start(), shed.start()).index; };
    for (const Stretch& stretch : due_in_absence_) {
      name_until(within(stretch.from), GapReason::missed);
      name_until(within(stretch.until), GapReason::slow_output);
    }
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
