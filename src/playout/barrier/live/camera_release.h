#pragma once

#include <deque>
#include <optional>

#include "base/wire/store_messages.h"
#include "playout/barrier/live/encoder_lag.h"
#include "playout/output/cursor.h"
#include "playout/output/group.h"
#include "playout/output/true_order.h"

namespace framealign {

// What is the same for all of an output's cameras.
struct ReleaseRules {
  ClusterTime sealed{};                       // nothing at or before this instant can be released any more
  Duration due_at_age = Duration::max();      // a live output's delay
  Duration oldest_in_time = Duration::max();  // a frame that reached no store younger than this was late
  uint32_t era = 0;                           // the only era that may be released, or 0 for any
  EraChange change;                           // and what it leaves to the era before
  uint32_t coming_era = 0;                    // and the one that the time is about to jump to
  uint32_t jumped_era = 0;  // live: its frames from before the jump are out of order, even until the skip is measured
  ClusterTime jumped_at{};
  TrueOrder order;
  uint32_t subscribing_era = 0;  // whose present the subscriptions start from, or 0 if they start at a given instant
  uint32_t present_era = 0;      // of a group's `due`
  bool decode_order = false;
  bool instant_picture = false;
  bool keep_doubtful = false;  // unaligned frames that have a true bound, and are in time

  bool vouch_for(const EntryHeader& frame) const { return frame.is_placed() && admit_era_of(frame); }
  bool admit_era_of(const EntryHeader& frame) const {
    const bool in_force =
        era == 0 || frame.era == era || frame.era == coming_era || change.leaves_to(frame.era, frame.instant);
    const bool backdated = (frame.era == jumped_era && frame.instant + kInstantGrain < jumped_at) ||
                           (frame.era == era && change.jumps && frame.instant + kInstantGrain < change.from);
    return in_force && !backdated && order.admits(frame);
  }
  // Whether such a frame may have been timed by an era that had ended. Otherwise we have merely gone past it.
  bool outlived_its_era(uint32_t its_era, ClusterTime instant) const {
    if (its_era >= era || (!change.jumps && change.leaves_to(its_era, instant))) return false;
    return !order.precedes_jumps(its_era, instant, jumped_era);
  }
};

// One camera at one output: the entries in hand, and the decision for each frame, in capture order.
class CameraRelease {
 public:
  // Entries that are not in hand, with later ones that are.
  struct Hole {
    Position resume;      // where the log goes on
    ClusterTime due{};    // the time of the first entry in hand after it
    ClusterTime reach{};  // its frames are earlier than this
    FrameRate rate;
    uint64_t first_in_hand = 0;  // where the bundle of that entry starts
    uint32_t era = 0;            // of that entry
    bool ends_run = false;
    bool of_orphans = false;
    bool vouched_for = true;
    bool sent_late = false;             // that entry left its encoder after it was due
    Duration doubt{};                   // how much later than `due` it may have been captured
    bool followed = true;               // by an entry in hand; the rest of a bundle may just be on its way
    uint64_t not_yet_due = UINT64_MAX;  // the first seq that is given up early, with the rest of its bundle
  };
  struct Outlook {
    std::optional<ClusterTime> release;  // the instant of the next frame that will be released
    // Without a `release`: where the entries in hand run out, and the hole there, if there is one.
    Progress stop;
    std::optional<Hole> hole;
  };

  CameraRelease(TrackState state, uint32_t number, const ReleaseRules& rules);

  void subscribe(ClusterTime from);
  void unsubscribe();
  bool subscribed() const { return !state_.windows.empty() && state_.windows.back().open(); }
  bool has_closed_window() const { return !state_.windows.empty() && !state_.windows.front().open(); }
  bool owes_nothing() const { return state_.windows.empty(); }
  std::optional<ClusterTime> unannounced_start() const;

  void accept(Entry entry, std::optional<LeftOut> left_out);
  // Some store holds entries of it. It is `owed` if they are known to reach into the subscription.
  void note_run(RunId run, bool owed = false);
  void note_held(Range range, ClusterTime listening_by);  // by a store that has run without a break since then
  void note_forgotten_runs();                             // there may have been some that no store can tell of
  void note_agent(AgentState agent, RunId newest_run);
  void note_displaced(std::vector<RunId> runs) { displaced_ = std::move(runs); }  // as in Presence
  // A silent machine may have captured runs from then on. It is `its_own` if the camera was last there.
  void note_unheard_from(ClusterTime time, bool its_own) {
    unheard_from_ = time;
    own_machine_is_unheard_ = its_own;
  }
  // Call for each second in which enough stores are heard. Runs that were passed long before are then forgotten.
  void note_second_in_touch();
  void note_dropped(Range range) { dropped_.add(range); }
  void enter_era(ClusterTime present);
  void note_subscribed_by(uint32_t era) { began_by_era_ = era; }  // after a restart from a cursor
  void judge_again() { outlook_.reset(); }                        // the rules have changed

  bool misses_next_frame();

  // The facts that say whose fault a missing frame is. Without one, it is only `missed`.
  void note_arrival(const EntryHeader& header, ArrivalAge age);
  void note_in_time(Range range) { in_time_.add(range); }
  void note_spoken_through(ClusterTime time) { spoken_through_ = time; }  // stores have said which came in time
  void note_output_hindered(ClusterTime falling_due) { hindered_at_ = falling_due; }  // by its process or its links
  void begin_lapse(ClusterTime from);
  void end_lapse(ClusterTime horizon);  // the stores have now spoken of all that they have not overwritten
  void note_store_began(Duration ago);
  bool in_lapse() const { return state_.lapse.open(); }
  bool came_in_time(ClusterTime instant) const;  // the frame of this instant, by some store's word
  bool encoder_is_slow() const { return past_due_.lasts(); }
  bool sends_in_time() const { return !past_promise_.lasts(); }

  const Outlook& outlook();
  // Adds this camera's part to the group. Returns whether the group leaves without it because it is behind.
  // While `blind`, no store is heard, so `newest_run` may be out of date.
  bool seal(Group& group, RunId newest_run, bool blind = false);
  // Ends the subscription with this group, and names whatever may still be unaccounted for.
  void close(Group& group, RunId newest_run);

  const Camera& camera() const { return camera_; }
  const TrackState& state() const { return state_; }
  Position first_needed() const { return std::max(state_.progress.next(), lead_in_from_); }
  size_t in_hand_before(Position position) const;
  size_t read_ahead_before(Position position);       // of those, the ones that groups can take without further entries
  bool has_hole_in_hand() const;                     // in the run that it has reached
  ClusterTime time_before(Position position) const;  // of the last entry in hand before it
  Position last_in_hand_by(ClusterTime time) const;  // its bundle's end, or the next that it needs
  ClusterTime reach_of_hand() const;                 // the latest instant of its last bundle
  std::vector<EntryHeader> frames_in_hand() const;

 private:
  struct InHand {
    Entry entry;
    bool has_payload = true;
    bool came_late = false;
    bool shed = false;
  };
  struct Walk {
    Progress progress;
    size_t at = 0;  // the current bundle's place in `hand_`
  };
  enum class Fate : uint8_t { ignore, decode_only, gap, release };
  struct Verdict {
    Fate fate = Fate::ignore;
    GapReason reason = GapReason::late;
  };

  // The next entry in capture order, or else the hole in its way, or else nothing.
  const InHand* next_entry(const Walk& walk, std::optional<Hole>& hole) const;
  Hole hole_at(const EntryHeader& head, Position resume, ClusterTime due, ClusterTime reach) const;
  bool sent_late(const EntryHeader& frame) const { return std::chrono::microseconds(frame.age_us) > rules_.due_at_age; }
  bool may_pass(const Progress& progress, const Hole& hole) const;
  void pass(Walk& walk, const Hole& hole) const;
  Verdict judge(const Walk& walk, const InHand& item) const;
  Verdict judge_outside_windows(const Walk& walk, const InHand& item) const;
  bool admits_era(const Walk& walk, const EntryHeader& header) const;
  bool references_are_given(const Walk& walk, const EntryHeader& header) const;
  static void step_over(Walk& walk, const EntryHeader& header, Fate fate);

  void account_through(ClusterTime time, Group& group);
  void note_last_entry(const EntryHeader& header);
  Verdict verdict_in(const Group& group, const InHand& item, Verdict verdict) const;
  void carry_out(Walk& walk, const InHand& item, Verdict verdict, Group& group);
  uint64_t first_owed(const Progress& progress, const Hole& hole, const Window& window);
  void name_hole(const Progress& progress, const Hole& hole, Group& group);
  void name_with_frame(const InHand& item, GapReason reason, Group& group) const;
  void give_beside_group(const InHand& item, Group& group) const;
  void name_late_part(const Hole& hole, uint64_t first, uint64_t end, Group& group) const;
  void name_rest_of_run(const Progress& progress, GapReason reason, Group& group) const;
  void name_runs_before(RunId end, RunId after, GapReason reason, Group& group);
  void name_whole_run(RunId run, GapReason reason, Group& group) const;
  uint64_t references_end(const Walk& walk) const;
  void offer_pending_references(Walk& walk, Group& group) const;
  bool is_useful_lead_in(const EntryHeader& header) const;
  bool next_frame_is_beyond(ClusterTime time) const;
  void wind_up(Group& group);
  void name_the_rest(Group& group, RunId newest_run);
  void name_later_runs(RunId newest_run, GapReason reason, Group& group);
  void forget_subscription(Group& group);
  void name_unseen(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const;
  void name_by_arrival(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const;
  void add_gap(Group& group, RunId run, uint64_t first, uint64_t last, GapReason reason) const;
  void note_any_new_agent(const Progress& progress, const Hole& hole, Group& group);
  bool was_released(RunId run) const;
  void name_unheard_runs(Group& group);
  void remember_run(RunId run);
  void forget_runs_before(RunId run);
  const Window* first_window_in(ClusterTime after, ClusterTime before) const;
  bool may_be_subscribed_in(uint32_t era) const;
  bool is_below_its_start(uint32_t era, ClusterTime instant) const;
  void stretch_window_over(const EntryHeader& next, ClusterTime present);
  void name_hole_of_earlier_era(const Progress& progress, const Hole& hole, Group& group);
  void note_keyframe(const EntryHeader& header);
  void follow_encoder(const EntryHeader& header);
  Lapse blamed_lapse() const;
  ClusterTime proven_late_through() const;
  bool lapse_is_our_own() const { return hindered_at_ && *hindered_at_ >= state_.lapse.from; }
  void take_blame_if_hindered(ClusterTime falling_due);
  GapReason reason_in_lapse() const { return lapse_is_our_own() ? GapReason::slow_output : GapReason::missed; }
  GapReason reason_for_missing(const EntryHeader& header) const;
  GapReason reason_for_shed(const EntryHeader& header, bool came_late) const;
  GapReason reason_for_unseen(GapReason reason, ClusterTime from, ClusterTime through) const;
  GapReason reason_for_later_runs() const;
  GapReason reason_for_displaced(RunId run) const;
  bool knows_next_frame(RunId newest_run) const;
  bool may_have_unheard_runs() const;
  void retire_windows(Group& group, RunId newest_run, bool blind);

  TrackState state_;
  Camera camera_;
  const ReleaseRules& rules_;
  std::deque<InHand> hand_;        // by position, from the current bundle on
  std::vector<RunId> runs_ahead_;  // that some store holds entries of, in order
  RangeSet dropped_;
  RangeSet held_ahead_;    // of `runs_ahead_`, by stores that know when they came
  RangeSet in_time_;       // seqs, by some store's word
  Position lead_in_from_;  // the last keyframe before the subscription, for an instant picture
  bool agent_is_alive_ = false;
  std::vector<RunId> released_runs_;  // each is the last of its tenure; from the one that has been reached
  std::vector<RunId> displaced_;
  ClusterTime unheard_from_ = ClusterTime::max();
  bool own_machine_is_unheard_ = false;
  ClusterTime ages_forgotten_through_{};
  ClusterTime spoken_through_ = ClusterTime::max();
  std::optional<ClusterTime> hindered_at_;
  Position hindered_before_;  // by seq: those that came in time were on their way while the output was hindered
  ClusterTime entered_era_at_{};
  std::optional<uint32_t> last_era_;  // of the entry before `progress`
  bool last_was_unsynced_ = false;
  uint32_t began_by_era_ = UINT32_MAX;         // the first window's start is no time of a later one
  uint32_t dropped_in_era_ = 0;                // the last closed window's end is a time of this era
  std::optional<ClusterTime> stretched_from_;  // its end, before stretch_window_over() moved it
  uint32_t seconds_in_touch_ = 0;
  RunId next_forgetting_ = 0;
  uint32_t runs_may_turn_up_until_ = 0;  // by `seconds_in_touch_`
  EncoderLag past_due_;
  EncoderLag past_promise_;  // beyond `oldest_in_time`
  ClusterTime marked_late_at_{};
  ClusterTime latest_missed_{};  // of the frames that the present group names as late
  std::optional<Outlook> outlook_;
};

}  // namespace framealign
