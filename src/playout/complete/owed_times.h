#pragma once

#include <list>

#include "playout/complete/lane.h"
#include "playout/complete/owed_misdated_runs.h"

namespace framealign {

// A camera's subscriptions at a complete output, and which steps of its runs they are owed.
class OwedTimes {
 public:
  enum class Claim : uint8_t { none, owed, beyond };

  OwedTimes(const TrackState& state, const MergeRules& rules)
      : rules_(rules), windows_(state.windows), announced_(state.announced), drop_wanted_(state.drop_wanted) {}

  void subscribe(ClusterTime from);
  void note_subscribed_by(uint32_t era) { began_by_era_ = era; }
  void announce();
  bool unsubscribe();  // true if that takes back a subscription that was never announced
  void drop_at(const Group& group);
  void retire(std::list<Lane>& lanes, ClusterTime runs_known_through, ClusterTime covered_through,
              const OwedMisdatedRuns& misdated);
  void clear();

  const std::vector<Window>& windows() const { return windows_; }
  bool owes_nothing() const { return windows_.empty(); }
  bool subscribed() const { return !windows_.empty() && windows_.back().open(); }
  bool is_announced() const { return announced_; }
  bool wants_drop() const { return drop_wanted_; }

  Claim claim_on(const Lane& lane, const OwedMisdatedRuns& misdated) const;  // its next step
  bool is_of_a_newer_era(const EntryHeader& header) const;
  bool is_of_another_era(const EntryHeader& header) const;

 private:
  bool may_bring_frames_from_before_the_drop(const Lane& lane) const;

  const MergeRules& rules_;
  std::vector<Window> windows_;  // a closed one stays until all its frames are accounted for
  bool announced_;               // the last window's `added` has been given
  bool drop_wanted_;
  uint32_t began_by_era_ = UINT32_MAX;  // the first window's start is no time of a later era
  uint32_t dropped_in_era_ = 0;
  ClusterTime dropped_by_{};  // a time of the era `dropped_by_era_` that is after the last drop
  uint32_t dropped_by_era_ = 0;
};

}  // namespace framealign
