#pragma once

#include "playout/complete/merge_front.h"
#include "playout/complete/resume_trail.h"
#include "playout/ledger/ledger_reader.h"

namespace framealign {

// One camera at a complete output: merges its runs into groups, so that each frame leaves or is named once, in order.
class CameraMerge {
 public:
  struct Outlook {
    ClusterTime watermark = ClusterTime::max();  // it has every frame to release at or before this
    ClusterTime event = ClusterTime::max();      // it needs a group at this instant
    bool wants_sweep = false;                    // it has something for a group at any instant
  };
  enum class Closing : uint8_t {
    replay,    // it ends wherever it is
    recorder,  // a running camera just ends, but a take that is over is meant to be whole
    behind,    // it has yet to reach frames that it is meant to have
  };

  CameraMerge(TrackState state, uint32_t number, const MergeRules& rules);
  CameraMerge(const CameraMerge&) = delete;
  CameraMerge& operator=(const CameraMerge&) = delete;

  void subscribe(ClusterTime from);
  void unsubscribe();
  void note_subscribed_by(uint32_t era);  // after a restart from a cursor
  bool subscribed() const { return owed_.subscribed(); }
  bool owes_nothing() const { return owed_.owes_nothing(); }
  ClusterTime earliest_new_start() const { return owes_nothing() ? ClusterTime(1ns) : owed_.windows().back().to; }

  void add_to(LedgerQuery& query) const {
    if (!owes_nothing()) runs_.add_to(query);
  }
  // Says whether it needs a listing from earlier on.
  bool reach_back(const Listing& listing, const View& view) {
    return !owes_nothing() && runs_.reach_back(listing, view);
  }
  void follow(const Listing& listing, const Patience& patience);
  void note_runs_forgotten() { runs_.note_runs_forgotten(); }
  // Asks for a little of each run, and says whether there was any.
  bool fetch(LedgerReader& reader, const RunSupply::Limits& limits,
             const std::function<void(uint32_t era)>& on_fetched);

  Outlook outlook();
  void seal(Group& group, const Patience& patience);
  void close(Group& group, Closing how, const Patience& patience);

  bool is_stuck() const;  // on entries that are not held, just where the output is
  bool is_held_up_by_members() const;
  bool awaits_references() const;  // of frames that left before it resumed
  Patience::Mark backlog_moved() const { return runs_.backlog_moved(); }
  bool has_runs() const { return !runs_.lanes().empty() || !runs_.remembered().empty(); }
  Duration lag() const { return lag_; }  // how far behind the present it must stay to have its next frame
  const Camera& camera() const { return camera_; }
  TrackState state() const;
  void add_to(Hold& hold) const;
  ClusterTime oldest_unfetched() const;  // of the frames that the nodes hold for it

 private:
  using Claim = OwedTimes::Claim;

  Claim claim_on(const Lane& lane) const { return owed_.claim_on(lane, runs_.misdated()); }
  void name_unknown_runs(Group& group);
  void name_the_rest(Lane& lane, Closing how, const Patience& patience, Group& group);
  void skip_unowed();
  void account_through(ClusterTime time, Group& group);
  void take_unowed(Lane& lane);
  void trim_lead_in();
  void name_skipped_start(Lane& lane, Group& group);
  void take_owed(Lane& lane, Group& group);
  void give_beside_group(const Lane& lane, const Frame& frame, Group& group) const;
  std::optional<GapReason> objection_to(const Lane& lane, const Group& group) const;
  GapReason reason_for_being_passed(const Lane& lane, const EntryHeader& header) const;
  GapReason reason_for_passed_hole(const Lane& lane) const;
  void name_missing(Lane& lane, Group& group);
  void note_missed(Range frames, GapReason reason);

  Camera camera_;
  const MergeRules& rules_;
  OwedTimes owed_;
  CameraRuns runs_{camera_, rules_, owed_};
  SourceChoice choice_{rules_, runs_};
  MergeFront front_{rules_, runs_, choice_};
  std::vector<MissedRange> missed_;
  bool missed_uncounted_ = false;
  ResumeTrail trail_;
  std::vector<RunId> strays_;   // that a cursor of an earlier release still owed a gap
  std::vector<Frame> lead_in_;  // for an instant picture, until the camera is announced
  Duration lag_{};
};

}  // namespace framealign
