#include "playout/complete/camera_runs.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"
#include "base/core/name_pattern.h"

namespace framealign {
namespace {

constexpr size_t kMostLanes = 64;  // beyond which no run is parted
constexpr size_t kRunsAlwaysRemembered = 32;
constexpr size_t kMostRunsRemembered = 1024;
constexpr Duration kDoubtOfAJump = 10s;  // that nobody measured

RunOrigin origin_of(const RunKey& run, const Listing& listing) {
  const auto found = listing.origins_of_runs.find(run);
  return found != listing.origins_of_runs.end() ? found->second : RunOrigin{};
}

}  // namespace

void CameraRuns::resume(const CameraPlaces& places) {
  forgotten_before_ = places.forgotten_before;
  forgotten_ = ForgottenRuns(places);
  for (const RunPlace& place : places.runs) {
    if (place.is_open && !owed_.owes_nothing()) {
      lanes_.emplace_back(camera_, place, rules_).awaits_upgrade = place.machine == 0;
    } else {
      remembered_[place.run] = place;
    }
  }
  rank_lanes();
}

void CameraRuns::add_to(CameraPlaces& places) const {
  places.forgotten_before = forgotten_before_;
  places.floors = forgotten_.floors();
  places.highest_forgotten = forgotten_.highest();
  for (const auto& [run, place] : remembered_) places.runs.push_back(place);
  for (const Lane& lane : lanes_) {
    RunPlace& place = places.runs.emplace_back(lane.place);
    if (owed_.is_announced()) continue;
    // A lead-in that has yet to be given must be found again.
    place.is_open = owed_.windows().size() > 1;
    place.broken_from = 0;
  }
}

void CameraRuns::add_to(LedgerQuery& query) const {
  query.cameras.push_back(pattern_for(camera_.name));
  query.starts[camera_.name] = std::min(owed_from(), misdated_.earliest());
  for (const Lane& lane : lanes_) query.places[{camera_.name, lane.place.run}] = lane.supply.first_needed();
}

void CameraRuns::add_to(HeldCamera& held) const {
  held.from = owed_from();
  if (const ClusterTime first_from = owed_.windows().front().from; held.from > first_from)
    std::tie(held.forgotten, held.first_from) = std::tie(forgotten_.floors(), first_from);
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

bool CameraRuns::reach_back(const Listing& listing, const View& view) {
  const ClusterTime from = owed_from();
  const ClusterTime asked_from = std::min(from, misdated_.earliest());
  misdated_.note_present(rules_.present_era, from);
  for (auto next = listing.eras_of_runs.lower_bound({camera_.name});
       next != listing.eras_of_runs.end() && next->first.camera == camera_.name; ++next) {
    const RunId run = next->first.run;
    const std::vector<RunEra>& eras = next->second;
    if (eras.empty() || has_finished(run) || misdated_.knows(run)) continue;
    // It may be given frames from before its start, by their older times. No unnamed hole may follow those.
    const ClusterTime first = eras.front().first.instant;
    if (rules_.precedes_unmeasured_jump && !owed_.is_announced() && owed_.windows().size() == 1 &&
        forgotten_before_ == ClusterTime{} && eras.front().era > rules_.subscribing_era &&
        from - kDoubtOfAJump < first && first < from) {
      lanes_.remove_if([&](const Lane& lane) {
        return lane.place.run == run && !lane.place.is_entered && lane.place.named_before == 0;
      });
      if (!is_in_a_lane(run)) misdated_.add(run, std::max(first - Lane::kLongestBundle, ClusterTime(1ns)));
      continue;
    }
    if (is_in_a_lane(run)) continue;
    std::optional<ClusterTime> start = misdated_.start_in_newer_era(eras);
    // Its machine had not heard of the era in which the subscription began. Only a run that may have been forgotten is
    // left alone.
    if (!start && eras.front().era < rules_.subscribing_era && forgotten_before_ == ClusterTime{})
      start = listing.eras.earlier_start(eras, occasion_at(view, from), from);
    // It has turned up after later runs were forgotten.
    if (!start && first < forgotten_before_ && eras.back().latest >= owed_.windows().front().from &&
        !forgotten_.may_include(run, origin_of(next->first, listing), first))
      start = std::max(first, owed_.windows().front().from);
    if (start) misdated_.add(run, *start);
  }
  return misdated_.earliest() < asked_from ||
         std::ranges::any_of(lanes_, [&](const Lane& lane) { return would_skip_owed_frames(lane, listing); });
}

// A listing goes by time, so its start moves on with a backlog of an earlier era. Only a place in the query stops that.
bool CameraRuns::would_skip_owed_frames(const Lane& lane, const Listing& listing) const {
  const auto listed = listing.runs.find({camera_.name, lane.place.run});
  if (listed == listing.runs.end() || listed->second.first() <= lane.supply.first_needed()) return false;
  return lane.place.is_entered ||
         (!lane.supply.steps().empty() && owed_.claim_on(lane, misdated_) == OwedTimes::Claim::owed);
}

bool CameraRuns::has_finished(RunId run) const {
  const auto remembered = remembered_.find(run);
  return remembered != remembered_.end() && remembered->second.is_finished();
}

bool CameraRuns::is_in_a_lane(RunId run) const {
  return std::ranges::any_of(lanes_, [&](const Lane& lane) { return lane.place.run == run; });
}

// A run can be heard of before any store has its frames or its manifest.
void CameraRuns::note_off_air(RunId run) {
  bool was_on_air = false;
  for (Lane& lane : lanes_) was_on_air |= lane.place.run == run && std::exchange(lane.place.on_air, false);
  if (was_on_air) rank_lanes();
}

void CameraRuns::rank_lanes() {
  lanes_.sort([](const Lane& a, const Lane& b) { return a.rank() > b.rank(); });
}

bool CameraRuns::has_lane_for(RunId run, const ListedRun& listed, const Listing& listing) {
  if (is_in_a_lane(run)) {
    if (!listed.on_air) note_off_air(run);
    return true;
  }
  const RunKey key{camera_.name, run};
  const bool is_new = misdated_.take(run) || !forgotten_.may_include(run, origin_of(key, listing), listed.earliest);
  RunPlace place{.run = run, .on_air = listed.on_air, .owed_from = is_new ? ClusterTime{} : forgotten_before_};
  // Nothing dates the end of what died with its agent. A bound on it can move later, even once the run is forgotten.
  const Stretch& last = listed.stretches.back();
  const bool is_tail = last.first > 0 && last.end == Stretch::kToEndOfRun;
  const bool is_undated = last.standing == Standing::lost && (is_tail || last.latest == ClusterTime::max());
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
  const auto eras = listing.eras_of_runs.find(key);
  lanes_.emplace(lower, camera_, place, rules_)->may_begin_too_late =
      eras == listing.eras_of_runs.end() || eras->second.empty();
  return true;
}

// The hole may take minutes to fill. Meanwhile the frames behind it would be late too, or be overwritten.
void CameraRuns::go_on_behind_hole(std::list<Lane>::iterator lane, const Patience& patience) {
  const std::optional<uint64_t> index =
      lane->supply.bundle_behind_hole(lane->wait == Lane::Wait::passed ? ClusterTime::max() : rules_.sealed);
  if (!index || lanes_.size() >= kMostLanes) return;
  RunPlace ahead = lane->place;
  ahead.bundle = ahead.seq = *index;
  ahead.named_before = std::max(ahead.named_before, *index);
  ahead.broken_from = 0;
  Lane& added = *lanes_.emplace(lane, camera_, ahead, rules_);
  added.supply.follow(lane->supply.listed());
  added.review_wait(patience, owed_.windows().front().from, backlog_moved_);
  lane->supply.end_at(lane->place.limit = *index);
}

// An agent lists its spool before it begins another run.
void CameraRuns::follow_upgrade(Lane& lane, const Patience& patience) const {
  const auto has_a_manifest = [](const Lane& each) { return each.supply.listed().source != 0; };
  lane.awaits_upgrade = lane.awaits_upgrade && !lane.has_vanished && !lane.supply.has_ended() &&
                        std::ranges::none_of(lanes_, has_a_manifest) && !patience.has_run_out({}, {}, {});
}

void CameraRuns::follow_vanished(Lane& lane, const Listing& listing, const Patience& patience) const {
  const bool may_have_expired = std::max(lane.place.last_time, owed_.windows().front().from) < listing.horizon;
  // It goes through every run of every camera, so it comes last.
  const auto is_its_machine_back = [&] {
    return std::ranges::count(listing.origins_of_runs | std::views::values, lane.place.machine, &RunOrigin::machine) >
           0;
  };
  lane.awaits_its_machine =
      lane.has_lost_its_run() && (lane.awaits_its_machine || !may_have_expired) && !is_its_machine_back();
  if (lane.awaits_its_machine) lane.wait = patience.has_run_out({}, {}, {}) ? Lane::Wait::passed : Lane::Wait::awaiting;
}

void CameraRuns::follow_unlisted(const Listing& listing) {
  const ClusterTime unread_from = std::max({listed_through_, rules_.sealed, owed_.windows().back().from});
  if (owed_.subscribed() && unread_from < listing.horizon)
    owes_untraceable_gap_ |= unread_from < listing.untraceable_until(camera_.name);
  listed_through_ = std::max({listed_through_, listing.unknown_through, listing.horizon});
}

void CameraRuns::name_unknown_runs(Group& group) {
  if (std::exchange(owes_untraceable_gap_, false))
    group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::expired});
  if (std::exchange(owes_forgotten_gap_, false))
    group.gaps.push_back({&camera_, Gap::kLaterRuns, 0, Gap::kToEndOfRun, GapReason::lost});
}

// One source's frames leave no room for another's in a group, but that one's are still owed a gap.
void CameraRuns::follow_rivals(const Listing& listing) {
  size_t sources = 0;
  ClusterTime through = ClusterTime::max();
  for (const auto& [id, source] : listing.sources) {
    if (source.closed || !std::ranges::binary_search(source.cameras, camera_.name)) continue;
    ++sources;
    through = std::min(through, source.through);
  }
  rivals_listed_through_ = sources > 1 ? through : ClusterTime::max();
}

void CameraRuns::follow(const Listing& listing, const Patience& patience) {
  follow_unlisted(listing);
  follow_rivals(listing);
  passed_over_.clear();
  for (auto next = listing.passed_over.lower_bound({camera_.name});
       next != listing.passed_over.end() && next->camera == camera_.name; ++next)
    passed_over_.push_back(next->run);
  for (auto next = listing.runs.lower_bound({camera_.name});
       next != listing.runs.end() && next->first.camera == camera_.name; ++next) {
    if (!has_lane_for(next->first.run, next->second, listing)) passed_over_.push_back(next->first.run);
  }
  for (Lane& lane : lanes_) {
    const RunKey run{camera_.name, lane.place.run};
    if (const auto listed = listing.runs.find(run); listed != listing.runs.end()) {
      lane.supply.follow(listed->second);
    } else {
      lane.supply.note_unlisted(!lane.place.is_entered && listing.passed_over.contains(run));
    }
    if (lane.place.machine == 0) {
      const RunOrigin origin = origin_of(run, listing);
      std::tie(lane.place.machine, lane.place.spool) = std::pair(origin.machine, origin.spool);
    }
    if (const auto eras = listing.eras_of_runs.find(run); eras != listing.eras_of_runs.end() && !eras->second.empty())
      lane.begins_in_an_earlier_era = eras->second.front().era < rules_.subscribing_era;
    lane.has_vanished = !lane.supply.has_ended() && listing.vanished.contains(run);
    follow_upgrade(lane, patience);
    lane.review_wait(patience, owed_.windows().front().from, backlog_moved_);
    follow_vanished(lane, listing, patience);
  }
  if (rules_.keep_unaligned) {
    for (auto lane = lanes_.begin(); lane != lanes_.end(); ++lane) go_on_behind_hole(lane, patience);
  }
}

bool CameraRuns::retire_lanes(const Patience& patience, Group& group) {
  bool has_lost_a_run = false;
  const size_t retired = lanes_.remove_if([&](Lane& lane) {
    // A run that no manifest lists may yet go on, until another follows it.
    const bool was_followed =
        lane.supply.is_used_up() && lane.supply.steps().empty() && lane.place.last_time + kLeastHistory < rules_.sealed;
    if (!lane.is_finished() && (!was_followed || lane.awaits_its_machine)) return false;
    has_lost_a_run |= lane.has_lost_its_run();
    lane.name_vanished(group);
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
    const ClusterTime ended = std::min(oldest->second.last_time, rules_.sealed) + Lane::kLongestBundle;
    // A run that turns up later is owed only from there on.
    const bool may_turn_up = ended > std::min(patience.true_bound_on_unknown_runs(), rules_.sealed);
    if (may_turn_up && remembered_.size() <= kMostRunsRemembered) break;
    forgotten_before_ = std::max(forgotten_before_, std::min(ended, rules_.sealed));
    forgotten_.add({oldest->second.machine, oldest->second.spool}, oldest->second.last_time + Lane::kLongestBundle);
    forgotten_.note_id(oldest->first);
    remembered_.erase(oldest);
  }
  return has_lost_a_run;
}

void CameraRuns::put_lanes_aside() {
  for (const Lane& lane : lanes_) {
    if (!lane.place.is_left_behind()) (remembered_[lane.place.run] = lane.place).is_open = false;
  }
  lanes_.clear();
}

}  // namespace framealign
