#pragma once

#include <list>
#include <map>

#include "playout/complete/forgotten_runs.h"
#include "playout/complete/owed_times.h"

namespace framealign {

// Which runs of a camera a complete output is on its way through, and which it has finished with.
class CameraRuns {
 public:
  CameraRuns(const Camera& camera, const MergeRules& rules, const OwedTimes& owed)
      : camera_(camera), rules_(rules), owed_(owed) {}

  void resume(const CameraPlaces& places);
  void add_to(CameraPlaces& places) const;
  void add_to(LedgerQuery& query) const;
  void add_to(HeldCamera& held) const;  // while it is subscribed

  bool reach_back(const Listing& listing, const View& view);  // says whether it needs a listing from earlier on
  void follow(const Listing& listing, const Patience& patience);
  void note_runs_forgotten() { owes_forgotten_gap_ = true; }  // by the nodes, so none may be left to tell of them
  bool owes_a_gap_for_unknown_runs() const { return owes_untraceable_gap_ || owes_forgotten_gap_; }
  void name_unknown_runs(Group& group);
  bool retire_lanes(const Patience& patience, Group& group);  // says whether it named a run that has vanished
  void put_lanes_aside();

  std::list<Lane>& lanes() { return lanes_; }
  const std::list<Lane>& lanes() const { return lanes_; }
  const std::map<RunId, RunPlace>& remembered() const { return remembered_; }
  OwedMisdatedRuns& misdated() { return misdated_; }
  const OwedMisdatedRuns& misdated() const { return misdated_; }
  ClusterTime rivals_listed_through() const { return rivals_listed_through_; }  // if it has several sources
  Patience::Mark backlog_moved() const { return backlog_moved_; }

 private:
  ClusterTime owed_from() const { return std::max(owed_.windows().front().from, forgotten_before_); }
  bool is_in_a_lane(RunId run) const;
  bool has_finished(RunId run) const;
  bool would_skip_owed_frames(const Lane& lane, const Listing& listing) const;
  bool has_lane_for(RunId run, const ListedRun& listed, const Listing& listing);  // it makes one if the run is owed
  void note_off_air(RunId run);
  void rank_lanes();
  void go_on_behind_hole(std::list<Lane>::iterator lane, const Patience& patience);
  void follow_unlisted(const Listing& listing);
  void follow_rivals(const Listing& listing);
  void follow_vanished(Lane& lane, const Listing& listing, const Patience& patience) const;
  void follow_upgrade(Lane& lane, const Patience& patience) const;

  const Camera& camera_;
  const MergeRules& rules_;
  const OwedTimes& owed_;
  std::list<Lane> lanes_;                 // from the highest rank
  std::map<RunId, RunPlace> remembered_;  // runs that are finished, or that an earlier subscription had
  ClusterTime forgotten_before_{};        // finished runs that ended before this are no longer remembered
  std::vector<RunId> passed_over_;        // by their manifests they could be owed, but they are not
  OwedMisdatedRuns misdated_;
  ForgottenRuns forgotten_;
  ClusterTime listed_through_{};  // it has heard of each run from before this, or has given a gap for them
  ClusterTime rivals_listed_through_ = ClusterTime::max();
  bool owes_untraceable_gap_ = false;
  bool owes_forgotten_gap_ = false;
  Patience::Mark backlog_moved_{};
};

}  // namespace framealign
