#pragma once

#include <list>
#include <map>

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
  RangeSet kept() const;  // as a hold says it

  bool reach_back(const Listing& listing, const View& view);  // says whether it needs a listing from earlier on
  void follow(const Listing& listing, const Patience& patience);
  void note_unheard_runs() { owes_unheard_runs_ = true; }
  void name_unheard_runs(Group& group);
  void retire_lanes(const Patience& patience, Group& group);
  void put_lanes_aside();

  std::list<Lane>& lanes() { return lanes_; }
  const std::list<Lane>& lanes() const { return lanes_; }
  const std::map<RunId, RunPlace>& remembered() const { return remembered_; }
  MisdatedRuns& misdated() { return misdated_; }
  const MisdatedRuns& misdated() const { return misdated_; }
  ClusterTime owed_from() const { return std::max(owed_.windows().front().from, forgotten_before_); }

 private:
  bool is_in_a_lane(RunId run) const;
  bool has_lane_for(RunId run, const ListedRun& listed);  // it makes one if the run is owed
  void note_off_air(RunId run);
  void rank_lanes();
  void go_on_behind_hole(std::list<Lane>::iterator lane, const Patience& patience);
  void look_for_amnesia(const Listing& listing);

  const Camera& camera_;
  const MergeRules& rules_;
  const OwedTimes& owed_;
  std::list<Lane> lanes_;                 // from the highest rank
  std::map<RunId, RunPlace> remembered_;  // runs that are finished, or that an earlier subscription had
  ClusterTime forgotten_before_{};        // finished runs that ended before this are no longer remembered
  std::vector<RunId> passed_over_;        // by their manifests they could be owed, but they are not
  MisdatedRuns misdated_;
  RunId forgotten_by_nodes_ = 0;  // though the output has had frames of it
  bool owes_unheard_runs_ = false;
};

}  // namespace framealign
