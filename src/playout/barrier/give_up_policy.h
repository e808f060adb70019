#pragma once

#include "base/wire/view.h"
#include "playout/barrier/store_poll.h"

namespace framealign {

// Decides when a complete output stops waiting for one camera's missing entries: when the agent has said that it will
// not send them and no store has them, when waiting would cost other cameras their history, or when patience ends.
class GiveUpPolicy {
 public:
  struct Moment {
    MachineTime now;
    ClusterTime cluster_now;
    ClusterTime asked_until;  // the stores have been told to send up to here
    ClusterTime sealed;
    Duration limit;
    bool waits_for_history = false;  // past `limit`, for frames that it would otherwise lose
    bool show_has_ended = false;     // no camera has been on air for `limit`
    ClusterTime hands_reach{};       // the latest entry of any camera, if the show has ended or some camera went down
    bool is_replay = false;
    const View* view = nullptr;
    ClusterTime opened_at{};
    ClusterTime saved_before_restart{};  // for a replay
    bool everyone_is_asked = false;      // the supply is placed at every member
  };
  enum class Outcome : uint8_t { waiting, ask_everyone, gave_up };

  Outcome review(CameraRelease& track, CameraFetcher& supply, const Moment& moment);
  bool has_long_waited(MachineTime now) const;
  // Its run was open when every node stopped, and its machine has not called since. So a replay does not wait for it.
  bool went_down_with_stores() const { return went_down_with_stores_; }
  void stop_waiting_for_machines() { waits_for_machines_ = false; }  // as in Output
  void wait_for_machines() { std::tie(waits_for_machines_, has_passed_silent_machine_) = std::pair(true, false); }
  bool has_passed_silent_machine() const { return has_passed_silent_machine_; }
  // A machine that was only cut off has gone on capturing beside its spare, whose frames those instants belong to.
  bool would_displace_spare(const EntryHeader& header);  // if so, it is to be left out

 private:
  struct Grounds {
    bool is_lost = false;
    bool history_runs_out = false;
    bool overdue = false;
    bool out_of_patience = false;
  };

  struct Takeover {
    uint64_t tenure = 0;
    ClusterTime from{};
  };

  void watch_displaced(CameraRelease& track, const CameraFetcher& supply, const Moment& moment);
  void watch_asking(const CameraFetcher& supply, MachineTime now);
  void watch_agent(CameraRelease& track, const CameraFetcher& supply, MachineTime now);
  bool passes_silent_machine(CameraRelease& track, const CameraFetcher& supply, const Moment& moment);
  bool passes_stop_of_stores(CameraRelease& track, const CameraFetcher& supply, const Moment& moment);
  bool keeps_hole(CameraRelease& track, const CameraFetcher& supply) const;
  void forfeit_through(ClusterTime time, bool expired, CameraRelease& track, const CameraFetcher& supply) const;
  void move_on_through(ClusterTime time, bool expired, CameraRelease& track, const CameraFetcher& supply) const;
  Outcome judge_answers(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                        const Moment& moment, bool agent_may_call);
  bool goes_on_in_doubt(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                        const Moment& moment);
  void name_doubt(CameraRelease& track);
  std::optional<Outcome> judge_runs_between(CameraRelease& track, const CameraFetcher& supply,
                                            const StorePoll::Answers& answers, const Moment& moment, bool heard_enough);
  bool shows_no_life(const CameraFetcher& supply, const StorePoll::Answers& answers, const Moment& moment) const;
  Outcome judge_loss(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                     const Moment& moment);
  Outcome give_up(CameraRelease& track, const CameraFetcher& supply, const StorePoll::Answers& answers,
                  const Moment& moment, Grounds grounds);
  Duration quiet_for(const StorePoll::Answers& answers, MachineTime now) const;

  StorePoll poll_;
  std::optional<Position> stuck_at_;
  MachineTime stuck_since_;
  Duration age_when_stuck_{};
  bool never_coming_ = false;      // the entries that it is stuck at, from the agent
  bool awaits_displaced_ = false;  // they may be on a machine that a spare has replaced
  Takeover takeover_;
  Position overlap_;  // the first entry that was left out
  std::optional<uint64_t> deliveries_;
  MachineTime last_news_;
  std::optional<RunId> newest_run_;
  AgentState last_known_agent_ = AgentState::unknown;
  std::optional<ClusterTime> watermark_when_lost_;
  std::optional<MachineTime> run_began_at_;
  std::optional<MachineTime> fell_silent_at_;
  std::optional<MachineTime> back_at_;
  std::optional<MachineTime> asking_since_;
  MachineTime run_is_due_by_ = MachineTime::min();
  std::optional<MachineTime> out_of_touch_at_;  // this output, with all of the camera's stores
  bool abandoned_ = false;
  bool went_down_with_stores_ = false;
  bool waits_for_machines_ = true;
  bool has_passed_silent_machine_ = false;
  bool doubt_is_named_ = false;
};

}  // namespace framealign
