#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "playout/barrier/live/camera_release.h"
#include "playout/output/timing.h"

// Turns a track's decisions into a group's frames, gaps and marks, so that each frame is named exactly once.
namespace framealign {
namespace {

constexpr int kRateTolerance = 1000;  // a camera may run fast against cluster time, by less than one part in this
// Groups can be one and a half periods apart, so the last one before a missing frame may have to bear its mark.
constexpr Duration kEarliestMark = 25ms;
constexpr uint64_t kMostOverestimated = 8;  // frames, at the start of a subscription
constexpr size_t kMaxRuns = 1024;           // remembered, or known to lie ahead
// A run can turn up after its successors, from a store that answers later or in a displaced agent's backlog.
constexpr uint32_t kSecondsToTurnUp = kDefaultHistory / 1s;

// At least as many as a camera at this rate captures in `span`.
uint64_t most_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span + span / kRateTolerance + 2 * kHalfWindow, Duration{}) / rate.period());
}

uint64_t least_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span - span / kRateTolerance - 2 * kHalfWindow, Duration{}) / rate.period());
}

bool was_given(const EntryHeader& frame, const Progress& progress) {
  return frame.seq < progress.seq && frame.index < progress.broken_from;
}

}  // namespace

bool CameraRelease::seal(Group& group, RunId newest_run, bool blind) {
  const ClusterTime instant = group.instant;
  invariant(instant >= rules_.sealed);
  take_blame_if_hindered(instant);
  if (const auto start = unannounced_start()) {
    if (instant < *start && state_.windows.size() == 1) return false;
    if (instant >= *start) {
      state_.windows.back().from = instant;
      if (state_.windows.size() == 1) began_by_era_ = std::max(rules_.present_era, rules_.coming_era);
      state_.announced = true;
      group.added.push_back(&camera_);
      outlook_.reset();
    }
  }
  for (const RunId run : std::exchange(state_.strays, {}))
    name_by_arrival(group, run, 0, Gap::kToEndOfRun, run == Gap::kLaterRuns ? GapReason::missed : GapReason::late);
  latest_missed_ = {};
  if (state_.drop_wanted) {
    account_through(instant - 1ns, group);
    // Inside a bundle, frames already released still need their references.
    if (!state_.progress.inside_bundle() || hand_.empty()) {
      state_.windows.back().to = rules_.order.true_place_of(instant);
      state_.drop_wanted = false;
      // Its decoder goes, so it needs a keyframe however soon it is added again.
      state_.progress.broken_from = std::min(state_.progress.broken_from, state_.progress.bundle);
      dropped_in_era_ = group.era;
      stretched_from_.reset();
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
  const bool behind =
      progress.last_time + period - std::min(period / 2, kEarliestMark) <= instant && !knows_next_frame(newest_run);
  // A frame can miss its instant and still arrive before the next group. That group must then bear the mark.
  const bool unmarked = marked_late_at_ < latest_missed_;
  if (behind || unmarked) marked_late_at_ = instant;
  return behind || unmarked;
}

void CameraRelease::close(Group& group, RunId newest_run) {
  take_blame_if_hindered(group.instant);
  wind_up(group);
  name_the_rest(group, newest_run);
  forget_subscription(group);
}

void CameraRelease::wind_up(Group& group) {
  unsubscribe();
  account_through(group.instant - 1ns, group);
  if (subscribed()) group.dropped.push_back(&camera_);
  if (Walk walk{state_.progress}; !rules_.decode_order) offer_pending_references(walk, group);
}

// The frames of the current bundle that have left need those before this index.
uint64_t CameraRelease::references_end(const Walk& walk) const {
  uint64_t end = 0;
  for (const InHand& item : hand_ | std::views::drop(walk.at)) {
    const EntryHeader& header = item.entry.header;
    if (Position{header.run, header.bundle_first()} != walk.progress.next()) break;
    if (was_given(header, walk.progress)) end = header.index;
  }
  return end;
}

// B-frames leave before their references, which a close or a gap would then keep from them.
void CameraRelease::offer_pending_references(Walk& walk, Group& group) const {
  const uint64_t end = references_end(walk);
  for (const InHand& item : hand_ | std::views::drop(walk.at)) {
    const EntryHeader& header = item.entry.header;
    if (header.run != walk.progress.run || header.index >= end) break;
    if (header.index >= walk.progress.decoded && item.has_payload && !was_given(header, walk.progress))
      group.to_decode.push_back({&camera_, header, item.entry.payload});
  }
  walk.progress.decoded = std::max(walk.progress.decoded, end);
}

// A decoder is made when its camera is added, and a live one has no use for a run that was over by then.
bool CameraRelease::is_useful_lead_in(const EntryHeader& header) const {
  if (!state_.announced) return false;
  const ClusterTime start = state_.windows.back().from;
  const size_t run_end = in_hand_before({header.run + 1, 0});
  const EntryHeader& last = hand_[run_end - 1].entry.header;
  if (last.instant >= start) return true;
  if (last.kind == EntryKind::end || run_end < hand_.size()) return false;
  return agent_is_alive_ || last.instant + kMaxLiveAge > start;
}

bool CameraRelease::next_frame_is_beyond(ClusterTime time) const {
  std::optional<Hole> hole;
  const InHand* next = next_entry({state_.progress}, hole);
  return next != nullptr && rules_.vouch_for(next->entry.header) && next->entry.header.instant >= time &&
         next->entry.header.run == state_.progress.run && next->entry.header.era == dropped_in_era_;
}

ClusterTime CameraRelease::reach_of_hand() const {
  ClusterTime reach = state_.progress.last_time;
  for (const InHand& item : hand_ | std::views::reverse | std::views::take(kMaxBundleFrames))
    reach = std::max(reach, item.entry.header.instant);
  return reach;
}

std::vector<EntryHeader> CameraRelease::frames_in_hand() const {
  std::vector<EntryHeader> frames;
  for (const InHand& item : hand_) {
    if (item.entry.header.kind != EntryKind::end) frames.push_back(item.entry.header);
  }
  return frames;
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
  if (next_entry({progress}, hole) != nullptr) return true;
  if (hole) return between_runs && hole->resume.index == 0;
  return between_runs && newest_run <= progress.run && !(own_machine_is_unheard_ && unheard_from_ <= rules_.sealed);
}

// A run can begin on a machine that is cut off, or inside an encoder that is too slow for a live output.
bool CameraRelease::may_have_unheard_runs() const {
  const bool is_behind = reach_of_hand() + state_.progress.rate.period() < rules_.sealed;
  return is_behind && (unheard_from_ <= rules_.sealed || agent_is_alive_);
}

// A window that cannot be accounted for stays until the output closes. A gap to the end of the run would settle it, but
// would also name frames that a later subscription releases.
void CameraRelease::retire_windows(Group& group, RunId newest_run, bool blind) {
  if (!has_closed_window()) return;
  const ClusterTime instant = group.instant;
  // Stores that know nothing of the camera may have lost their disks, and its agent may yet call them.
  const Duration wait = newest_run == 0 ? kDefaultHistory : kEncoderAllowance;
  while (has_closed_window()) {
    const ClusterTime to = state_.windows.front().to;
    // Only a camera that owes nothing can wind back for its next instant picture.
    const bool accounted_for = state_.progress.last_time >= to - 1ns ||
                               (rules_.instant_picture && !subscribed() && next_frame_is_beyond(to)) ||
                               (instant > std::max(to, entered_era_at_) + wait && !blind &&
                                knows_next_frame(newest_run) && (unheard_from_ >= to || !hand_.empty()));
    if (!accounted_for) return;
    state_.windows.erase(state_.windows.begin());
  }
  if (owes_nothing()) {
    name_unheard_runs(group);
    hand_.clear();
    held_ahead_.clear();
    in_time_.clear();
    runs_ahead_.clear();
    last_era_.reset();
  }
}

void CameraRelease::name_the_rest(Group& group, RunId newest_run) {
  Progress& progress = state_.progress;
  const bool may_owe = !owes_nothing() && (progress.last_time < rules_.sealed || progress.inside_bundle());
  // Frames went on falling due while it stood still or was cut off.
  const bool lapsed = !owes_nothing() && in_lapse();
  const bool stretched = stretched_from_ && has_closed_window();
  if (lapsed || stretched || (may_owe && !knows_next_frame(newest_run))) {
    const ClusterTime from = std::max(progress.last_time, state_.windows.front().from);
    GapReason reason = reason_for_unseen(GapReason::late, from, group.instant);
    if (lapsed && reason == GapReason::slow_output) reason = reason_for_later_runs();
    name_rest_of_run(progress, GapReason::late, group);
    name_later_runs(newest_run, reason, group);
  }
  if (lapsed || (may_owe && may_have_unheard_runs())) {
    add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, lapsed ? reason_for_later_runs() : GapReason::late);
  } else if (may_owe && state_.has_lapse_ahead() && hand_.empty()) {
    // The stores that could not speak for that time may have lost whole runs of it.
    add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::missed);
  }
}

void CameraRelease::name_later_runs(RunId newest_run, GapReason reason, Group& group) {
  if (newest_run > state_.progress.run) note_run(newest_run);
  if (!runs_ahead_.empty()) name_runs_before(runs_ahead_.back() + 1, state_.progress.run, reason, group);
}

void CameraRelease::forget_subscription(Group& group) {
  if (!owes_nothing()) name_unheard_runs(group);
  state_.windows.clear();
  runs_ahead_.clear();
  state_.drop_wanted = false;
  outlook_.reset();
}

void CameraRelease::account_through(ClusterTime time, Group& group) {
  Walk walk{state_.progress};
  std::optional<Hole> hole;
  for (;;) {
    const InHand* item = next_entry(walk, hole);
    if (has_closed_window() && walk.at < hand_.size())
      stretch_window_over((item != nullptr ? *item : hand_[walk.at]).entry.header, group.due);
    if (item != nullptr) {
      if (item->entry.header.instant > time) break;
      note_last_entry(item->entry.header);
      carry_out(walk, *item, verdict_in(group, *item, judge(walk, *item)), group);
    } else if (hole && hole->due <= time && may_pass(walk.progress, *hole)) {
      name_hole(walk.progress, *hole, group);
      note_any_new_agent(walk.progress, *hole, group);
      pass(walk, *hole);
    } else {
      break;
    }
    outlook_.reset();
    if (walk.progress.run != state_.progress.run) remember_run(walk.progress.run);
  }
  if (walk.progress.run != state_.progress.run) {
    std::erase_if(runs_ahead_, [&](RunId run) { return run <= walk.progress.run; });
    held_ahead_.remove_before({walk.progress.run + 1, 0});
  }
  invariant(walk.progress.next() >= state_.progress.next() && walk.at <= hand_.size());
  state_.progress = walk.progress;
  for (; walk.at > 0; --walk.at) hand_.pop_front();
  if (!dropped_.empty()) dropped_.remove_before(state_.progress.next());
  in_time_.remove_before(state_.progress.next());
}

void CameraRelease::note_last_entry(const EntryHeader& header) {
  last_era_ = header.era;
  last_was_unsynced_ = header.kind != EntryKind::end && !rules_.vouch_for(header);
}

// What could not be judged before its group was known.
CameraRelease::Verdict CameraRelease::verdict_in(const Group& group, const InHand& item, Verdict verdict) const {
  const EntryHeader& header = item.entry.header;
  if (verdict.fate == Fate::release && header.instant != group.instant)
    verdict = {Fate::gap, reason_for_missing(header)};
  // Frames stored by 0.1.0 do not carry their era in their instants, and a group never mixes eras.
  if (verdict.fate == Fate::release && !group.frames.empty() && header.era != group.era) {
    verdict = {Fate::gap, GapReason::unsynced};
  }
  if (verdict.fate == Fate::decode_only && !is_useful_lead_in(header)) verdict = {Fate::ignore};
  return verdict;
}

void CameraRelease::carry_out(Walk& walk, const InHand& item, Verdict verdict, Group& group) {
  const EntryHeader& header = item.entry.header;
  const size_t bundle_at = walk.at;
  if (verdict.fate == Fate::gap && !rules_.decode_order && header.index < references_end(walk))
    offer_pending_references(walk, group);
  step_over(walk, header, verdict.fate);
  if (verdict.fate == Fate::ignore) return;
  if (verdict.fate == Fate::gap) {
    if (Position{header.run, header.seq} < state_.wound_back_from) return;
    name_with_frame(item, verdict.reason, group);
    if (verdict.reason == GapReason::late) latest_missed_ = header.instant;
    return;
  }
  if (verdict.fate == Fate::release && header.basis == Basis::assumed) {
    give_beside_group(item, group);
  } else if (verdict.fate == Fate::release) {
    invariant(header.kind == EntryKind::aligned && item.has_payload && header.instant > rules_.sealed);
    invariant(group.frames.empty() || group.frames.back().camera != &camera_);
    group.era = header.era;
    group.frames.push_back({&camera_, header, item.entry.payload});
  }
  if (!rules_.decode_order) return;
  uint64_t& decoded = walk.progress.decoded;
  for (decoded = std::max(decoded, header.key ? header.index : header.bundle_first()); decoded <= header.index;
       ++decoded) {
    const Entry& entry = hand_[bundle_at + (decoded - header.bundle_first())].entry;
    group.to_decode.push_back({&camera_, entry.header, entry.payload});
  }
}

// We have not seen these frames' instants, so the camera's rate tells which of them the subscription covers.
uint64_t CameraRelease::first_owed(const Progress& progress, const Hole& hole, const Window& window) {
  uint64_t first = hole.resume.run == progress.run ? progress.seq : 0;
  const uint64_t end = hole.resume.index;
  // Instants that are not vouched for may put a frame between two subscriptions when it was inside one.
  const bool follows_on = last_era_ && !hole.vouched_for;
  const bool is_of_another_era = may_be_subscribed_in(hole.era) || is_below_its_start(hole.era, hole.due);
  if (progress.last_time >= window.from || is_of_another_era || follows_on) return first;
  first = std::max(first, end - std::min(end, most_frames_in(hole.reach - window.from, hole.rate)));
  // That errs early, and no store speaks of frames from before a subscription.
  const auto told = in_time_.first_from({hole.resume.run, first});
  if (told && first < end && told->start() <= Position{hole.resume.run, std::min(first + kMostOverestimated, end - 1)})
    in_time_.add({told->run, first, told->first});
  return first;
}

void CameraRelease::name_hole(const Progress& progress, const Hole& hole, Group& group) {
  const Window* window = first_window_in(progress.last_time, hole.reach);
  const bool is_below = is_below_its_start(hole.era, hole.due);
  if (window == nullptr && is_below) window = &state_.windows.front();
  if (window == nullptr) return name_hole_of_earlier_era(progress, hole, group);
  const bool same_run = hole.resume.run == progress.run;
  const GapReason reason = GapReason::late;

  if (!same_run) {
    const bool displaced = tenure_of(progress.run) < tenure_of(hole.resume.run);
    name_rest_of_run(progress, displaced ? reason_for_displaced(progress.run) : reason, group);
    name_runs_before(hole.resume.run, progress.run, reason_for_unseen(reason, progress.last_time, hole.reach), group);
  }

  uint64_t first = first_owed(progress, hole, *window);
  uint64_t end = hole.resume.index;
  if (const ClusterTime to = state_.windows.back().to; same_run && to < hole.reach) {
    // After passing a hole to reach this bundle, `last_time` is its first frame's own.
    const uint64_t at_last_time = hole.first_in_hand == progress.seq ? 1 : 0;
    end = std::min(end, progress.seq + at_last_time + most_frames_in(to - progress.last_time, hole.rate));
  }
  if (first >= end) return;
  if (is_below) return name_unseen(group, hole.resume.run, first, end - 1, GapReason::unsynced);
  // Guessed instants err early, so a frame between two of them is given up before it is due.
  const bool guessed = hole.of_orphans || (last_was_unsynced_ && !hole.vouched_for && !hole.ends_run);
  if (guessed || rules_.outlived_its_era(hole.era, hole.due)) {
    return name_unseen(group, hole.resume.run, first, end - 1, GapReason::unsynced);
  }
  name_late_part(hole, first, end, group);
  const bool ends_late = !group.gaps.empty() && group.gaps.back().reason != GapReason::slow_output &&
                         !in_time_.contains(Range::of({hole.resume.run, end - 1}));
  if (ends_late) latest_missed_ = hole.due - hole.rate.period();
}

void CameraRelease::name_with_frame(const InHand& item, GapReason reason, Group& group) const {
  const EntryHeader& header = item.entry.header;
  add_gap(group, header.run, header.seq, header.seq, reason);
  const bool is_doubtful = header.basis != Basis::none && !header.is_placed() && header.instant > rules_.sealed;
  if (item.has_payload && rules_.keep_doubtful && is_doubtful)
    group.unaligned.push_back({&camera_, header, item.entry.payload});
}

// A frame whose time is only assumed is due like any other, but is no member.
void CameraRelease::give_beside_group(const InHand& item, Group& group) const {
  const EntryHeader& header = item.entry.header;
  group.gaps.push_back({&camera_, header.run, header.seq, header.seq, GapReason::unsynced, true});
  if (rules_.keep_doubtful) group.unaligned.push_back({&camera_, header, item.entry.payload});
}

// An earlier era's instants do not tell which frames the subscription covers, only that it has lasted so long.
void CameraRelease::name_hole_of_earlier_era(const Progress& progress, const Hole& hole, Group& group) {
  const bool follows_such_a_frame = last_era_ && may_be_subscribed_in(*last_era_);
  // The era can change inside the next bundle, whose first entry is shown last.
  const bool precedes_one = std::ranges::any_of(hand_, [&](const InHand& item) {
    return item.entry.header.bundle_time == hole.due && may_be_subscribed_in(item.entry.header.era);
  });
  if (!follows_such_a_frame && !precedes_one && !may_be_subscribed_in(hole.era)) return;
  const Duration subscribed_for = group.due - state_.windows.front().from;
  // A run that was over when we first asked is the last show's.
  if (hole.ends_run && !follows_such_a_frame && subscribed_for < kMaxLiveAge) return;
  const bool same_run = hole.resume.run == progress.run;
  if (!same_run && follows_such_a_frame) name_rest_of_run(progress, GapReason::unsynced, group);
  if (!same_run) name_runs_before(hole.resume.run, last_era_ ? progress.run : 0, GapReason::unsynced, group);
  const uint64_t end = hole.resume.index;
  const uint64_t first =
      std::max(same_run ? progress.seq : 0, end - std::min(end, most_frames_in(subscribed_for, hole.rate)));
  if (first >= end) return;
  name_unseen(group, hole.resume.run, first, end - 1, GapReason::unsynced);
  if (!last_era_) last_era_ = hole.era;  // so the next hole names the rest of this run, and not all of it again
}

// The frames [first, end) of a hole are late, apart from those that fell due in a lapse, or may not be due yet.
void CameraRelease::name_late_part(const Hole& hole, uint64_t first, uint64_t end, Group& group) const {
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
    name_until(first_since(lapse.through, least_frames_in), reason);
  }
  if (hole.doubt > 0ns) {
    name_late_until(first_since(hole.due - hole.doubt, most_frames_in));
    name_until(end, GapReason::unsynced);
  }
  name_late_until(hole.not_yet_due);
  name_until(end, GapReason::awaiting_keyframe);  // they may yet reach a store in time
}

void CameraRelease::name_rest_of_run(const Progress& progress, GapReason reason, Group& group) const {
  if (progress.run == 0 || progress.ended) return;
  uint64_t first = progress.seq;
  const auto name_until = [&](ClusterTime time, GapReason part_reason) {
    const uint64_t end = progress.seq + least_frames_in(time - progress.last_time, progress.rate);
    if (first < end) name_unseen(group, progress.run, std::exchange(first, end), end - 1, part_reason);
  };
  if (const Lapse lapse = blamed_lapse(); lapse.through > progress.last_time) {
    name_until(lapse.from, reason);
    if (lapse.open()) {
      reason = reason_in_lapse();
    } else {
      // Across a jump of the time, its length does not tell how many frames fell due in it.
      const bool counts_frames = entered_era_at_ <= progress.last_time;
      name_until(lapse.through + 2 * kHalfWindow + progress.rate.period(),
                 counts_frames ? reason_in_lapse() : GapReason::missed);
    }
  }
  if (reason == GapReason::late && proven_late_through() < group.instant) {
    name_until(proven_late_through(), reason);
    reason = GapReason::missed;
  }
  name_unseen(group, progress.run, first, Gap::kToEndOfRun, reason);
}

// A tenure numbers its runs without holes, so each run that we have heard of vouches for those before it.
void CameraRelease::name_runs_before(RunId end, RunId after, GapReason reason, Group& group) {
  const auto name = [&](RunId known, RunId known_end) {
    // Runs before the first that we saw were over before the subscription began.
    const bool first_seen = after == 0;
    for (RunId run = first_seen ? known : std::max(after + 1, first_run_of(tenure_of(known))); run < known_end; ++run) {
      name_whole_run(run, reason, group);
      remember_run(run);
      after = run;
    }
  };
  for (const RunId run : runs_ahead_) {
    if (run < end) name(run, run + 1);
  }
  name(end, end);
}

// A spare does not end the run of a machine that may still have frames of it.
GapReason CameraRelease::reason_for_displaced(RunId run) const {
  const bool may_go_on = std::ranges::count(displaced_, tenure_of(run), tenure_of) > 0;
  return may_go_on ? GapReason::late : GapReason::source_ended;
}

// Frames that the agent dropped get their own reason. It drops by GOP, so its indexes serve as seqs.
void CameraRelease::name_unseen(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const {
  while (const auto dropped = dropped_.first_from({run, first})) {
    if (dropped->run != run || dropped->first > last) break;
    if (dropped->first > first) name_by_arrival(group, run, first, dropped->first - 1, reason);
    add_gap(group, run, dropped->first, std::min(dropped->end - 1, last), GapReason::agent_overflow);
    if (dropped->end > last) return;
    first = dropped->end;
  }
  name_by_arrival(group, run, first, last, reason);
}

void CameraRelease::add_gap(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const {
  if (run == state_.wound_back_from.run) first = std::max(first, state_.wound_back_from.index);
  if (first > last) return;
  if (!group.gaps.empty()) {
    Gap& previous = group.gaps.back();
    if (previous.camera == &camera_ && run != Gap::kLaterRuns && previous.run == run && previous.reason == reason &&
        !previous.is_assumed && first > 0 && previous.last_seq == first - 1) {
      previous.last_seq = last;
      return;
    }
  }
  group.gaps.push_back({&camera_, run, first, last, reason});
}

// The agent before may have had runs that we never heard of.
void CameraRelease::note_any_new_agent(const Progress& progress, const Hole& hole, Group& group) {
  if (tenure_of(hole.resume.run) == tenure_of(progress.run)) return;
  // Stores do not tell of runs that seem to have ended before the subscription.
  if (is_below_its_start(hole.era, hole.due)) add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::missed);
  if (last_era_ && !was_released(progress.run)) runs_may_turn_up_until_ = seconds_in_touch_ + kSecondsToTurnUp;
}

void CameraRelease::note_agent(AgentState agent, RunId newest_run) {
  agent_is_alive_ = agent == AgentState::alive;
  outlook_.reset();
  std::erase_if(released_runs_, [&](RunId run) { return run < state_.progress.run; });
  if (agent == AgentState::released && !was_released(newest_run) && released_runs_.size() < kMaxRuns)
    released_runs_.push_back(newest_run);
}

bool CameraRelease::was_released(RunId run) const { return std::ranges::count(released_runs_, run) > 0; }

// We are about to stop listening, so a run that turns up afterwards would get no gap of its own.
void CameraRelease::name_unheard_runs(Group& group) {
  const bool new_agent_ahead = last_era_ && !hand_.empty() && !was_released(state_.progress.run) &&
                               tenure_of(hand_.front().entry.header.run) != tenure_of(state_.progress.run);
  const bool may_turn_up = std::exchange(runs_may_turn_up_until_, 0) > seconds_in_touch_ || new_agent_ahead;
  if (may_turn_up) add_gap(group, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::missed);
}

void CameraRelease::remember_run(RunId run) {
  std::vector<RunId>& runs = state_.runs;
  const auto place = std::ranges::lower_bound(runs, run);
  if (place == runs.end() || *place != run) runs.insert(place, run);
  if (runs.size() > kMaxRuns) forget_runs_before(runs[1]);
}

void CameraRelease::forget_runs_before(RunId run) {
  std::erase_if(state_.runs, [&](RunId each) { return each < run; });
  state_.forgotten_before = std::max(state_.forgotten_before, run);
}

void CameraRelease::note_second_in_touch() {
  if (++seconds_in_touch_ % kSecondsToTurnUp != 0) return;
  const std::vector<RunId>& runs = state_.runs;
  forget_runs_before(std::exchange(next_forgetting_, runs.size() > kKeptRuns ? runs[runs.size() - kKeptRuns] : 0));
}

void CameraRelease::note_forgotten_runs() {
  if (std::ranges::count(state_.strays, Gap::kLaterRuns) == 0) state_.strays.push_back(Gap::kLaterRuns);
}

void CameraRelease::note_run(RunId run, bool owed) {
  if (run > state_.progress.run) {
    const auto place = std::ranges::lower_bound(runs_ahead_, run);
    if (place != runs_ahead_.end() && *place == run) return;
    if (runs_ahead_.size() == kMaxRuns) return note_forgotten_runs();
    runs_ahead_.insert(place, run);
    return;
  }
  // A displaced agent can come back with runs that began while it was cut off.
  const std::vector<RunId>& runs = state_.runs;
  if (run == state_.progress.run || runs.empty() || std::ranges::binary_search(runs, run)) return;
  // So can the backlog of a run before the first that we saw. Any other run that old is not ours.
  const bool ours = owed || tenure_of(run) == tenure_of(runs.front());
  if (run < state_.forgotten_before || (run < runs.front() && !ours)) return;
  remember_run(run);
  state_.strays.push_back(run);
}

}  // namespace framealign
