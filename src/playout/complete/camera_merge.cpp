#include "playout/complete/camera_merge.h"

#include <algorithm>

#include "base/core/limits.h"
#include "base/core/name_pattern.h"
#include "base/wire/ledger_messages.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr RunId kAboveAllRuns = INT64_MAX;
constexpr int kRateTolerance = 1000;  // a camera may run fast against cluster time, by less than one part in this
constexpr size_t kLongestLeadIn = 2 * RunPlaces::kLongestLeadIn;
constexpr size_t kMostLossesListed = 32;  // of a camera, since each cursor has them
constexpr Duration kUsualBundle = 100ms;

std::optional<Loss> loss_for(GapReason reason) {
  if (reason == GapReason::agent_overflow || reason == GapReason::late || reason == GapReason::unavailable)
    return Loss::dropped;
  if (reason == GapReason::expired) return Loss::expired;
  return reason == GapReason::lost ? std::optional(Loss::lost) : std::nullopt;
}

// At least as many as a camera at this rate captures in `span`.
uint64_t most_frames_in(Duration span, FrameRate rate) {
  return static_cast<uint64_t>(std::max(span + span / kRateTolerance + 2 * kHalfWindow, Duration{}) / rate.period());
}

// By the count of its frames, since a still may lie between the last of them and the next.
bool must_end_after(ClusterTime time, const Step& hole) {
  if (hole.earliest > time) return true;
  return hole.neighbour && hole.end_seq - hole.first_seq >
                               most_frames_in(time + Lane::kLongestBundle - hole.earliest, hole.neighbour->rate) + 1;
}

}  // namespace

CameraMerge::CameraMerge(TrackState state, uint32_t number, const MergeRules& rules)
    : camera_{state.camera, number}, rules_(rules), owed_(state, rules), strays_(state.strays) {
  const CameraPlaces places = state.places ? std::move(*state.places) : places_from_progress(state);
  runs_.resume(places);
  choice_.resume(places);
  missed_ = places.missed;
  missed_uncounted_ = places.missed_uncounted;
}

TrackState CameraMerge::state() const {
  CameraPlaces places{.missed = missed_, .missed_uncounted = missed_uncounted_};
  runs_.add_to(places);
  choice_.add_to(places);
  TrackState state{.camera = camera_.name,
                   .windows = owed_.windows(),
                   .announced = owed_.is_announced(),
                   .drop_wanted = owed_.wants_drop(),
                   .strays = strays_,
                   .places = std::move(places)};
  set_progress_from_places(state);
  return state;
}

// What a dropped camera is still owed is only named, which takes no frames.
void CameraMerge::add_to(Hold& hold) const {
  std::vector<Position> trail = trail_.earliest_places(rules_.run_for);
  if (!subscribed() && missed_.empty() && !missed_uncounted_ && trail.empty()) return;
  if (subscribed() || !trail.empty()) hold.cameras.push_back(pattern_for(camera_.name));
  HeldCamera& held = hold.progress.emplace_back(HeldCamera{.name = camera_.name,
                                                           .missed = missed_,
                                                           .resumes_from = std::move(trail),
                                                           .missed_uncounted = missed_uncounted_});
  if (!subscribed()) return void(held.floor = kAboveAllRuns);
  runs_.add_to(held);
  hold.from = std::min(hold.from, held.from);
}

ClusterTime CameraMerge::oldest_unfetched() const {
  ClusterTime oldest = ClusterTime::max();
  for (const Lane& lane : runs_.lanes()) oldest = std::min(oldest, lane.supply.oldest_unfetched());
  return oldest;
}

void CameraMerge::subscribe(ClusterTime from) {
  if (owes_nothing()) runs_.misdated() = {};
  owed_.subscribe(from);
}

void CameraMerge::note_subscribed_by(uint32_t era) {
  owed_.note_subscribed_by(era);
  runs_.misdated().note_present(era, {});
}

void CameraMerge::unsubscribe() {
  if (!owed_.unsubscribe()) return;
  lead_in_.clear();
  choice_.drop_decoder();
  if (owes_nothing()) runs_.put_lanes_aside();
}

void CameraMerge::follow(const Listing& listing, const Patience& patience) {
  if (owes_nothing()) return;
  runs_.follow(listing, patience);
  choice_.follow_machines();
  if (rules_.keep_unaligned) return;
  front_.follow_encoder(patience);
  front_.follow_expected(listing, camera_.name, owed_.windows().back().from, patience);
}

bool CameraMerge::fetch(LedgerReader& reader, const RunSupply::Limits& limits,
                        const std::function<void(uint32_t)>& on_fetched) {
  bool has_asked = false;
  for (Lane& lane : runs_.lanes()) {
    std::optional<Range> range = lane.supply.next_fetch(limits);
    if (!range) range = lane.supply.next_fetch_behind_hole();
    if (range) {
      auto take = [&lane, &on_fetched, asked = *range](std::vector<Entry> entries, bool is_last) {
        const uint32_t era = lane.place.on_air && !entries.empty() ? entries.back().header.era : 0;
        is_last ? lane.supply.note_fetched(asked, std::move(entries))
                : lane.supply.note_fetched_some(std::move(entries));
        on_fetched(era);
      };
      reader.fetch_in_step(camera_.name, *range, lane.lifetime.guard(std::move(take)));
      has_asked = true;
    }
  }
  return has_asked;
}

CameraMerge::Outlook CameraMerge::outlook() {
  Outlook outlook{.wants_sweep = !strays_.empty() || runs_.owes_a_gap_for_unknown_runs()};
  if (owes_nothing()) return outlook;
  skip_unowed();
  const bool can_drop = owed_.wants_drop() && !choice_.is_inside_bundle();
  outlook.wants_sweep |= can_drop;
  for (const Lane& lane : runs_.lanes()) {
    const std::deque<Step>& steps = lane.supply.steps();
    if (steps.empty() || claim_on(lane) != Claim::owed) continue;
    outlook.wants_sweep |= lane.is_due(rules_.sealed);
    const auto aligned = std::ranges::find_if(steps, [&](const Step& step) {
      return step.entry != nullptr && step.entry->header.is_placed() && step.time > rules_.sealed;
    });
    // Times can fall along a run, where one agent timed a part of it and the next guessed the rest.
    const ClusterTime last = std::max(steps.front().time, steps.back().time);
    outlook.event = std::min(outlook.event, aligned != steps.end() ? aligned->time : last);
  }
  if (subscribed() && !can_drop) outlook.watermark = front_.watermark();
  if (!owed_.is_announced()) outlook.event = std::min(outlook.event, owed_.windows().back().from);
  return outlook;
}

bool CameraMerge::is_stuck() const {
  return subscribed() && front_.watermark() < rules_.sealed + Lane::kNextToOutput &&
         std::ranges::any_of(runs_.lanes(), &Lane::holds_up_the_output);
}

bool CameraMerge::is_held_up_by_members() const {
  return std::ranges::any_of(runs_.lanes(), [&](const Lane& lane) {
    const Hindrance hindrance = lane.last_obstacle.hindrance;
    return lane.holds_up_the_output() && (hindrance == Hindrance::silence || hindrance == Hindrance::overwritten) &&
           is_stuck();
  });
}

bool CameraMerge::awaits_references() const {
  return !rules_.decode_order && choice_.is_inside_bundle() &&
         std::ranges::none_of(runs_.lanes(), [&](const Lane& lane) {
           return lane.place.run == choice_.decoding() && !lane.supply.steps().empty();
         });
}

void CameraMerge::seal(Group& group, const Patience& patience) {
  const ClusterTime instant = group.instant;
  for (const RunId run : std::exchange(strays_, {})) {
    if (run != Gap::kLaterRuns) group.gaps.push_back({&camera_, run, 0, Gap::kToEndOfRun, GapReason::late});
  }
  name_unknown_runs(group);
  if (owes_nothing()) return;
  if (!owed_.is_announced() && std::min(instant, front_.watermark()) >= owed_.windows().back().from) {
    owed_.announce();
    group.added.push_back(&camera_);
    trim_lead_in();
    std::ranges::move(std::exchange(lead_in_, {}), std::back_inserter(group.to_decode));
  }
  if (owed_.wants_drop()) {
    account_through(instant - 1ns, group);
    if (!choice_.is_inside_bundle()) {
      owed_.drop_at(group);
      // Its decoder goes, so it needs a keyframe however soon it is added again.
      choice_.drop_decoder();
      group.dropped.push_back(&camera_);
    }
  }
  const size_t frames_before = group.frames.size();
  account_through(instant, group);

  const auto is_overdue = [&](const Lane& lane) {
    return !lane.place.is_left_behind() && lane.supply.reach() + Lane::kNextToOutput < instant &&
           !lane.supply.is_used_up() &&
           (lane.last_obstacle.standing == Standing::pending || !lane.has_counted_all() ||
            patience.may_lack_whole_sources());
  };
  if (subscribed() && owed_.is_announced() && group.frames.size() == frames_before && front_.cover() < instant &&
      std::ranges::any_of(runs_.lanes(), is_overdue))
    (patience.may_lack_whole_sources() ? group.blind : group.late).push_back(&camera_);
  missed_uncounted_ |= runs_.retire_lanes(patience, group) && !rules_.is_replay;
  if (owed_.windows().front().open()) return;
  const ClusterTime covered = std::min(front_.cover(), runs_.rivals_listed_through());
  owed_.retire(runs_.lanes(), patience.true_bound_on_unknown_runs(), covered, runs_.misdated());
  if (owes_nothing()) runs_.put_lanes_aside();
}

void CameraMerge::name_unknown_runs(Group& group) {
  missed_uncounted_ |= runs_.owes_a_gap_for_unknown_runs() && !rules_.is_replay;
  runs_.name_unknown_runs(group);
}

void CameraMerge::close(Group& group, Closing how, const Patience& patience) {
  unsubscribe();
  if (subscribed()) group.dropped.push_back(&camera_);
  name_unknown_runs(group);
  if (owes_nothing()) return;
  account_through(group.instant - 1ns, group);
  for (Lane& lane : runs_.lanes()) {
    // Frames may have been waiting behind holes that the output has gone past.
    for (const Stretch* hole = lane.supply.obstacle();
         hole != nullptr && hole->latest < group.instant && lane.supply.give_up_obstacle(reason_to_go_without(*hole));
         hole = lane.supply.obstacle())
      account_through(group.instant - 1ns, group);
  }
  const ClusterTime end = std::min(owed_.windows().back().to, rules_.sealed);
  const bool may_lack_runs =
      std::max({patience.true_bound_on_unknown_runs(), front_.cover(), choice_.covered_through()}) < end;
  // An idle camera keeps an output this far behind the present, and lacks nothing for that.
  const bool is_only_idle =
      runs_.lanes().empty() && rules_.sealed >= rules_.now - kEncoderAllowance - 2 * kRecorderTrail;
  for (Lane& lane : runs_.lanes()) name_the_rest(lane, subscribed() ? how : Closing::replay, patience, group);
  if (subscribed() && how == Closing::behind && !is_only_idle) {
    group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::closed});
  } else if (may_lack_runs) {
    const GapReason reason = patience.may_lack_whole_sources() ? GapReason::unavailable : GapReason::late;
    group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, reason});
  }
  owed_.clear();
  runs_.put_lanes_aside();
}

void CameraMerge::name_the_rest(Lane& lane, Closing how, const Patience& patience, Group& group) {
  if (!rules_.decode_order) lane.offer_pending_references(group);
  const std::deque<Step>& steps = lane.supply.steps();
  if (steps.empty() && lane.supply.is_used_up()) return lane.name_vanished(group);
  if (!steps.empty() && steps.front().entry != nullptr && steps.front().entry->header.kind == EntryKind::end) return;
  const std::vector<Stretch>& stretches = lane.supply.listed().stretches;
  const bool take_is_over = !stretches.empty() && lane.supply.listed().source != 0 &&
                            (stretches.back().end != Stretch::kToEndOfRun || is_gone(stretches.back().standing));
  const Stretch* obstacle = steps.empty() ? lane.supply.obstacle() : nullptr;
  const bool is_awaited = obstacle != nullptr && obstacle->standing != Standing::held;
  const ClusterTime end = std::min(owed_.windows().back().to, rules_.sealed);
  const bool is_overdue = steps.empty() && lane.own_reach() < end;
  const bool was_wanted = how == Closing::behind || (how == Closing::recorder && take_is_over);
  if (!is_overdue && !was_wanted) return;

  GapReason reason = GapReason::closed;
  if (is_awaited && lane.wait == Lane::Wait::passed) {
    reason = lane.may_lack_nothing(patience) ? GapReason::source_ended : reason_to_go_without(*obstacle);
  } else if (is_awaited && !was_wanted) {
    reason = reason_to_go_without(*obstacle);
  }
  lane.add_gap(lane.place.seq, Step::kToEndOfRun, reason, group);
}

// These change nothing that an application sees, so they need no group.
void CameraMerge::skip_unowed() {
  ClusterTime limit = ClusterTime::max();
  // A lead-in may pass from one run to the next, so it is taken in order of time.
  if (rules_.instant_picture && !owed_.is_announced()) {
    for (const Lane& lane : runs_.lanes()) limit = std::min(limit, lane.reach());
  }
  for (;;) {
    Lane* first = nullptr;
    for (Lane& lane : runs_.lanes()) {
      const std::deque<Step>& steps = lane.supply.steps();
      if (steps.empty() || (first != nullptr && first->supply.steps().front().time <= steps.front().time)) continue;
      if (steps.front().time <= limit && claim_on(lane) == Claim::none) first = &lane;
    }
    if (first == nullptr) return;
    take_unowed(*first);
  }
}

void CameraMerge::account_through(ClusterTime time, Group& group) {
  for (;;) {
    Lane* first = nullptr;
    for (Lane& lane : runs_.lanes()) {
      const std::deque<Step>& steps = lane.supply.steps();
      if (steps.empty() || (first != nullptr && first->supply.steps().front().time <= steps.front().time)) continue;
      if (lane.is_due(time) && claim_on(lane) == Claim::owed) first = &lane;
    }
    if (first == nullptr) return;
    take_owed(*first, group);
    skip_unowed();
  }
}

void CameraMerge::take_unowed(Lane& lane) {
  choice_.begin_step(lane);
  const Entry* entry = lane.supply.steps().front().entry;
  const bool leads_in = rules_.instant_picture && !owed_.is_announced() && entry != nullptr &&
                        entry->header.kind != EntryKind::end && !choice_.is_superseded(lane) &&
                        choice_.has_references(lane, true);
  if (leads_in) lane.feed_decoder(lead_in_);
  if ((leads_in && entry->header.key) || lead_in_.size() > kLongestLeadIn) trim_lead_in();
  choice_.step_over(lane, leads_in);
}

void CameraMerge::trim_lead_in() {
  const auto is_usable_key = [&](const Frame& frame) {
    return frame.header.key && frame.header.instant < owed_.windows().back().from;
  };
  const auto key = std::ranges::find_if(lead_in_.rbegin(), lead_in_.rend(), is_usable_key);
  if (key == lead_in_.rend()) return;
  // In an open GOP, the rest of the keyframe's bundle needs the GOP that goes.
  const EntryHeader start = key->header;
  lead_in_.erase(lead_in_.begin(), std::prev(key.base()));
  std::erase_if(lead_in_,
                [&](const Frame& frame) { return frame.header.run == start.run && frame.header.seq < start.seq; });
  if (lead_in_.size() <= kLongestLeadIn) return;
  lead_in_.clear();
  choice_.drop_decoder();
}

// The reader goes by time, and so leaves out the start of a run whose era began below the subscription.
// Likewise in an earlier era, unless a manifest has told in time how far back to ask.
void CameraMerge::name_skipped_start(Lane& lane, Group& group) {
  const Step& next = lane.supply.steps().front();
  const bool may_begin_too_late = std::exchange(lane.may_begin_too_late, false) && !lane.place.is_entered;
  if (next.entry == nullptr || next.time >= owed_.windows().front().from) return;
  const EntryHeader& first = next.entry->header;
  if (may_begin_too_late ? owed_.is_of_another_era(first) : owed_.is_of_a_newer_era(first))
    lane.add_gap(0, next.first_seq, GapReason::unsynced, group);
}

void CameraMerge::take_owed(Lane& lane, Group& group) {
  name_skipped_start(lane, group);
  choice_.begin_step(lane);
  trail_.note_leaving({lane.place.run, lane.place.bundle}, rules_.run_for);
  const Step& step = lane.supply.steps().front();
  if (step.entry == nullptr) {
    name_missing(lane, group);
    return choice_.step_over(lane, false);
  }
  const EntryHeader& header = step.entry->header;
  const Frame frame{&camera_, header, step.entry->payload};
  lag_ = std::chrono::microseconds(header.age_us) + header.bundle_size * header.rate.period();
  lane.place.is_entered = true;
  if (subscribed() && owed_.is_announced() && choice_.is_straggler_to_decode(lane)) {
    lane.place.named_before = header.seq + 1;
    give_beside_group(lane, frame, group);
    if (rules_.decode_order) lane.feed_decoder(group.to_decode);
    return choice_.step_over(lane, true);
  }
  if (const std::optional<GapReason> objection = objection_to(lane, group)) {
    if (!rules_.decode_order && header.index < lane.references_end()) lane.offer_pending_references(group);
    lane.add_gap(header.seq, header.seq + 1, *objection, group);
    if (rules_.keep_unaligned) {
      group.unaligned.push_back(frame);
    } else {
      note_missed({header.run, header.seq, header.seq + 1}, *objection);
    }
    return choice_.step_over(lane, false);
  }
  invariant(header.instant == group.instant && header.seq >= lane.place.named_before);
  lane.place.named_before = header.seq + 1;
  // Another run's frame empties the decoder.
  for (Lane& other : runs_.lanes()) {
    if (other.place.run != choice_.decoding() || header.run == choice_.decoding()) continue;
    if (!rules_.decode_order) other.offer_pending_references(group);
    if (other.wait == Lane::Wait::passed && choice_.is_playing(other)) other.note_picture_went_on_at(header.instant);
  }
  if (header.basis == Basis::assumed) {
    give_beside_group(lane, frame, group);  // it is due like any other frame
  } else {
    group.era = header.era;
    group.frames.push_back(frame);
  }
  choice_.note_given(lane);
  if (rules_.decode_order) lane.feed_decoder(group.to_decode);
  choice_.step_over(lane, true);
}

// It is no member, but members may refer to it.
void CameraMerge::give_beside_group(const Lane& lane, const Frame& frame, Group& group) const {
  const EntryHeader& header = frame.header;
  group.gaps.push_back({&camera_, header.run, header.seq, header.seq, GapReason::unsynced, true});
  if (rules_.keep_unaligned) group.unaligned.push_back(frame);
  if (!rules_.decode_order && header.index >= lane.place.decoded) group.to_decode.push_back(frame);
}

std::optional<GapReason> CameraMerge::objection_to(const Lane& lane, const Group& group) const {
  const EntryHeader& header = lane.supply.steps().front().entry->header;
  if (!header.is_placed() || !choice_.admits_era(lane, header) || choice_.is_of_an_overtaken_era(lane, header))
    return GapReason::unsynced;
  const UsedTime released = rules_.order.last_released();
  if (owed_.is_of_a_newer_era(header) && header.era != released.era && header.instant <= released.time)
    return GapReason::unsynced;
  if (header.instant < owed_.windows().front().from)
    return owed_.is_of_another_era(header) ? GapReason::unsynced : GapReason::awaiting_keyframe;
  if (header.seq < lane.place.unmatched_before && header.instant < group.instant) return GapReason::late;
  if (choice_.is_superseded(lane) || (header.instant == group.instant && choice_.given_at() == group.instant))
    return GapReason::superseded;
  if (header.instant != group.instant || !subscribed() || !owed_.is_announced() ||
      header.instant < owed_.windows().back().from)
    return reason_for_being_passed(lane, header);
  // Frames stored by 0.1.0 do not carry their era in their instants, and a group never mixes eras.
  if (!group.frames.empty() && header.era != group.era) return GapReason::unsynced;
  const Duration period = header.rate.period();
  if (choice_.follows_another_source(lane, period / 2)) return GapReason::superseded;
  if (choice_.has_references(lane, false)) return std::nullopt;
  return choice_.follows_another_source(lane, period) ? GapReason::superseded : GapReason::awaiting_keyframe;
}

GapReason CameraMerge::reason_for_being_passed(const Lane& lane, const EntryHeader& header) const {
  // By this era's clock, the frames of an earlier one look late even when they are not.
  if (header.era < rules_.order.last_released().era && !rules_.order.precedes_jumps(header.era, header.instant, 0))
    return GapReason::unsynced;
  if (rules_.order.overlaps_former_era(header)) return GapReason::unsynced;
  // A drop between two eras leaves frames owed that may have been captured after it.
  if (!subscribed() && rules_.order.reaches_back(header)) return GapReason::unsynced;
  // With all nodes up, the run would have ended before it.
  if (header.bundle_end() > lane.place.unacknowledged_from) return GapReason::source_ended;
  if (choice_.another_run_had(lane, header.instant)) return GapReason::superseded;
  return header.bundle_first() < lane.unreachable_before ? GapReason::unavailable : GapReason::late;
}

// A reason why no group could have had these frames keeps them from `finish`, so it must hold at both their ends.
GapReason CameraMerge::reason_for_passed_hole(const Lane& lane) const {
  const Step& hole = lane.supply.steps().front();
  const bool is_of_one_era = lane.era != 0 && hole.neighbour && hole.neighbour->era == lane.era;
  if (is_of_one_era && !rules_.order.precedes_jumps(lane.era, lane.place.last_time, 0)) return GapReason::unsynced;
  if (hole.neighbour && owed_.is_of_another_era(*hole.neighbour) && hole.latest < owed_.windows().front().from)
    return GapReason::unsynced;
  const auto is_superseded = [&](ClusterTime first, ClusterTime last) {
    return choice_.is_outranked(lane, first, last) || choice_.another_run_had(lane, first);
  };
  const ClusterTime last_bundle = std::max(hole.latest - kUsualBundle, hole.earliest);
  return is_superseded(hole.earliest, hole.earliest + kUsualBundle) && is_superseded(last_bundle, hole.latest)
             ? GapReason::superseded
             : hole.reason;
}

// We have not seen these frames' instants, so the camera's rate tells which of them the subscription covers.
void CameraMerge::name_missing(Lane& lane, Group& group) {
  const Step& step = lane.supply.steps().front();
  uint64_t first = step.first_seq;
  const ClusterTime from = std::max(owed_.windows().front().from, lane.place.owed_from);
  if (!lane.place.is_entered && step.bundle == nullptr && step.neighbour && rules_.vouch_for(*step.neighbour) &&
      !owed_.is_of_another_era(*step.neighbour)) {
    const uint64_t owed = most_frames_in(step.latest - from, step.neighbour->rate) + 1;
    first = std::max(first, step.end_seq - std::min(step.end_seq, owed));
  }
  GapReason reason = step.reason;
  // A stretch is called expired by its start, though its end may have gone with a disk.
  if (reason == GapReason::expired && must_end_after(rules_.horizon, step))
    reason = rules_.has_silent_member ? GapReason::unavailable : GapReason::lost;
  if (!rules_.keep_unaligned && (step.reason == GapReason::late || step.reason == GapReason::unavailable))
    reason = reason_for_passed_hole(lane);
  const auto name_up_to = [&](uint64_t end, GapReason why) {
    note_missed({lane.place.run, std::max(first, lane.place.named_before), end}, why);
    lane.add_gap(first, end, why, group);
  };
  if (reason == GapReason::superseded) name_up_to(std::min(lane.place.unmatched_before, step.end_seq), step.reason);
  name_up_to(step.end_seq, reason);
  lane.place.is_entered = true;
}

// A replay may well have been asked for more than there is.
void CameraMerge::note_missed(Range frames, GapReason reason) {
  const std::optional<Loss> loss = loss_for(reason);
  if (!loss || rules_.is_replay || frames.first >= frames.end) return;
  if (!missed_.empty() && missed_.back().loss == *loss && missed_.back().entries.limit() == frames.start()) {
    missed_.back().entries.end = frames.end;
  } else if (missed_.size() < kMostLossesListed) {
    missed_.push_back({frames, *loss});
  }
}

}  // namespace framealign
