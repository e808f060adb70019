#include "playout/complete/camera_merge.h"

#include <algorithm>

#include "base/core/limits.h"
#include "base/core/name_pattern.h"
#include "playout/output/timing.h"

namespace framealign {
namespace {

constexpr RunId kAboveAllRuns = INT64_MAX;
constexpr size_t kMaxWindows = 256;
constexpr size_t kMostLanes = 64;  // beyond which no run is parted
constexpr size_t kRunsAlwaysRemembered = 32;
constexpr size_t kMostRunsRemembered = 1024;
constexpr Duration kLongestBundle = 500ms;
constexpr Duration kNextToOutput = 100ms;
// Long enough for the stores to confirm that an entry at the history's end is gone.
constexpr Duration kTimeToConfirm = 2s;

bool has_counted_all(const Lane& lane) { return lane.obstacle.first >= lane.supply.listed().entries; }

uint64_t machine_of(const RunKey& run, const Listing& listing) {
  const auto found = listing.machines_of_runs.find(run);
  return found != listing.machines_of_runs.end() ? found->second : MachineFloor::kAny;
}

bool is_giving(const Lane& lane) {
  return !lane.place.is_left_behind() && (lane.wait != Lane::Wait::passed || !lane.supply.steps().empty());
}

// Whatever was acknowledged has two copies, so one silent member hides no such frame beyond those that are known.
bool may_be_nothing(const Lane& lane, const Patience& patience) {
  return lane.obstacle.hindrance == Hindrance::silence && has_counted_all(lane) && !patience.may_lack_whole_sources();
}

}  // namespace

CameraMerge::CameraMerge(TrackState state, uint32_t number, const MergeRules& rules)
    : camera_{state.camera, number},
      rules_(rules),
      windows_(std::move(state.windows)),
      announced_(state.announced),
      drop_wanted_(state.drop_wanted),
      strays_(std::move(state.strays)) {
  const CameraPlaces places = state.places ? std::move(*state.places) : places_from_progress(state);
  forgotten_before_ = places.forgotten_before;
  decoding_ = places.decoding;
  decoder_at_ = places.decoder_at;
  missed_ = places.missed;
  missed_uncounted_ = places.missed_uncounted;
  forgotten_ = ForgottenRuns(places);
  for (const RunPlace& place : places.runs) {
    if (place.is_open && !owes_nothing()) {
      lanes_.emplace_back(place, rules_).awaits_upgrade = place.machine == 0;
    } else {
      remembered_[place.run] = place;
    }
  }
  lanes_.sort([](const Lane& a, const Lane& b) { return a.rank() > b.rank(); });
}

TrackState CameraMerge::state() const {
  CameraPlaces places{{}, forgotten_before_, decoding_, decoder_at_, missed_, forgotten_.floors(), missed_uncounted_};
  for (const auto& [run, place] : remembered_) places.runs.push_back(place);
  for (const Lane& lane : lanes_) {
    RunPlace& place = places.runs.emplace_back(lane.place);
    if (announced_) continue;
    // A lead-in that has yet to be given must be found again.
    place.is_open = windows_.size() > 1;
    place.broken_from = 0;
  }
  TrackState state{.camera = camera_.name,
                   .windows = windows_,
                   .announced = announced_,
                   .drop_wanted = drop_wanted_,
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
  held.from = std::max(windows_.front().from, forgotten_before_);
  if (held.from > windows_.front().from)
    std::tie(held.forgotten, held.first_from) = std::tie(forgotten_.floors(), windows_.front().from);
  hold.from = std::min(hold.from, held.from);
  RangeSet kept;
  for (const RunId run : passed_over_) kept.add({run, 0, Stretch::kToEndOfRun});
  for (const auto& [run, place] : remembered_) {
    if (place.is_finished()) kept.add({run, 0, Stretch::kToEndOfRun});
  }
  for (const Lane& lane : lanes_) kept.add({lane.place.run, 0, lane.place.limit});
  for (const Lane& lane : lanes_) {
    const uint64_t first = lane.supply.steps().empty() ? lane.supply.first_needed() : lane.place.bundle;
    if (first < lane.place.limit) kept.remove({lane.place.run, first, lane.place.limit});
  }
  held.kept = kept.ranges();
}

ClusterTime CameraMerge::oldest_unfetched() const {
  ClusterTime oldest = ClusterTime::max();
  for (const Lane& lane : lanes_) oldest = std::min(oldest, lane.supply.oldest_unfetched());
  return oldest;
}

void CameraMerge::subscribe(ClusterTime from) {
  drop_wanted_ = false;
  if (subscribed()) return;
  if (owes_nothing()) {
    began_by_era_ = UINT32_MAX;
    misdated_ = {};
  }
  if (!owes_nothing()) windows_.back().to = std::min(windows_.back().to, from);
  if (windows_.size() == kMaxWindows) {
    windows_[1].from = windows_[0].from;  // so it names a few frames that it need not
    windows_.erase(windows_.begin());
  }
  windows_.push_back({from});
  announced_ = false;
}

void CameraMerge::note_subscribed_by(uint32_t era) {
  began_by_era_ = era;
  misdated_.note_present(era, {});
}

void CameraMerge::unsubscribe() {
  if (!subscribed()) return;
  drop_wanted_ = announced_;
  if (std::exchange(announced_, true)) return;
  windows_.pop_back();
  lead_in_.clear();
  decoding_ = 0;
  decoder_at_ = {};
  if (owes_nothing()) put_lanes_aside();
}

void CameraMerge::put_lanes_aside() {
  for (const Lane& lane : lanes_) {
    if (!lane.place.is_left_behind()) (remembered_[lane.place.run] = lane.place).is_open = false;
  }
  lanes_.clear();
}

void CameraMerge::add_to(LedgerQuery& query) const {
  if (owes_nothing()) return;
  query.cameras.push_back(pattern_for(camera_.name));
  query.starts[camera_.name] = std::min(std::max(windows_.front().from, forgotten_before_), misdated_.earliest());
  for (const Lane& lane : lanes_) query.places[{camera_.name, lane.place.run}] = lane.supply.first_needed();
}

bool CameraMerge::reach_back(const Listing& listing, const View& view) {
  if (owes_nothing()) return false;
  const ClusterTime from = std::max(windows_.front().from, forgotten_before_);
  const ClusterTime asked_from = std::min(from, misdated_.earliest());
  misdated_.note_present(rules_.present_era, from);
  for (auto next = listing.eras_of_runs.lower_bound({camera_.name});
       next != listing.eras_of_runs.end() && next->first.camera == camera_.name; ++next) {
    const RunId run = next->first.run;
    const std::vector<RunEra>& eras = next->second;
    if (eras.empty() || remembered_.contains(run) || misdated_.knows(run) || is_in_a_lane(run)) continue;
    std::optional<ClusterTime> start = misdated_.start_in_newer_era(eras);
    // Its machine had not heard of the era in which the subscription began. Only a run that may have been forgotten is
    // left alone.
    if (!start && eras.front().era < rules_.subscribing_era && forgotten_before_ == ClusterTime{})
      start = listing.eras.earlier_start(eras, occasion_at(view, from), from);
    // It has turned up after later runs were forgotten.
    const ClusterTime began = eras.front().first.instant;
    if (!start && began < forgotten_before_ && eras.back().latest >= windows_.front().from &&
        !forgotten_.may_include(machine_of(next->first, listing), began))
      start = std::max(began, windows_.front().from);
    if (start) misdated_.add(run, *start);
  }
  return misdated_.earliest() < asked_from;
}

bool CameraMerge::is_in_a_lane(RunId run) const {
  return std::ranges::any_of(lanes_, [&](const Lane& lane) { return lane.place.run == run; });
}

bool CameraMerge::has_lane_for(RunId run, const ListedRun& listed, uint64_t machine) {
  if (is_in_a_lane(run)) return true;
  const bool is_new = misdated_.take(run) || !forgotten_.may_include(machine, listed.earliest);
  RunPlace place{.run = run, .on_air = listed.on_air, .owed_from = is_new ? ClusterTime{} : forgotten_before_};
  // Nothing dates the end of what died with its agent.
  const Stretch& last = listed.stretches.back();
  const bool is_undated = last.standing == Standing::lost && last.latest == ClusterTime::max();
  if (const auto remembered = remembered_.find(run); remembered != remembered_.end()) {
    if (remembered->second.is_finished()) return false;
    place.named_before = remembered->second.named_before;
    remembered_.erase(remembered);
  } else if ((is_undated ? last.earliest : last.latest) < place.owed_from) {
    return false;
  }
  place.bundle = place.seq = listed.first();
  const auto lower =
      std::ranges::find_if(lanes_, [&](const Lane& lane) { return lane.rank() < std::pair(place.on_air, run); });
  lanes_.emplace(lower, place, rules_);
  return true;
}

// The hole may take minutes to fill. Meanwhile the frames behind it would be late too, or be overwritten.
void CameraMerge::go_on_behind_hole(std::list<Lane>::iterator lane, const Patience& patience) {
  const std::optional<uint64_t> index =
      lane->supply.bundle_behind_hole(lane->wait == Lane::Wait::passed ? ClusterTime::max() : rules_.sealed);
  if (!index || lanes_.size() >= kMostLanes) return;
  RunPlace ahead = lane->place;
  ahead.bundle = ahead.seq = *index;
  ahead.named_before = std::max(ahead.named_before, *index);
  ahead.broken_from = 0;
  Lane& added = *lanes_.emplace(lane, ahead, rules_);
  added.supply.follow(lane->supply.listed());
  review_wait(added, patience);
  lane->supply.end_at(lane->place.limit = *index);
}

// An agent lists its spool before it begins another run.
void CameraMerge::follow_upgrade(Lane& lane, const Patience& patience) const {
  const auto has_a_manifest = [](const Lane& each) { return each.supply.listed().source != 0; };
  lane.awaits_upgrade = lane.awaits_upgrade && !lane.has_vanished && !lane.supply.has_ended() &&
                        std::ranges::none_of(lanes_, has_a_manifest) && !patience.has_run_out({}, {}, {});
}

void CameraMerge::follow_encoder(const Patience& patience) {
  if (!lanes_.empty() && lanes_.front().supply.awaits_encoder()) {
    handover_ = Handover{lanes_.front().place.run, lanes_.front().supply.sure_reach(), patience.mark()};
  } else if (handover_ && (patience.mark() - handover_->last_open >= kEncoderAllowance ||
                           (!lanes_.empty() && lanes_.front().place.run > handover_->run))) {
    handover_.reset();
  }
}

// Patience runs from the frames' capture, so a replay does not wait again for an encoder that died long ago.
void CameraMerge::follow_expected(const Listing& listing, const Patience& patience) {
  expected_from_ = ClusterTime::max();
  for (const ExpectedFrames& frames : listing.expected) {
    const bool is_of_use = frames.to + kHalfWindow >= std::max(rules_.sealed, windows_.back().from);
    if (frames.camera == camera_.name && is_of_use && rules_.now - frames.from < patience.limit())
      expected_from_ = std::min(expected_from_, frames.from);
  }
}

void CameraMerge::follow_unlisted(const Listing& listing) {
  const ClusterTime unread_from = std::max({listed_through_, rules_.sealed, windows_.back().from});
  if (subscribed() && unread_from < listing.horizon)
    owes_untraceable_gap_ |= unread_from < listing.untraceable_until(camera_.name);
  listed_through_ = std::max({listed_through_, listing.unknown_through, listing.horizon});
}

void CameraMerge::follow(const Listing& listing, const Patience& patience) {
  if (owes_nothing()) return;
  follow_unlisted(listing);
  passed_over_.clear();
  for (auto next = listing.passed_over.lower_bound({camera_.name});
       next != listing.passed_over.end() && next->camera == camera_.name; ++next)
    passed_over_.push_back(next->run);
  for (auto next = listing.runs.lower_bound({camera_.name});
       next != listing.runs.end() && next->first.camera == camera_.name; ++next) {
    if (!has_lane_for(next->first.run, next->second, machine_of(next->first, listing)))
      passed_over_.push_back(next->first.run);
  }
  for (Lane& lane : lanes_) {
    const auto listed = listing.runs.find({camera_.name, lane.place.run});
    listed != listing.runs.end() ? lane.supply.follow(listed->second) : lane.supply.note_unlisted();
    if (lane.place.machine == 0) lane.place.machine = machine_of({camera_.name, lane.place.run}, listing);
    lane.has_vanished = !lane.supply.has_ended() && listing.vanished.contains({camera_.name, lane.place.run});
    follow_upgrade(lane, patience);
    review_wait(lane, patience);
  }
  if (rules_.keep_unaligned) {
    for (auto lane = lanes_.begin(); lane != lanes_.end(); ++lane) go_on_behind_hole(lane, patience);
  } else {
    follow_encoder(patience);
    follow_expected(listing, patience);
  }
}

void CameraMerge::follow_progress(Lane& lane, const Patience& patience) {
  const bool is_below_floor = own_reach_of(lane) < rules_.floor;
  if (!is_below_floor && lane.supply.lacking() == 0) {
    lane.wanting_since.reset();
  } else if (!lane.wanting_since) {
    lane.wanting_since = patience.mark();
  }
  lane.is_hurried =
      is_below_floor && (own_reach_of(lane) > rules_.horizon || lane.obstacle.hindrance == Hindrance::overwritten ||
                         patience.mark() - lane.wanting_since.value_or(patience.mark()) >= kTimeToConfirm);
  if (const std::vector<Stretch>& stretches = lane.supply.listed().stretches; !stretches.empty()) {
    const uint64_t lacking = lane.supply.lacking();
    const bool lacks_less = std::exchange(lane.lacking, lacking) > lacking;
    const uint64_t last = stretches.back().first;
    const bool has_grown = std::exchange(lane.held_until, last) != last;
    const bool has_no_hole = lacking <= lane.supply.listed().entries - std::min(last, lane.supply.listed().entries);
    if (lacks_less && lane.cause == Lane::Cause::agent && has_reached(lane)) backlog_moved_ = patience.mark();
    if (lacks_less || (has_grown && has_no_hole) || !lane.progressed) lane.progressed = patience.mark();
  }
}

// The output has come to the end of what the lane can give.
bool CameraMerge::has_reached(const Lane& lane) const { return lane.supply.reach() < rules_.sealed + kNextToOutput; }

void CameraMerge::follow_cause(Lane& lane, const Patience& patience) const {
  if (lane.obstacle.hindrance == Hindrance::unconfirmed) return;
  Lane::Cause cause = has_counted_all(lane) ? Lane::Cause::encoder : Lane::Cause::agent;
  if (lane.obstacle.standing == Standing::unavailable) cause = Lane::Cause::nodes;
  if (std::exchange(lane.cause, cause) != cause || (cause == Lane::Cause::nodes && !has_reached(lane)))
    lane.progressed = patience.mark();
  // Backlogs are saved oldest first, so its turn may have yet to come.
  if (cause == Lane::Cause::agent && !has_reached(lane))
    lane.progressed = std::max(lane.progressed, std::optional(std::max(backlog_moved_, rules_.backlog_moved)));
}

void CameraMerge::review_wait(Lane& lane, const Patience& patience) {
  follow_progress(lane, patience);
  for (;;) {
    const Stretch* obstacle = lane.supply.obstacle();
    lane.wait = Lane::Wait::fetching;
    if (obstacle == nullptr) return;
    lane.obstacle = *obstacle;
    if (obstacle->standing == Standing::held) return void(lane.cause = Lane::Cause::encoder);

    follow_cause(lane, patience);
    const bool is_over =
        patience.has_run_out(lane.progressed.value_or(patience.mark()), *obstacle, lane.supply.listed());
    // It went on when that could be nothing, and the rings have turned since.
    const bool was_nothing = obstacle->hindrance == Hindrance::overwritten && lane.place.is_entered &&
                             lane.supply.first_needed() >= lane.supply.listed().entries &&
                             lane.supply.reach() + kEncoderAllowance < rules_.sealed;
    lane.wait = is_over || was_nothing || may_be_nothing(lane, patience) ? Lane::Wait::passed : Lane::Wait::awaiting;
    if (obstacle->hindrance == Hindrance::unconfirmed) return;

    // An output that keeps unaligned frames still has a use for those whose time it has gone past.
    const ClusterTime useful_from = rules_.keep_unaligned ? windows_.front().from : rules_.sealed;
    const bool is_of_no_use = obstacle->latest < useful_from - kLongestBundle;
    const bool is_next = lane.supply.steps().empty();
    const bool is_forfeit = lane.is_hurried && obstacle->latest <= rules_.floor;
    if (!is_of_no_use && !(((is_over && has_reached(lane)) || is_forfeit) && is_next && !rules_.keep_unaligned)) return;
    if (!lane.supply.give_up_obstacle(reason_to_go_without(*obstacle))) return;
  }
}

GapReason CameraMerge::reason_to_go_without(const Stretch& stretch) {
  return stretch.standing == Standing::unavailable ? GapReason::unavailable : GapReason::late;
}

bool CameraMerge::fetch(LedgerReader& reader, const RunSupply::Limits& limits,
                        const std::function<void(uint32_t)>& on_fetched) {
  bool has_asked = false;
  for (Lane& lane : lanes_) {
    std::optional<Range> range = lane.supply.next_fetch(limits);
    if (!range) range = lane.supply.next_fetch_behind_hole();
    if (range) {
      auto take = [&lane, &on_fetched, asked = *range](std::vector<Entry> entries) {
        const uint32_t era = lane.place.on_air && !entries.empty() ? entries.back().header.era : 0;
        lane.supply.note_fetched(asked, std::move(entries));
        on_fetched(era);
      };
      reader.fetch(camera_.name, *range, lane.lifetime.guard(std::move(take)));
      has_asked = true;
    }
  }
  return has_asked;
}

// One that keeps unaligned frames loses nothing by passing an encoder that has stalled.
ClusterTime CameraMerge::own_reach_of(const Lane& lane) const {
  return rules_.keep_unaligned ? lane.supply.reach() : lane.supply.sure_reach();
}

// As far as the output is concerned.
ClusterTime CameraMerge::reach_of(const Lane& lane) const {
  if (lane.supply.is_used_up() && lane.awaits_upgrade) return std::max(lane.supply.reach(), rules_.floor);
  if (lane.supply.is_used_up() || lane.place.is_left_behind()) return ClusterTime::max();
  const Stretch* obstacle = lane.supply.obstacle();
  if (obstacle == nullptr || obstacle->standing == Standing::held) return lane.supply.reach();
  // The frames behind a hole are held, and only one that keeps unaligned frames can afford to pass them.
  const bool may_pass = rules_.keep_unaligned || obstacle->end == Stretch::kToEndOfRun;
  if (lane.wait == Lane::Wait::passed && obstacle->first == lane.obstacle.first && may_pass) return ClusterTime::max();
  const ClusterTime excused = lane.is_hurried ? rules_.floor : ClusterTime{};
  return std::max(own_reach_of(lane), may_pass ? excused : std::min(excused, obstacle->latest - 1ms));
}

// While a run gives aligned frames, those of any run of lower rank are superseded, so nothing waits for them.
bool CameraMerge::covers(const Lane& lane) { return lane.place.is_vouched_for && is_giving(lane); }

// How far some run leaves no room for another that is unknown.
ClusterTime CameraMerge::cover() const {
  ClusterTime cover{};
  for (const Lane& lane : lanes_) {
    const std::deque<Step>& steps = lane.supply.steps();
    const bool is_about_to = !steps.empty() && steps.front().entry != nullptr &&
                             steps.front().entry->header.is_placed() &&
                             steps.front().time <= rules_.sealed + kNextToOutput;
    // Its time is in doubt for now, but it still supersedes any run of lower rank.
    const bool goes_on = lane.place.on_air && lane.place.first_time != ClusterTime{} &&
                         lane.era == rules_.present_era && is_giving(lane);
    if (covers(lane) || goes_on || is_about_to) cover = std::max(cover, lane.supply.reach());
  }
  return cover;
}

ClusterTime CameraMerge::watermark() const {
  ClusterTime next_run_after = rules_.unknown_runs_after;
  if (const ClusterTime from = std::min(handover_ ? handover_->reach : ClusterTime::max(), expected_from_);
      from != ClusterTime::max()) {
    ClusterTime reach = std::max({from, covered_through_, rules_.floor});
    for (const Lane& lane : lanes_)
      reach = std::max(reach, lane.supply.awaits_encoder() ? reach_of(lane) : lane.supply.reach());
    next_run_after = std::min(next_run_after, reach);
  }
  ClusterTime watermark = std::max(next_run_after, cover());
  ClusterTime covered{};
  for (const Lane& lane : lanes_) {
    // A run with no frame yet is not expected to overlap another.
    const bool is_empty = lane.supply.awaits_encoder() && lane.supply.listed().entries == 0;
    watermark = std::min(watermark, std::max(reach_of(lane), is_empty ? cover() : covered));
    if (covers(lane)) covered = std::max(covered, lane.supply.reach());
  }
  return watermark;
}

// Frames that have been released still need their references.
bool CameraMerge::is_inside_bundle() const {
  return std::ranges::any_of(lanes_, [&](const Lane& lane) {
    return lane.place.run == decoding_ && lane.place.seq != lane.place.bundle &&
           (!lane.supply.steps().empty() || (!lane.supply.is_used_up() && lane.wait != Lane::Wait::passed));
  });
}

bool CameraMerge::awaits_references() const {
  return !rules_.decode_order && is_inside_bundle() && std::ranges::none_of(lanes_, [&](const Lane& lane) {
    return lane.place.run == decoding_ && !lane.supply.steps().empty();
  });
}

CameraMerge::Outlook CameraMerge::outlook() {
  Outlook outlook{.wants_sweep = !strays_.empty() || owes_untraceable_gap_ || owes_forgotten_gap_};
  if (owes_nothing()) return outlook;
  skip_unowed();
  const bool can_drop = drop_wanted_ && !is_inside_bundle();
  outlook.wants_sweep |= can_drop;
  for (const Lane& lane : lanes_) {
    const std::deque<Step>& steps = lane.supply.steps();
    if (steps.empty() || claim_on(lane) != Claim::owed) continue;
    outlook.wants_sweep |= is_due(lane, rules_.sealed);
    const auto aligned = std::ranges::find_if(steps, [&](const Step& step) {
      return step.entry != nullptr && step.entry->header.is_placed() && step.time > rules_.sealed;
    });
    // Times can fall along a run, where one agent timed a part of it and the next guessed the rest.
    const ClusterTime last = std::max(steps.front().time, steps.back().time);
    outlook.event = std::min(outlook.event, aligned != steps.end() ? aligned->time : last);
  }
  if (subscribed() && !can_drop) outlook.watermark = watermark();
  if (!announced_) outlook.event = std::min(outlook.event, windows_.back().from);
  return outlook;
}

void CameraMerge::seal(Group& group, const Patience& patience) {
  const ClusterTime instant = group.instant;
  for (const RunId run : std::exchange(strays_, {})) {
    if (run != Gap::kLaterRuns) group.gaps.push_back({&camera_, run, 0, Gap::kToEndOfRun, GapReason::late});
  }
  if (std::exchange(owes_untraceable_gap_, false)) {
    group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::expired});
    missed_uncounted_ |= !rules_.is_replay;
  }
  name_forgotten_runs(group);
  if (owes_nothing()) return;
  if (!announced_ && std::min(instant, watermark()) >= windows_.back().from) {
    if (windows_.size() == 1) began_by_era_ = rules_.present_era;
    announced_ = true;
    group.added.push_back(&camera_);
    trim_lead_in();
    std::ranges::move(std::exchange(lead_in_, {}), std::back_inserter(group.to_decode));
  }
  if (drop_wanted_) {
    account_through(instant - 1ns, group);
    if (!is_inside_bundle()) {
      windows_.back().to = rules_.order.true_place_of(instant);
      drop_wanted_ = false;
      dropped_in_era_ = group.era;
      // Its decoder goes, so it needs a keyframe however soon it is added again.
      decoding_ = 0;
      decoder_at_ = {};
      group.dropped.push_back(&camera_);
    }
  }
  const size_t frames_before = group.frames.size();
  account_through(instant, group);

  const auto is_overdue = [&](const Lane& lane) {
    return !lane.place.is_left_behind() && lane.supply.reach() + kNextToOutput < instant && !lane.supply.is_used_up() &&
           (lane.obstacle.standing == Standing::pending || !has_counted_all(lane) || patience.may_lack_whole_sources());
  };
  if (subscribed() && announced_ && group.frames.size() == frames_before && cover() < instant &&
      std::ranges::any_of(lanes_, is_overdue))
    (patience.may_lack_whole_sources() ? group.blind : group.late).push_back(&camera_);
  retire_lanes(patience, group);
  retire_windows(patience);
}

void CameraMerge::name_forgotten_runs(Group& group) {
  if (!std::exchange(owes_forgotten_gap_, false)) return;
  group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::lost});
  missed_uncounted_ |= !rules_.is_replay;
}

// Nothing tells how many more frames the run had, or whether its machine still has them.
void CameraMerge::name_vanished(Lane& lane, Group& group) const {
  if (!lane.has_vanished || lane.place.has_ended) return;
  const GapReason reason = lane.place.last_time < rules_.horizon ? GapReason::expired : GapReason::unavailable;
  add_gap(lane, lane.place.seq, Step::kToEndOfRun, reason, group);
}

void CameraMerge::retire_lanes(const Patience& patience, Group& group) {
  const size_t retired = lanes_.remove_if([&](Lane& lane) {
    // A run that no manifest lists may yet go on, until another follows it.
    const bool was_followed =
        lane.supply.is_used_up() && lane.supply.steps().empty() && lane.place.last_time + kLeastHistory < rules_.sealed;
    if (!lane.is_finished() && !was_followed) return false;
    name_vanished(lane, group);
    if (lane.place.is_left_behind()) return true;
    RunPlace& place = remembered_[lane.place.run] = lane.place;
    place.is_open = false;
    place.named_before = Gap::kToEndOfRun;
    place.last_time = std::max({place.last_time, lane.supply.reach(), lane.supply.listed().earliest});
    // Once it is forgotten, only its listed end tells that it is not new.
    const std::vector<Stretch>& stretches = lane.supply.listed().stretches;
    if (!stretches.empty() && stretches.back().latest != ClusterTime::max())
      place.last_time = std::max(place.last_time, stretches.back().latest);
    return true;
  });
  while (retired > 0 && remembered_.size() > kRunsAlwaysRemembered) {
    const auto oldest =
        std::ranges::min_element(remembered_, {}, [](const auto& each) { return each.second.last_time; });
    const ClusterTime ended = std::min(oldest->second.last_time, rules_.sealed) + kLongestBundle;
    // A run that turns up later is owed only from there on.
    const bool may_turn_up = ended > std::min(patience.true_bound_on_unknown_runs(), rules_.sealed);
    if (may_turn_up && remembered_.size() <= kMostRunsRemembered) break;
    forgotten_before_ = std::max(forgotten_before_, std::min(ended, rules_.sealed));
    forgotten_.add(oldest->second.machine, oldest->second.last_time + kLongestBundle);
    remembered_.erase(oldest);
  }
}

// A window that cannot be accounted for stays until the output closes. A gap to the end of the run would settle it, but
// would also name frames that a later subscription releases.
void CameraMerge::retire_windows(const Patience& patience) {
  while (!owes_nothing() && !windows_.front().open()) {
    const ClusterTime to = windows_.front().to;
    // An output that waits for a run drops it a few nanoseconds past its reach, which leaves no room for a frame.
    const ClusterTime reach_needed = to - kInstantGrain;
    const auto is_past_it = [&](const Lane& lane) {
      // Only a header tells whether a later time is that of a later era, which may have stamped an earlier frame.
      const std::deque<Step>& steps = lane.supply.steps();
      if (steps.empty())
        return (lane.supply.is_used_up() && !lane.has_vanished) ||
               (own_reach_of(lane) >= reach_needed &&
                (lane.place.is_vouched_for || lane.supply.first_needed() >= lane.supply.listed().entries));
      const bool is_vouched_for = steps.front().entry != nullptr && rules_.vouch_for(steps.front().entry->header);
      return steps.front().time >= to && (is_vouched_for || claim_on(lane) == Claim::beyond);
    };
    const bool knows_all_runs = patience.true_bound_on_unknown_runs() >= to || cover() >= reach_needed;
    if (!knows_all_runs || !std::ranges::all_of(lanes_, is_past_it)) return;
    windows_.erase(windows_.begin());
    began_by_era_ = rules_.present_era;
    for (Lane& lane : lanes_) lane.place.is_entered = false;
  }
  if (owes_nothing()) put_lanes_aside();
}

void CameraMerge::close(Group& group, Closing how, const Patience& patience) {
  unsubscribe();
  if (subscribed()) group.dropped.push_back(&camera_);
  name_forgotten_runs(group);
  if (owes_nothing()) return;
  account_through(group.instant - 1ns, group);
  for (Lane& lane : lanes_) {
    // Frames may have been waiting behind holes that the output has gone past.
    for (const Stretch* hole = lane.supply.obstacle();
         hole != nullptr && hole->latest < group.instant && lane.supply.give_up_obstacle(reason_to_go_without(*hole));
         hole = lane.supply.obstacle())
      account_through(group.instant - 1ns, group);
  }
  const ClusterTime end = std::min(windows_.back().to, rules_.sealed);
  const bool may_lack_runs = std::max({patience.true_bound_on_unknown_runs(), cover(), covered_through_}) < end;
  // An idle camera keeps an output this far behind the present, and lacks nothing for that.
  const bool is_only_idle = lanes_.empty() && rules_.sealed >= rules_.now - kEncoderAllowance - 2 * kRecorderTrail;
  for (Lane& lane : lanes_) name_the_rest(lane, subscribed() ? how : Closing::replay, patience, group);
  if (subscribed() && how == Closing::behind && !is_only_idle) {
    group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::closed});
  } else if (may_lack_runs) {
    const GapReason reason = patience.may_lack_whole_sources() ? GapReason::unavailable : GapReason::late;
    group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, reason});
  }
  windows_.clear();
  drop_wanted_ = false;
  put_lanes_aside();
}

void CameraMerge::name_the_rest(Lane& lane, Closing how, const Patience& patience, Group& group) {
  if (!rules_.decode_order) offer_pending_references(lane, group);
  const std::deque<Step>& steps = lane.supply.steps();
  if (steps.empty() && lane.supply.is_used_up()) return name_vanished(lane, group);
  if (!steps.empty() && steps.front().entry != nullptr && steps.front().entry->header.kind == EntryKind::end) return;
  const std::vector<Stretch>& stretches = lane.supply.listed().stretches;
  const bool take_is_over = !stretches.empty() && lane.supply.listed().source != 0 &&
                            (stretches.back().end != Stretch::kToEndOfRun || is_gone(stretches.back().standing));
  const Stretch* obstacle = steps.empty() ? lane.supply.obstacle() : nullptr;
  const bool is_awaited = obstacle != nullptr && obstacle->standing != Standing::held;
  const ClusterTime end = std::min(windows_.back().to, rules_.sealed);
  const bool is_overdue = steps.empty() && own_reach_of(lane) < end;
  const bool was_wanted = how == Closing::behind || (how == Closing::recorder && take_is_over);
  if (!is_overdue && !was_wanted) return;

  GapReason reason = GapReason::closed;
  if (is_awaited && lane.wait == Lane::Wait::passed) {
    reason = may_be_nothing(lane, patience) ? GapReason::source_ended : reason_to_go_without(*obstacle);
  } else if (is_awaited && !was_wanted) {
    reason = reason_to_go_without(*obstacle);
  }
  add_gap(lane, lane.place.seq, Step::kToEndOfRun, reason, group);
}

bool CameraMerge::is_stuck() const {
  return subscribed() && watermark() < rules_.sealed + kNextToOutput &&
         std::ranges::any_of(
             lanes_, [&](const Lane& lane) { return lane.wait == Lane::Wait::awaiting && has_reached(lane); });
}

bool CameraMerge::is_held_up_by_members() const {
  return std::ranges::any_of(lanes_, [&](const Lane& lane) {
    const Hindrance hindrance = lane.obstacle.hindrance;
    return lane.wait == Lane::Wait::awaiting && has_reached(lane) &&
           (hindrance == Hindrance::silence || hindrance == Hindrance::overwritten) && is_stuck();
  });
}

}  // namespace framealign
