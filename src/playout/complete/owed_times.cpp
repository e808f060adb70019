#include "playout/complete/owed_times.h"

#include <algorithm>
#include <ranges>

#include "base/core/limits.h"

namespace framealign {
namespace {

constexpr size_t kMaxWindows = 256;

// A guessed instant errs early. But the frame was captured before any later one of its run.
ClusterTime latest_time_of(const EntryHeader& frame, const std::deque<Step>& steps) {
  if (frame.is_placed()) return frame.instant;
  const ClusterTime latest = std::max(frame.instant, frame.capture + std::chrono::microseconds(frame.bound_us));
  for (const Step& later : steps | std::views::take(kMaxBundleFrames)) {
    if (later.entry != nullptr && later.entry->header.is_placed() && later.entry->header.era == frame.era)
      return std::min(latest, later.time);
  }
  return latest;
}

const EntryHeader* nearest_header(const Step& step) {
  if (step.entry != nullptr) return &step.entry->header;
  return step.neighbour ? &*step.neighbour : nullptr;
}

}  // namespace

void OwedTimes::subscribe(ClusterTime from) {
  drop_wanted_ = false;
  if (subscribed()) return;
  if (owes_nothing()) began_by_era_ = UINT32_MAX;
  if (!owes_nothing()) windows_.back().to = std::min(windows_.back().to, from);
  if (windows_.size() == kMaxWindows) {
    windows_[1].from = windows_[0].from;  // so it names a few frames that it need not
    windows_.erase(windows_.begin());
  }
  windows_.push_back({from});
  announced_ = false;
}

void OwedTimes::announce() {
  if (windows_.size() == 1) began_by_era_ = rules_.present_era;
  announced_ = true;
}

bool OwedTimes::unsubscribe() {
  if (!subscribed()) return false;
  drop_wanted_ = announced_;
  if (std::exchange(announced_, true)) return false;
  windows_.pop_back();
  return true;
}

void OwedTimes::drop_at(const Group& group) {
  windows_.back().to = rules_.order.true_place_of(group.instant);
  drop_wanted_ = false;
  dropped_in_era_ = group.era;
  dropped_by_era_ = 0;
}

// A later era has stamped its last frame without vouching for it, and its encoder may still hold more of those.
bool OwedTimes::may_bring_frames_from_before_the_drop(const Lane& lane) const {
  if (lane.place.is_vouched_for) return false;
  return lane.supply.first_needed() < lane.supply.listed().entries ||
         (lane.era > dropped_in_era_ && lane.own_reach() < dropped_by_);
}

// A window that cannot be accounted for stays until the output closes. A gap to the end of the run would settle it, but
// would also name frames that a later subscription releases.
void OwedTimes::retire(std::list<Lane>& lanes, ClusterTime runs_known_through, ClusterTime covered_through,
                       const OwedMisdatedRuns& misdated) {
  if (std::exchange(dropped_by_era_, rules_.present_era) != rules_.present_era) dropped_by_ = rules_.now;
  while (!owes_nothing() && !windows_.front().open()) {
    const ClusterTime to = windows_.front().to;
    // An output that waits for a run drops it a few nanoseconds past its reach, which leaves no room for a frame.
    const ClusterTime reach_needed = to - kInstantGrain;
    const auto is_past_it = [&](const Lane& lane) {
      // Only a header tells whether a later time is that of a later era, which may have stamped an earlier frame.
      const std::deque<Step>& steps = lane.supply.steps();
      if (steps.empty())
        return (lane.supply.is_used_up() && !lane.has_vanished) ||
               (lane.own_reach() >= reach_needed && !may_bring_frames_from_before_the_drop(lane));
      const bool is_vouched_for = steps.front().entry != nullptr && rules_.vouch_for(steps.front().entry->header);
      return steps.front().time >= to && (is_vouched_for || claim_on(lane, misdated) == Claim::beyond);
    };
    const bool knows_all_runs = runs_known_through >= to || covered_through >= reach_needed;
    if (!knows_all_runs || !std::ranges::all_of(lanes, is_past_it)) return;
    windows_.erase(windows_.begin());
    began_by_era_ = rules_.present_era;
    for (Lane& lane : lanes) lane.place.is_entered = false;
  }
}

void OwedTimes::clear() {
  windows_.clear();
  drop_wanted_ = false;
}

// Than the subscription. After nodes were restored from a backup, its number may be lower.
bool OwedTimes::is_of_a_newer_era(const EntryHeader& header) const {
  if (began_by_era_ == UINT32_MAX) return false;
  return header.era > began_by_era_ || (header.era == rules_.present_era && header.era != began_by_era_);
}

// A machine that has not heard of a new era stamps its frames before every subscription that began in it. And an era
// that nobody told of our times may have begun below them.
bool OwedTimes::is_of_another_era(const EntryHeader& header) const {
  return header.era < rules_.subscribing_era || is_of_a_newer_era(header);
}

OwedTimes::Claim OwedTimes::claim_on(const Lane& lane, const OwedMisdatedRuns& misdated) const {
  const Step& step = lane.supply.steps().front();
  const EntryHeader* header = nearest_header(step);
  if (step.end_seq <= lane.place.named_before || (step.entry != nullptr && header->kind == EntryKind::end))
    return Claim::none;
  // B-frames that have left need it, wherever a new era has put its time.
  if (step.entry != nullptr && lane.place.is_entered && header->index < lane.references_end()) return Claim::owed;
  const ClusterTime earliest = step.entry != nullptr ? header->instant : step.earliest;
  const ClusterTime latest = step.entry != nullptr ? latest_time_of(*header, lane.supply.steps()) : step.latest;
  if (latest < lane.place.owed_from) return Claim::none;
  if (std::ranges::any_of(windows_, [&](const Window& each) { return each.from <= latest && earliest < each.to; }))
    return Claim::owed;
  if (latest < windows_.front().from && step.entry != nullptr && header->index == 0 &&
      rules_.precedes_unmeasured_jump && misdated.knows(lane.place.run))
    return Claim::owed;
  // Once a run is owed, it is owed by position.
  if (latest < windows_.front().from)
    return lane.place.is_entered || (header != nullptr && is_of_another_era(*header)) ? Claim::owed : Claim::none;
  // A frame that a later era has stamped, but not vouched for, may have been captured before its camera was dropped.
  const bool is_doubtful = header != nullptr && !rules_.vouch_for(*header);
  if (earliest >= windows_.back().to) return is_doubtful && header->era > dropped_in_era_ ? Claim::owed : Claim::beyond;
  return is_doubtful ? Claim::owed : Claim::none;
}

}  // namespace framealign
