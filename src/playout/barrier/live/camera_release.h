#pragma once

#include <optional>

#include "playout/barrier/live/blame.h"
#include "playout/barrier/live/known_runs.h"
#include "playout/barrier/live/windows.h"

namespace framealign {

// One camera at one live output: the decision for each frame, in capture order.
class CameraRelease {
 public:
  struct Outlook {
    std::optional<ClusterTime> release;  // the instant of the next frame that will be released
  };

  CameraRelease(TrackState state, uint32_t number, const ReleaseRules& rules);
  CameraRelease(const CameraRelease&) = delete;
  CameraRelease& operator=(const CameraRelease&) = delete;
  ~CameraRelease() = default;

  void subscribe(ClusterTime from);
  void unsubscribe();
  void move_start(ClusterTime to);  // of a subscription that has yet to begin
  bool subscribed() const { return windows_.subscribed(); }
  bool has_closed_window() const { return windows_.has_closed_window(); }
  bool owes_nothing() const { return windows_.owes_nothing(); }
  std::optional<ClusterTime> unannounced_start() const { return windows_.unannounced_start(); }

  void accept(Entry entry, std::optional<LeftOut> left_out);
  void note_agent(AgentState agent, RunId newest_run);
  void note_standby() { has_standby_ = true; }
  bool has_standby() const { return has_standby_; }
  // A silent machine may have captured runs from then on. It is `its_own` if the camera was last there.
  void note_unheard_from(ClusterTime time, bool its_own) {
    unheard_from_ = time;
    own_machine_is_unheard_ = its_own;
  }
  void enter_era(ClusterTime present);
  void note_subscribed_by(uint32_t era) { windows_.note_subscribed_by(era); }
  void judge_again() { outlook_.reset(); }  // the rules have changed

  bool misses_next_frame();
  const Outlook& outlook();
  // Adds this camera's part to the group. Returns whether the group leaves without it because it is behind.
  // While `blind`, no store is heard, so `newest_run` may be out of date.
  bool seal(Group& group, RunId newest_run, bool blind = false);
  // Ends the subscription with this group, and names whatever may still be unaccounted for.
  void close(Group& group, RunId newest_run);

  // In place of subscribing and sealing, at a relay. That releases nothing, and only keeps its place in the log.
  void follow_from(Position next, ClusterTime from);
  void pass_on(std::optional<Position> first_on_offer);
  void stop_following();

  const Camera& camera() const { return camera_; }
  const TrackState& state() const { return state_; }
  const Hand& hand() const { return hand_; }
  KnownRuns& runs() { return runs_; }
  Blame& blame() { return blame_; }
  const Blame& blame() const { return blame_; }
  bool came_in_time(ClusterTime instant) const {
    return latest_missed_ == ClusterTime{} && blame_.came_in_time(instant);
  }
  Position first_needed() const { return std::max(state_.progress.next(), lead_in_from_); }
  size_t read_ahead_before(Position position) const;  // entries in hand that groups can take without further ones

 private:
  enum class Fate : uint8_t { ignore, decode_only, gap, late_reference, release };
  struct Verdict {
    Fate fate = Fate::ignore;
    GapReason reason = GapReason::late;
  };
  struct LastEntry {
    RunId run = 0;
    ClusterTime instant{};
    uint64_t next_seq = 0;
  };

  static bool reaches_decoder(Fate fate) { return fate != Fate::ignore && fate != Fate::gap; }
  LogWalk new_walk() const { return {hand_, rules_, state_.progress}; }
  void note_keyframe(const EntryHeader& header);
  bool may_pass(const Progress& progress, const Hole& hole) const;
  Verdict judge(const LogWalk& walk, const InHand& item) const;
  bool takes_late_references_from(ClusterTime instant) const;
  bool is_late_reference(const LogWalk& walk, const InHand& item) const;
  bool awaits_late_reference(const LogWalk& walk, const Hole& hole, ClusterTime time) const;
  GapReason reason_for_passed(const LogWalk& walk, const InHand& item) const;
  Verdict judge_outside_windows(const LogWalk& walk, const InHand& item) const;
  Verdict verdict_in(const Group& group, const InHand& item, Verdict verdict) const;
  bool is_useful_lead_in(const EntryHeader& header) const;

  void account_through(ClusterTime time, Group& group);
  void note_last_entry(const EntryHeader& header);
  void carry_out(LogWalk& walk, const InHand& item, Verdict verdict, Group& group);
  void name_with_frame(const InHand& item, GapReason reason, Group& group);
  uint64_t end_of_overlap(const Progress& progress, const Hole& hole) const;
  uint64_t first_owed(const Progress& progress, const Hole& hole, const Window& window);
  void name_hole(const Progress& progress, const Hole& hole, Group& group);
  void name_hole_past_its_era(const Hole& hole, uint64_t first, uint64_t end, Group& group) const;
  void name_rest_of_run(const Progress& progress, const Hole& hole, Group& group);
  void open_window(ClusterTime from);
  void pass_unnamed(const Progress& progress, const Hole& hole);
  void name_hole_of_earlier_era(const Progress& progress, const Hole& hole, Group& group);
  void name_runs_before(RunId end, RunId after, GapReason reason, Group& group);
  bool may_still_be_sending(RunId run, RunId successor) const;
  GapReason reason_for_run(RunId unseen, RunId reached) const;
  void note_any_new_agent(const Progress& progress, const Hole& hole, Group& group);

  bool next_frame_is_beyond(ClusterTime time) const;
  bool knows_next_frame(RunId newest_run) const;
  bool may_have_unheard_runs() const;
  void retire_windows(Group& group, RunId newest_run, bool blind);
  void wind_up(Group& group);
  void name_the_rest(Group& group, RunId newest_run);
  void name_later_runs(RunId newest_run, GapReason reason, Group& group);
  void name_unheard_runs(Group& group);
  void forget_subscription(Group& group);

  TrackState state_;
  Camera camera_;
  const ReleaseRules& rules_;
  Hand hand_{state_.progress};
  Windows windows_{state_, rules_};
  KnownRuns runs_{state_};
  FrameAccount account_{camera_, state_};
  Blame blame_{state_, rules_, account_};
  Position lead_in_from_;  // the last keyframe before the subscription, for an instant picture
  uint64_t keyframes_in_a_row_ = 0;
  bool agent_is_alive_ = false;
  bool has_standby_ = false;
  RunId displaced_before_ = 0;       // earlier runs had lost the air before the subscription began
  std::optional<RunId> free_after_;  // the newest run when no agent last had the name
  ClusterTime unheard_from_ = ClusterTime::max();
  bool own_machine_is_unheard_ = false;
  std::optional<uint32_t> last_era_;  // of the entry before `progress`
  LastEntry last_entry_;
  bool last_was_unsynced_ = false;
  ClusterTime marked_late_at_{};
  ClusterTime latest_missed_{};  // of the frames that the present group names as late
  std::optional<Outlook> outlook_;
};

}  // namespace framealign
