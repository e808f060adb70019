#include "playout/barrier/live/camera_release.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "base/core/limits.h"
#include "playout/barrier/live/rough_frames.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

// Groups can be one and a half periods apart, so the last one before a missing frame may have to bear its mark.
constexpr Duration kEarliestMark = 25ms;
// After so many in a row, it is sound or an intra-only codec, and no frame needs another.
constexpr uint64_t kOnlyKeyframes = 8;

Duration longest_step(const Progress& progress) { return progress.rate.period() * 3 / 2; }

// A displaced source's backlog may have taken `last_time` beyond this part of its successor's run.
ClusterTime start_of(const Hole& hole, const Progress& progress) {
  if (tenure_of(hole.resume.run) != tenure_of(progress.run)) return {};
  if (hole.resume.run != progress.run || hole.reach > progress.last_time) return progress.last_time;
  return hole.reach -
         hole.rate.period() * static_cast<int64_t>(std::min<uint64_t>(hole.resume.index - progress.seq, UINT32_MAX));
}

}  // namespace

CameraRelease::CameraRelease(TrackState state, uint32_t number, const ReleaseRules& rules)
    : state_(std::move(state)), camera_{state_.camera, number}, rules_(rules) {}

void CameraRelease::subscribe(ClusterTime from) {
  if (owes_nothing()) runs_.forget_debts();
  open_window(from);
}

// Stores tell of the runs that it is owed only once, and are not asked again for this.
void CameraRelease::move_start(ClusterTime to) {
  unsubscribe();
  open_window(to);
}

void CameraRelease::open_window(ClusterTime from) {
  if (owes_nothing()) {
    state_.lapse = {};
    lead_in_from_ = {};
  }
  // The decoder of a camera that was dropped is gone, so its picture starts from a keyframe again.
  if (Progress& progress = state_.progress; rules_.instant_picture && owes_nothing() && !progress.ended) {
    state_.wound_back_from = std::max(state_.wound_back_from, {progress.run, progress.seq});
    progress = {.run = progress.run, .rate = progress.rate};
  }
  windows_.subscribe(from);
  outlook_.reset();
}

void CameraRelease::unsubscribe() {
  windows_.unsubscribe();
  outlook_.reset();
}

void CameraRelease::follow_from(Position next, ClusterTime from) {
  stop_following();
  state_.progress = {next.run, next.index, next.index, Progress::kIntact};
  state_.windows = {{from}};
}

void CameraRelease::pass_on(std::optional<Position> first_on_offer) {
  for (; !hand_.empty(); hand_.drop_first(1)) {
    const EntryHeader& header = hand_.front().entry.header;
    const bool may_be_filled =
        header.bundle_time > rules_.sealed || (first_on_offer && *first_on_offer < header.position());
    if (header.position() != state_.progress.next() && may_be_filled) break;
    state_.progress = {.run = header.run,
                       .bundle = header.index + 1,
                       .seq = header.index + 1,
                       .broken_from = Progress::kIntact,
                       .ended = header.kind == EntryKind::end,
                       .last_time = header.bundle_time,
                       .rate = header.rate};
  }
  blame_.forget_passed();
  runs_.forget_ahead_through(state_.progress.run);
}

void CameraRelease::stop_following() {
  hand_.drop_first(hand_.size());
  state_.windows.clear();
  blame_.forget_arrivals();
}

void CameraRelease::enter_era(ClusterTime present) {
  windows_.enter_era(present);
  blame_.enter_era(present);
  outlook_.reset();
}

void CameraRelease::accept(Entry entry, std::optional<LeftOut> left_out) {
  if (entry.header.key && !left_out) note_keyframe(entry.header);
  const Position position = entry.header.position();
  if (position < state_.progress.next()) return runs_.note_run(position.run);
  if (hand_.ends_before(position)) {
    blame_.follow_encoder(entry.header);
    keyframes_in_a_row_ = entry.header.key ? keyframes_in_a_row_ + 1 : 0;
  }
  const bool may_be_referred_to = keyframes_in_a_row_ < kOnlyKeyframes;
  const bool came_late = left_out == LeftOut::too_late || entry.header.instant <= rules_.sealed;
  const Hand::Added added =
      hand_.add({std::move(entry), !left_out, came_late, left_out == LeftOut::shed, may_be_referred_to});
  if (added == Hand::Added::within || (added == Hand::Added::at_the_end && outlook_ && !outlook_->release))
    outlook_.reset();
}

void CameraRelease::note_agent(AgentState agent, RunId newest_run) {
  agent_is_alive_ = agent == AgentState::alive;
  outlook_.reset();
  if (agent != AgentState::released) return;
  runs_.note_released(newest_run);
  free_after_ = newest_run;
}

// No group takes a lead-in until all of it is in hand.
size_t CameraRelease::read_ahead_before(Position position) const {
  const size_t before = hand_.count_before(position);
  const std::optional<ClusterTime> start = unannounced_start();
  return start ? before - std::min(before, hand_.count_by(*start)) : before;
}

bool CameraRelease::misses_next_frame() {
  return outlook().release.value_or(ClusterTime::max()) > state_.progress.last_time + longest_step(state_.progress);
}

const CameraRelease::Outlook& CameraRelease::outlook() {
  if (outlook_) return *outlook_;
  LogWalk walk = new_walk();
  std::optional<Hole> hole;
  for (;;) {
    if (const InHand* item = walk.next_entry(hole)) {
      const EntryHeader& header = item->entry.header;
      const Fate fate = judge(walk, *item).fate;
      if (fate == Fate::release) return outlook_.emplace(Outlook{header.instant});
      walk.step_over(header, reaches_decoder(fate));
    } else if (hole && may_pass(walk.progress(), *hole)) {
      walk.pass(*hole, runs_.any_between(walk.progress().run, hole->resume.run));
    } else {
      return outlook_.emplace();
    }
  }
}

bool CameraRelease::seal(Group& group, RunId newest_run, bool blind) {
  const ClusterTime instant = group.instant;
  invariant(instant >= rules_.sealed);
  if (has_standby_ && blame_.in_lapse()) runs_.note_unreleased_tenure();  // it may be taking over unheard
  if (const auto start = unannounced_start()) {
    if (instant < *start && state_.windows.size() == 1) return false;
    if (instant >= *start) {
      windows_.announce(instant);
      group.added.push_back(&camera_);
      outlook_.reset();
    }
  }
  for (const RunId run : std::exchange(state_.strays, {})) {
    account_.add_stray([&] {
      blame_.name_by_arrival(group, run, 0, Gap::kToEndOfRun,
                             run == Gap::kLaterRuns ? GapReason::missed : reason_for_run(run, state_.progress.run));
    });
  }
  if (const std::optional<Position> rest = runs_.take_owed_rest()) {
    const GapReason reason = reason_for_run(rest->run, state_.progress.run);
    account_.add_stray([&] { blame_.name_by_arrival(group, rest->run, rest->index, Gap::kToEndOfRun, reason); });
  }
  latest_missed_ = {};
  if (windows_.phase() == Windows::Phase::leaving) {
    account_through(instant - 1ns, group);
    // Inside a bundle, frames already released still need their references.
    if (!state_.progress.inside_bundle() || hand_.empty()) {
      windows_.drop(instant, group.era);
      // Its decoder goes, so it needs a keyframe however soon it is added again.
      state_.progress.broken_from = std::min(state_.progress.broken_from, state_.progress.bundle);
      group.dropped.push_back(&camera_);
      outlook_.reset();
    }
  }
  const size_t frames_before = group.frames.size();
  account_through(instant, group);
  retire_windows(group, newest_run, blind);

  if (!subscribed() || !state_.announced || group.frames.size() > frames_before) return false;
  const Progress& progress = state_.progress;
  const Duration period = progress.rate.period();
  // An agent asks for the name as a take opens, a round trip before it can name the run.
  const bool is_opening = agent_is_alive_ && free_after_.value_or(0) == newest_run && hand_.empty();
  const bool behind = progress.last_time + period - std::min(period / 2, kEarliestMark) <= instant &&
                      (is_opening || !knows_next_frame(newest_run));
  // A frame can miss its instant and still arrive before the next group. That group must then bear the mark.
  const bool unmarked = marked_late_at_ < latest_missed_;
  if (behind || unmarked) marked_late_at_ = instant;
  return behind || unmarked;
}

void CameraRelease::close(Group& group, RunId newest_run) {
  wind_up(group);
  name_the_rest(group, newest_run);
  forget_subscription(group);
}

// A store with holes in its log, or one that is being repaired, also offers frames from long before that keyframe.
void CameraRelease::note_keyframe(const EntryHeader& header) {
  if (!rules_.instant_picture || state_.announced || state_.windows.size() > 1) return;
  if (header.instant >= state_.windows.back().from || !rules_.vouch_for(header) ||
      windows_.may_be_subscribed_in(header.era))
    return;
  lead_in_from_ = std::max(lead_in_from_, {header.run, header.bundle_first()});
  outlook_.reset();
}

bool CameraRelease::may_pass(const Progress& progress, const Hole& hole) const {
  // Nothing waits for a live output's hole until a later entry comes, and by then the store has said whose fault it is.
  if (hole.followed) return true;
  // Frames before the window are not owed, but an instant picture needs those since its keyframe that may yet arrive.
  const bool leads_in = rules_.instant_picture && subscribed();
  return !leads_in && windows_.first_window_in(progress.last_time, hole.reach) == nullptr;
}

CameraRelease::Verdict CameraRelease::judge(const LogWalk& walk, const InHand& item) const {
  const EntryHeader& header = item.entry.header;
  if (header.kind == EntryKind::end) return {Fate::ignore};
  const ClusterTime latest = latest_time_of(header);
  const Window* window = windows_.first_window_in(header.instant - 1ns, latest + 1ns);
  if (window == nullptr) return judge_outside_windows(walk, item);
  if (is_guessed(header)) return {Fate::gap, GapReason::unsynced};
  // By this era's clock, the frames of an earlier one look late even when they are not.
  if (rules_.outlived_its_era(header.era, header.instant) && !walk.admits_era(header))
    return {Fate::gap, GapReason::unsynced};
  if (item.shed) return {Fate::gap, blame_.reason_for_shed(header, item.came_late)};
  if (!window->open() && !walk.admits_era(header)) return {Fate::gap, GapReason::unsynced};
  if (window->open() && is_late_reference(walk, item)) return {Fate::late_reference, blame_.reason_for_missing(header)};
  if (item.came_late || !window->open()) return {Fate::gap, blame_.reason_for_missing(header)};
  if (!walk.admits_era(header)) return {Fate::gap, GapReason::unsynced};
  if (header.instant <= rules_.sealed) return {Fate::gap, reason_for_passed(walk, item)};
  if (!item.has_payload || !walk.references_are_given(header)) {
    // A frame can come after it is due and still before the next group.
    if (rules_.sent_late(header)) return {Fate::gap, GapReason::late};
    // A reference that is shown later may yet come, and be given.
    return {Fate::gap, walk.has_lost_a_reference(header) ? GapReason::awaiting_keyframe : GapReason::missed};
  }
  // It would break the order. Beside a standby that needs no wrong clock, since the other source had that exposure too.
  if (header.instant <= walk.progress().last_time)
    return {Fate::gap, has_standby_ ? GapReason::missed : GapReason::unsynced};
  if (Position{header.run, header.seq} < state_.wound_back_from) return {Fate::decode_only};  // it was named early
  return {Fate::release};
}

bool CameraRelease::takes_late_references_from(ClusterTime instant) const {
  return instant > rules_.late_references_after && windows_.phase() == Windows::Phase::on_air;
}

bool CameraRelease::is_late_reference(const LogWalk& walk, const InHand& item) const {
  const EntryHeader& header = item.entry.header;
  if (header.instant > rules_.sealed || !takes_late_references_from(header.instant)) return false;
  // Only this era's instants tell a frame's age.
  const bool is_of_this_era = (rules_.era == 0 || header.era == rules_.era) && walk.admits_era(header);
  const bool is_new =
      header.instant > walk.progress().last_time && Position{header.run, header.seq} >= state_.wound_back_from;
  return item.has_payload && item.may_be_referred_to && is_of_this_era && is_new && walk.references_are_given(header);
}

// To pass the hole would give no picture now, and none before the next keyframe.
bool CameraRelease::awaits_late_reference(const LogWalk& walk, const Hole& hole, ClusterTime time) const {
  const Progress& progress = walk.progress();
  if (!takes_late_references_from(progress.last_time + progress.rate.period())) return false;
  if (hole.resume.run != progress.run || progress.broken_from != Progress::kIntact) return false;
  return std::ranges::none_of(hand_ | std::views::drop(walk.at()), [&](const InHand& item) {
    const EntryHeader& header = item.entry.header;
    return header.bundle_time <= time && (header.key || header.kind == EntryKind::end || header.run != progress.run);
  });
}

// It came in time, but may have waited behind a hole that was never filled.
GapReason CameraRelease::reason_for_passed(const LogWalk& walk, const InHand& item) const {
  const GapReason reason = blame_.reason_for_missing(item.entry.header);
  const bool may_have_waited = rules_.late_references_after != ClusterTime::max() && reason != GapReason::slow_output;
  return may_have_waited && walk.has_lost_a_reference(item.entry.header) ? GapReason::awaiting_keyframe : reason;
}

CameraRelease::Verdict CameraRelease::judge_outside_windows(const LogWalk& walk, const InHand& item) const {
  const EntryHeader& header = item.entry.header;
  if (windows_.may_be_subscribed_in(header.era) || windows_.is_below_its_start(header.era, header.instant))
    return {Fate::gap, GapReason::unsynced};
  const bool leads_in = rules_.instant_picture && subscribed() && header.instant < state_.windows.back().from &&
                        header.position() >= lead_in_from_;
  const bool decodes = leads_in && item.has_payload && walk.references_are_given(header);
  if (decodes) return {Fate::decode_only};
  // A displaced source has taken us past it, and may have settled a window that it is in.
  if (windows_.may_have_retired_any() && rules_.vouch_for(header) &&
      header.instant < std::max(walk.progress().last_time, state_.outwaited_through))
    return {Fate::gap, GapReason::missed};
  return {Fate::ignore};
}

// What could not be judged before its group was known.
CameraRelease::Verdict CameraRelease::verdict_in(const Group& group, const InHand& item, Verdict verdict) const {
  const EntryHeader& header = item.entry.header;
  if (verdict.fate == Fate::release && header.instant != group.instant)
    verdict = {Fate::gap, blame_.reason_for_missing(header)};
  // Frames stored by 0.1.0 do not carry their era in their instants, and a group never mixes eras.
  if (verdict.fate == Fate::release && !group.frames.empty() && header.era != group.era) {
    verdict = {Fate::gap, GapReason::unsynced};
  }
  if (verdict.fate == Fate::decode_only && !is_useful_lead_in(header)) verdict = {Fate::ignore};
  return verdict;
}

// A decoder is made when its camera is added, and a live one has no use for a run that was over by then.
bool CameraRelease::is_useful_lead_in(const EntryHeader& header) const {
  if (!state_.announced) return false;
  const ClusterTime start = state_.windows.back().from;
  const size_t run_end = hand_.count_before({header.run + 1, 0});
  const EntryHeader& last = hand_[run_end - 1].entry.header;
  if (last.instant >= start) return true;
  if (last.kind == EntryKind::end || run_end < hand_.size()) return false;
  return agent_is_alive_ || last.instant + kMaxLiveAge > start;
}

void CameraRelease::account_through(ClusterTime time, Group& group) {
  LogWalk walk = new_walk();
  std::optional<Hole> hole;
  for (;;) {
    const InHand* item = walk.next_entry(hole);
    if (has_closed_window() && walk.at() < hand_.size())
      windows_.stretch_window_over((item != nullptr ? *item : hand_[walk.at()]).entry.header, group.due);
    if (item != nullptr) {
      if (item->entry.header.instant > time) break;
      note_last_entry(item->entry.header);
      carry_out(walk, *item, verdict_in(group, *item, judge(walk, *item)), group);
    } else if (hole && hole->due <= time && may_pass(walk.progress(), *hole) &&
               !awaits_late_reference(walk, *hole, time)) {
      name_hole(walk.progress(), *hole, group);
      note_any_new_agent(walk.progress(), *hole, group);
      walk.pass(*hole, runs_.any_between(walk.progress().run, hole->resume.run));
    } else {
      break;
    }
    outlook_.reset();
    if (walk.progress().run != state_.progress.run) runs_.remember_run(walk.progress().run);
  }
  if (walk.progress().run != state_.progress.run) runs_.forget_ahead_through(walk.progress().run);
  invariant(walk.progress().next() >= state_.progress.next());
  state_.progress = walk.progress();
  hand_.drop_first(walk.at());
  blame_.forget_passed();
}

void CameraRelease::note_last_entry(const EntryHeader& header) {
  last_era_ = header.era;
  last_entry_ = {header.run, header.instant, header.seq + 1};
  last_was_unsynced_ = header.kind != EntryKind::end && !rules_.vouch_for(header);
}

void CameraRelease::carry_out(LogWalk& walk, const InHand& item, Verdict verdict, Group& group) {
  const EntryHeader& header = item.entry.header;
  const size_t bundle_at = walk.at();
  if (verdict.fate == Fate::gap && !rules_.decode_order && header.index < walk.references_end())
    walk.offer_pending_references(camera_, group);
  walk.step_over(header, reaches_decoder(verdict.fate));
  if (verdict.fate == Fate::ignore) return;
  if (verdict.fate == Fate::gap) {
    if (Position{header.run, header.seq} < state_.wound_back_from) return;
    name_with_frame(item, verdict.reason, group);
    if (verdict.reason == GapReason::late) latest_missed_ = header.instant;
    return;
  }
  if (verdict.fate == Fate::late_reference) {
    account_.give_late(group, item.entry, verdict.reason);
    if (verdict.reason == GapReason::late) latest_missed_ = header.instant;
  } else if (verdict.fate == Fate::release && header.kind == EntryKind::unsynced) {
    account_.give_beside_group(group, header);
    if (rules_.keep_doubtful) group.unaligned.push_back({&camera_, header, item.entry.payload});
    // Later members of its GOP need it.
    if (!rules_.decode_order && header.index >= walk.progress().decoded)
      group.to_decode.push_back({&camera_, header, item.entry.payload});
  } else if (verdict.fate == Fate::release) {
    invariant(header.kind == EntryKind::aligned && item.has_payload && header.instant > rules_.sealed);
    account_.release(group, item.entry);
  }
  if (rules_.decode_order) walk.feed_decoder(header, bundle_at, camera_, group);
}

void CameraRelease::name_with_frame(const InHand& item, GapReason reason, Group& group) {
  const EntryHeader& header = item.entry.header;
  account_.add_gap(group, header.run, header.seq, header.seq, reason);
  const bool is_bounded = header.basis != Basis::none || has_a_true_bound(header);
  const bool is_doubtful = is_bounded && !header.is_placed() && header.instant > rules_.sealed;
  if (item.has_payload && rules_.keep_doubtful && is_doubtful)
    group.unaligned.push_back({&camera_, header, item.entry.payload});
}

// A displaced source's backlog settles the windows that it reaches. Its successor's frames of that time are still owed
// a gap, and they are those before this seq.
uint64_t CameraRelease::end_of_overlap(const Progress& progress, const Hole& hole) const {
  const bool may_overlap = has_standby_ || tenure_of(hole.resume.run) != tenure_of(progress.run) ||
                           state_.outwaited_through > progress.last_time;
  if (!may_overlap || !windows_.may_have_retired_any() || owes_nothing() || !hole.vouched_for ||
      last_era_.value_or(hole.era) != hole.era)
    return 0;
  // So are frames that an encoder held for longer than their window waited.
  const uint64_t later = state_.outwaited_through > progress.last_time
                             ? blame_.least_frames_between(state_.outwaited_through, hole.reach, hole.rate)
                             : most_frames_in(hole.reach - progress.last_time, hole.rate);
  return hole.resume.index - std::min(hole.resume.index, later);
}

// We have not seen these frames' instants, so the camera's rate tells which of them the subscription covers.
uint64_t CameraRelease::first_owed(const Progress& progress, const Hole& hole, const Window& window) {
  uint64_t first = hole.resume.run == progress.run ? progress.seq : 0;
  const uint64_t end = hole.resume.index;
  // Instants that are not vouched for may put a frame between two subscriptions when it was inside one.
  const bool follows_on = last_era_ && !hole.vouched_for;
  const bool is_of_another_era =
      windows_.may_be_subscribed_in(hole.era) || windows_.is_below_its_start(hole.era, hole.due);
  if (progress.last_time >= window.from || is_of_another_era || follows_on) return first;
  first = std::max(first, end - std::min(end, most_frames_in(hole.reach - window.from, hole.rate)));
  blame_.excuse_start({hole.resume.run, first, end});
  return first;
}

void CameraRelease::name_hole(const Progress& progress, const Hole& hole, Group& group) {
  const Window* window = windows_.first_window_in(start_of(hole, progress), hole.reach);
  const bool is_below = windows_.is_below_its_start(hole.era, hole.due);
  const bool same_run = hole.resume.run == progress.run;
  const uint64_t start = same_run ? progress.seq : 0;
  const uint64_t overlap_end = is_below ? start : std::max(start, end_of_overlap(progress, hole));
  if (window == nullptr && (is_below || overlap_end > start)) window = &state_.windows.front();
  if (window == nullptr) return name_hole_of_earlier_era(progress, hole, group);
  blame_.place_absences(progress, &hole);

  if (!same_run) {
    name_rest_of_run(progress, hole, group);
    name_runs_before(hole.resume.run, progress.run, blame_.reason_for_unseen(progress.last_time, hole.reach), group);
  }

  if (overlap_end > start) blame_.name_unseen(group, hole.resume.run, start, overlap_end - 1, GapReason::missed);
  const uint64_t first = std::max(first_owed(progress, hole, *window), overlap_end);
  uint64_t end = hole.resume.index;
  if (const ClusterTime to = state_.windows.back().to; same_run && to < hole.reach) {
    // After passing a hole to reach this bundle, `last_time` is its first frame's own.
    const uint64_t at_last_time = hole.first_in_hand == progress.seq ? 1 : 0;
    end = std::min(end, progress.seq + at_last_time + most_frames_in(to - progress.last_time, hole.rate));
  }
  if (first >= end) return;
  if (is_below) return blame_.name_unseen(group, hole.resume.run, first, end - 1, GapReason::unsynced);
  // Guessed instants err early, so a frame between two of them is given up before it is due.
  const bool guessed = hole.of_orphans || (last_was_unsynced_ && !hole.vouched_for && !hole.ends_run);
  if (guessed) return blame_.name_unseen(group, hole.resume.run, first, end - 1, GapReason::unsynced);
  if (rules_.outlived_its_era(hole.era, hole.due)) return name_hole_past_its_era(hole, first, end, group);
  blame_.name_late_part(hole, first, end, group);
  const bool ends_late = !group.gaps.empty() && group.gaps.back().reason != GapReason::slow_output &&
                         !blame_.came_in_time(Position{hole.resume.run, end - 1});
  if (ends_late) latest_missed_ = hole.due - hole.rate.period();
}

// Nothing is wrong with the times of its frames from before that era ended.
void CameraRelease::name_hole_past_its_era(const Hole& hole, uint64_t first, uint64_t end, Group& group) const {
  const auto precedes_its_end = [&](uint64_t seq) {
    const auto back = static_cast<int64_t>(std::min<uint64_t>(hole.resume.index - seq, UINT32_MAX));
    return !rules_.outlived_its_era(hole.era, hole.due - hole.rate.period() * back);
  };
  uint64_t past = first;
  for (uint64_t step = std::bit_floor(end - first); step > 0; step /= 2) {
    if (past + step <= end && precedes_its_end(past + step - 1)) past += step;
  }
  if (first < past) blame_.name_unseen(group, hole.resume.run, first, past - 1, GapReason::missed);
  if (past < end) blame_.name_unseen(group, hole.resume.run, past, end - 1, GapReason::unsynced);
}

void CameraRelease::name_rest_of_run(const Progress& progress, const Hole& hole, Group& group) {
  if (const std::optional<uint64_t> first = hole.superseded_from) {
    if (progress.seq < *first) blame_.name_unseen(group, progress.run, progress.seq, *first - 1, GapReason::missed);
    account_.add_gap(group, progress.run, *first, Gap::kToEndOfRun, GapReason::superseded);
  } else if (may_still_be_sending(progress.run, hole.resume.run) && progress.run != 0 && !progress.ended) {
    // What it captures after its successor's start may reach a store in time. A start that is guessed may be long past.
    const ClusterTime until = hole.vouched_for ? hole.due : std::max(hole.due, group.instant);
    // The backlog of the source before it may have taken `last_time` beyond this run's own frames.
    const LastEntry last =
        last_entry_.run == progress.run ? last_entry_ : LastEntry{0, progress.last_time, progress.seq};
    const uint64_t overlap =
        std::max(progress.seq, last.next_seq + blame_.most_frames_between(last.instant, until, progress.rate));
    if (overlap > progress.seq) blame_.name_rest_of_run(progress, GapReason::late, group, overlap - 1);
    account_.add_gap(group, progress.run, overlap, Gap::kToEndOfRun,
                     hole.vouched_for ? GapReason::superseded : GapReason::missed);
  } else {
    blame_.name_rest_of_run(progress, GapReason::late, group);
  }
}

// The hole is before the subscription, but a displaced source's run can reach beyond it.
void CameraRelease::pass_unnamed(const Progress& progress, const Hole& hole) {
  if (tenure_of(progress.run) == tenure_of(hole.resume.run)) return;
  displaced_before_ = first_run_of(tenure_of(hole.resume.run));
  if (!progress.ended) runs_.note_unnamed_rest(std::max(Position{progress.run, progress.seq}, state_.wound_back_from));
  runs_.keep_debts_before(hole.resume.run);
}

// An earlier era's instants do not tell which frames the subscription covers, only that it has lasted so long.
void CameraRelease::name_hole_of_earlier_era(const Progress& progress, const Hole& hole, Group& group) {
  const bool follows_such_a_frame = last_era_ && windows_.may_be_subscribed_in(*last_era_);
  // The era can change inside the next bundle, whose first entry is shown last.
  const bool precedes_one = std::ranges::any_of(hand_, [&](const InHand& item) {
    return item.entry.header.bundle_time == hole.due && windows_.may_be_subscribed_in(item.entry.header.era);
  });
  if (!follows_such_a_frame && !precedes_one && !windows_.may_be_subscribed_in(hole.era))
    return pass_unnamed(progress, hole);
  const Duration subscribed_for = group.due - state_.windows.front().from;
  // A run that was over when we first asked is the last show's.
  if (hole.ends_run && !follows_such_a_frame && subscribed_for < kMaxLiveAge) return;
  const bool same_run = hole.resume.run == progress.run;
  if (!same_run && follows_such_a_frame) blame_.name_rest_of_run(progress, GapReason::unsynced, group);
  if (!same_run) name_runs_before(hole.resume.run, last_era_ ? progress.run : 0, GapReason::unsynced, group);
  const uint64_t end = hole.resume.index;
  const uint64_t first =
      std::max(same_run ? progress.seq : 0, end - std::min(end, most_frames_in(subscribed_for, hole.rate)));
  if (first >= end) return;
  blame_.name_unseen(group, hole.resume.run, first, end - 1, GapReason::unsynced);
  if (!last_era_) last_era_ = hole.era;  // so the next hole names the rest of this run, and not all of it again
}

void CameraRelease::name_runs_before(RunId end, RunId after, GapReason reason, Group& group) {
  const std::vector<RunId> passed = runs_.pass_between(after, end);
  for (const RunId run : passed) {
    const bool may_go_on = run == passed.back() && reason == GapReason::late;
    blame_.name_unseen(group, run, 0, Gap::kToEndOfRun, may_go_on ? reason_for_run(run, end) : reason);
  }
}

// A spare gets the name only from an agent that has long been silent, but a standby takes it at once.
bool CameraRelease::may_still_be_sending(RunId run, RunId successor) const {
  return has_standby_ && tenure_of(run) < tenure_of(successor) && !runs_.was_released(run);
}

// Nothing tells which frames of an unseen run overlap its successor's, unless that was on air first.
GapReason CameraRelease::reason_for_run(RunId unseen, RunId reached) const {
  if (!may_still_be_sending(unseen, reached)) return GapReason::late;
  return unseen < displaced_before_ ? GapReason::superseded : GapReason::missed;
}

// The agent before may have had runs that we never heard of.
void CameraRelease::note_any_new_agent(const Progress& progress, const Hole& hole, Group& group) {
  if (tenure_of(hole.resume.run) == tenure_of(progress.run)) return;
  // Stores do not tell of runs that seem to have ended before the subscription.
  if (windows_.is_below_its_start(hole.era, hole.due))
    account_.add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::missed);
  if (last_era_ && !runs_.was_released(progress.run)) runs_.note_unreleased_tenure();
}

bool CameraRelease::next_frame_is_beyond(ClusterTime time) const {
  std::optional<Hole> hole;
  const InHand* next = new_walk().next_entry(hole);
  return next != nullptr && rules_.vouch_for(next->entry.header) && next->entry.header.instant >= time &&
         next->entry.header.run == state_.progress.run && next->entry.header.era == windows_.dropped_in_era();
}

bool CameraRelease::knows_next_frame(RunId newest_run) const {
  const Progress& progress = state_.progress;
  if (rules_.era != 0 && !hand_.empty()) {
    // A frame from beyond a jump that a live output has not made may have been captured before its present.
    const EntryHeader& next = hand_.front().entry.header;
    if (next.era > rules_.era && next.era != rules_.coming_era) return false;
    if (next.instant > rules_.sealed + 2 * kMaxLiveAge) return false;
  }
  const bool between_runs = progress.run == 0 || progress.ended;
  std::optional<Hole> hole;
  if (new_walk().next_entry(hole) != nullptr) return true;
  if (hole) return between_runs && hole->resume.index == 0;
  return between_runs && newest_run <= progress.run && !(own_machine_is_unheard_ && unheard_from_ <= rules_.sealed);
}

// A run can begin on a machine that is cut off, or inside a slow encoder, which need not have opened its camera yet.
bool CameraRelease::may_have_unheard_runs() const {
  return hand_.reach() + state_.progress.rate.period() < rules_.sealed;
}

// A window that cannot be accounted for stays until the output closes. A gap to the end of the run would settle it, but
// would also name frames that a later subscription releases.
void CameraRelease::retire_windows(Group& group, RunId newest_run, bool blind) {
  if (!has_closed_window()) return;
  // An era that the nodes forgot may have run ahead of this one, so its times do not show that a window is over.
  const std::optional<uint32_t> era = hand_.empty() ? last_era_ : hand_.front().entry.header.era;
  const bool has_passed_its_end = state_.progress.last_time >= state_.windows.front().to - 1ns;
  if (has_passed_its_end && era && windows_.may_be_subscribed_in(*era) && !(hand_.empty() && state_.progress.ended))
    return;
  const ClusterTime instant = group.instant;
  // Stores that know nothing of the camera may have lost their disks, and its agent may yet call them.
  const Duration wait = newest_run == 0 ? kDefaultHistory : kEncoderAllowance;
  while (has_closed_window()) {
    const ClusterTime to = state_.windows.front().to;
    const bool is_passed = state_.progress.last_time >= to - 1ns;
    // A displaced source's frames do not speak for its successor's.
    if (is_passed && has_standby_ && tenure_of(newest_run) > tenure_of(state_.progress.run)) return;
    // Only a camera that owes nothing can wind back for its next instant picture.
    const bool accounted_for = is_passed || (rules_.instant_picture && !subscribed() && next_frame_is_beyond(to)) ||
                               (instant > std::max(to, windows_.entered_era_at()) + wait && !blind &&
                                knows_next_frame(newest_run) && (unheard_from_ >= to || !hand_.empty()));
    if (!accounted_for) return;
    if (!is_passed && hand_.empty()) state_.outwaited_through = to;
    windows_.retire_first();
  }
  if (owes_nothing()) {
    name_unheard_runs(group);
    hand_.drop_first(hand_.size());
    blame_.forget_arrivals();
    runs_.forget_ahead_through(UINT64_MAX);
    last_era_.reset();
  }
}

void CameraRelease::wind_up(Group& group) {
  unsubscribe();
  account_through(group.instant - 1ns, group);
  if (subscribed()) group.dropped.push_back(&camera_);
  if (LogWalk walk = new_walk(); !rules_.decode_order) walk.offer_pending_references(camera_, group);
}

void CameraRelease::name_the_rest(Group& group, RunId newest_run) {
  Progress& progress = state_.progress;
  const bool may_owe = !owes_nothing() && (progress.last_time < rules_.sealed || progress.inside_bundle());
  // Frames went on falling due while it stood still or was cut off.
  const bool lapsed = !owes_nothing() && blame_.in_lapse();
  const bool stretched = windows_.is_stretched();
  if (lapsed || stretched || (may_owe && !knows_next_frame(newest_run))) {
    const ClusterTime from = std::max(progress.last_time, state_.windows.front().from);
    blame_.place_absences(progress, nullptr);
    blame_.name_rest_of_run(progress, GapReason::late, group);
    name_later_runs(newest_run, blame_.reason_for_unseen(from, group.instant), group);
  }
  if (lapsed || (may_owe && may_have_unheard_runs())) {
    account_.add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, lapsed ? GapReason::missed : GapReason::late);
  } else if (may_owe && state_.has_lapse_ahead() && hand_.empty()) {
    // The stores that could not speak for that time may have lost whole runs of it.
    account_.add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::missed);
  }
}

void CameraRelease::name_later_runs(RunId newest_run, GapReason reason, Group& group) {
  if (newest_run > state_.progress.run) runs_.note_run(newest_run);
  if (const std::optional<RunId> last = runs_.last_ahead())
    name_runs_before(*last + 1, state_.progress.run, reason, group);
}

// We are about to stop listening, so a run that turns up afterwards would get no gap of its own.
void CameraRelease::name_unheard_runs(Group& group) {
  const bool new_agent_ahead = last_era_ && !hand_.empty() && !runs_.was_released(state_.progress.run) &&
                               tenure_of(hand_.front().entry.header.run) != tenure_of(state_.progress.run);
  const bool may_turn_up = runs_.take_doubt() || new_agent_ahead;
  if (may_turn_up) account_.add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::missed);
}

void CameraRelease::forget_subscription(Group& group) {
  if (!owes_nothing()) name_unheard_runs(group);
  windows_.clear();
  runs_.forget_ahead_through(UINT64_MAX);
  outlook_.reset();
}

}  // namespace framealign
