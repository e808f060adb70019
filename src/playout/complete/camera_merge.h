#pragma once

#include <list>
#include <map>

#include "base/core/lifetime.h"
#include "playout/complete/forgotten_runs.h"
#include "playout/complete/misdated_runs.h"
#include "playout/complete/patience.h"
#include "playout/complete/resume_trail.h"
#include "playout/complete/run_supply.h"
#include "playout/ledger/ledger_reader.h"
#include "playout/output/cursor.h"
#include "playout/output/group.h"
#include "playout/output/true_order.h"

namespace framealign {

// What is the same for all of a complete output's cameras.
struct MergeRules {
  ClusterTime sealed{};  // nothing at or before this instant can be released any more
  ClusterTime now{};
  ClusterTime unknown_runs_after{};  // as far as the output waits for them
  // The rings are about to overwrite the output's frames up to here, so waiting any further back would lose more than
  // it saves.
  ClusterTime floor{};
  ClusterTime horizon{};  // they have already overwritten frames up to here
  Patience::Mark run_for{};
  Patience::Mark backlog_moved{};  // when an agent last saved frames that the output was waiting for
  TrueOrder order;
  uint32_t present_era = 0;
  uint32_t subscribing_era = 0;  // whose present the subscriptions start from, or 0 if they start at a given instant
  bool has_silent_member = false;
  bool is_replay = false;
  bool decode_order = false;
  bool instant_picture = false;
  bool keep_unaligned = false;

  bool vouch_for(const EntryHeader& frame) const { return frame.is_placed() && order.admits(frame); }
};

// One run on its way through the merge.
struct Lane {
  enum class Wait : uint8_t {
    fetching,  // for entries that are held, or for none
    awaiting,  // for entries that are not held, and the output waits too
    passed,    // for those still, but the output has gone on
  };

  // Whom it has to wait for. Each has a whole patience of its own.
  enum class Cause : uint8_t { encoder, agent, nodes };

  Lane(const RunPlace& start, const MergeRules& rules)
      : place(start), supply(start, rules.keep_unaligned || start.is_left_behind()) {}

  auto rank() const { return std::pair(place.on_air, place.run); }
  bool is_finished() const { return supply.has_ended() && supply.steps().empty(); }

  RunPlace place;  // just after its last step that was taken
  RunSupply supply;
  Wait wait = Wait::fetching;
  Stretch obstacle;
  uint64_t lacking = 0;     // as of the last listing
  uint64_t held_until = 0;  // likewise: where its last stretch begins
  Cause cause = Cause::encoder;
  std::optional<Patience::Mark> progressed;     // or when that cause arose
  std::optional<Patience::Mark> wanting_since;  // it has lacked entries, or been below the floor
  uint32_t era = 0;                             // of its last step that was taken
  bool is_hurried = false;    // it is below the floor, and not merely waiting to hear that its entries have expired
  bool has_vanished = false;  // the nodes know nothing of its run, whose end it has not seen
  // Its cursor had it open, with no manifest, as earlier releases did. Its machine may have more of it in a spool.
  bool awaits_upgrade = false;
  Lifetime lifetime;
};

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

  void subscribe(ClusterTime from);
  void unsubscribe();
  void note_subscribed_by(uint32_t era);  // after a restart from a cursor
  bool subscribed() const { return !windows_.empty() && windows_.back().open(); }
  bool owes_nothing() const { return windows_.empty(); }
  ClusterTime earliest_new_start() const { return owes_nothing() ? ClusterTime(1ns) : windows_.back().to; }

  void add_to(LedgerQuery& query) const;
  bool reach_back(const Listing& listing, const View& view);  // says whether it needs a listing from earlier on
  void follow(const Listing& listing, const Patience& patience);
  void note_runs_forgotten() { owes_forgotten_gap_ = true; }  // by the nodes, so none may be left to tell of them
  // Asks for a little of each run, and says whether there was any.
  bool fetch(LedgerReader& reader, const RunSupply::Limits& limits,
             const std::function<void(uint32_t era)>& on_fetched);

  Outlook outlook();
  void seal(Group& group, const Patience& patience);
  void close(Group& group, Closing how, const Patience& patience);

  bool is_stuck() const;  // on entries that are not held, just where the output is
  bool is_held_up_by_members() const;
  bool awaits_references() const;  // of frames that left before it resumed
  Patience::Mark backlog_moved() const { return backlog_moved_; }
  bool has_runs() const { return !lanes_.empty() || !remembered_.empty(); }
  Duration lag() const { return lag_; }  // how far behind the present it must stay to have its next frame
  const Camera& camera() const { return camera_; }
  TrackState state() const;
  void add_to(Hold& hold) const;
  ClusterTime oldest_unfetched() const;  // of the frames that the nodes hold for it

 private:
  // Where a step lies, as to the subscriptions.
  enum class Claim : uint8_t { none, owed, beyond };

  // camera_merge.cpp: which runs there are, and how far they let the output go.
  bool is_in_a_lane(RunId run) const;
  bool has_lane_for(RunId run, const ListedRun& listed, uint64_t machine);  // it makes one if the run is owed
  void go_on_behind_hole(std::list<Lane>::iterator lane, const Patience& patience);
  void follow_unlisted(const Listing& listing);
  void follow_upgrade(Lane& lane, const Patience& patience) const;
  void follow_encoder(const Patience& patience);
  void follow_expected(const Listing& listing, const Patience& patience);
  void follow_progress(Lane& lane, const Patience& patience);
  void follow_cause(Lane& lane, const Patience& patience) const;
  bool has_reached(const Lane& lane) const;
  void review_wait(Lane& lane, const Patience& patience);
  static GapReason reason_to_go_without(const Stretch& stretch);
  void put_lanes_aside();
  ClusterTime own_reach_of(const Lane& lane) const;
  ClusterTime reach_of(const Lane& lane) const;
  static bool covers(const Lane& lane);
  ClusterTime cover() const;
  ClusterTime watermark() const;
  bool is_inside_bundle() const;
  void name_forgotten_runs(Group& group);
  void name_vanished(Lane& lane, Group& group) const;
  void retire_lanes(const Patience& patience, Group& group);
  void retire_windows(const Patience& patience);
  void name_the_rest(Lane& lane, Closing how, const Patience& patience, Group& group);

  // camera_merge_steps.cpp: what becomes of each step.
  Claim claim_on(const Lane& lane) const;  // its next step
  bool is_of_a_newer_era(const EntryHeader& header) const;
  bool is_of_another_era(const EntryHeader& header) const;
  bool is_due(const Lane& lane, ClusterTime time) const;
  void skip_unowed();
  void account_through(ClusterTime time, Group& group);
  void take_unowed(Lane& lane);
  void take_owed(Lane& lane, Group& group);
  void name_missing(Lane& lane, Group& group);
  void note_missed(Range frames, GapReason reason);
  void begin_step(Lane& lane);
  std::optional<GapReason> objection_to(const Lane& lane, const Group& group) const;
  bool admits_era(const Lane& lane, const EntryHeader& header) const;
  bool is_of_an_overtaken_era(const Lane& lane, const EntryHeader& header) const;
  bool is_superseded(const Lane& lane) const;
  bool is_outranked(const Lane& lane, ClusterTime first, ClusterTime last) const;
  bool has_references(const Lane& lane, bool of_any_kind) const;
  void feed_decoder(Lane& lane, std::vector<Frame>& frames);
  void offer_pending_references(Lane& lane, Group& group) const;
  void step_over(Lane& lane, bool given);
  void note_frame_taken(Lane& lane, const EntryHeader& header, bool given);
  void trim_lead_in();
  void add_gap(Lane& lane, uint64_t first, uint64_t end, GapReason reason, Group& group) const;

  Camera camera_;
  const MergeRules& rules_;
  std::vector<Window> windows_;  // a closed one stays until all its frames are accounted for
  bool announced_ = true;        // the last window's `added` has been given
  bool drop_wanted_ = false;
  Patience::Mark backlog_moved_{};
  std::list<Lane> lanes_;                 // from the highest rank
  std::map<RunId, RunPlace> remembered_;  // runs that are finished, or that an earlier subscription had
  ClusterTime forgotten_before_{};        // finished runs that ended before this are no longer remembered
  std::vector<RunId> passed_over_;        // by their manifests they could be owed, but they are not
  ForgottenRuns forgotten_;
  ClusterTime listed_through_{};  // it has heard of each run from before this, or has given a gap for them
  bool owes_untraceable_gap_ = false;
  bool owes_forgotten_gap_ = false;
  std::vector<MissedRange> missed_;
  bool missed_uncounted_ = false;
  ResumeTrail trail_;
  MisdatedRuns misdated_;
  std::vector<RunId> strays_;  // that a cursor of an earlier release still owed a gap
  Position decoder_at_;        // the last entry of the last whole bundle that the decoder was given
  RunId decoding_ = 0;         // the run of the last frame that it was given
  ClusterTime given_at_{};
  ClusterTime covered_through_{};       // by frames that were vouched for
  std::vector<Frame> lead_in_;          // for an instant picture, until the camera is announced
  uint32_t began_by_era_ = UINT32_MAX;  // the first window's start is no time of a later era
  uint32_t dropped_in_era_ = 0;
  // Where the output last waited for the encoder. If that run ends, the encoder may bring its next frames to a new
  // agent.
  struct Handover {
    RunId run = 0;
    ClusterTime reach{};
    Patience::Mark last_open{};
  };
  std::optional<Handover> handover_;
  ClusterTime expected_from_ = ClusterTime::max();  // an encoder or a pipe may still bring frames from then on
  Duration lag_{};
};

}  // namespace framealign
