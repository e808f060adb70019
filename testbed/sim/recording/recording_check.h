#pragma once

#include <map>

#include "testbed/check/plain_rule.h"
#include "testbed/sim/operator.h"
#include "testbed/sim/recording/hand_machine.h"
#include "testbed/sim/recording/show_editor.h"
#include "testbed/sim/sim_stage.h"

namespace framealign::sim {

// Ends a show's recordings as an operator would, once its faults have healed, and holds them to the plain rule.
// Those of a show file count as one, which has what any folder has.
class RecordingCheck {
 public:
  RecordingCheck(const Plan& plan, SimStage& stage, TrueTime capture_start);

  void take(const CaptureBatch& batch) { rule_.take(batch); }
  void note_event(const EventInfo& info);
  void look();     // a few times a second
  bool wrap_up();  // is polled from when no fault is left to heal, until it says that it is done
  void judge(Verdict& verdict);

 private:
  HandMachine& by_hand(const RecordingPlan& planned);
  std::vector<PlainRule::Kept> frames_in(RecordDisk::Folder& folder) const;
  std::vector<PlainRule::Kept> frames_on(RecordingMachine& machine) const;
  std::vector<PlainRule::Kept> frames_of_the_show() const;
  std::vector<PlainRule::Recording> recordings();
  std::vector<std::vector<HoldStanding>> open_holds() const;  // of each node that is awake
  void note_holds();
  std::optional<std::string> stray_hold() const;
  void ask_for_the_last_time();
  void judge_named_losses();
  void count_shared_frames();
  void note_safe(TrueTime asked);
  void promote_if_the_manual_says_so();
  void repeat_recordings();
  bool stop_recorders();  // says whether all have ended
  bool is_to_be_finished(const RecordingPlan& planned);
  void report(Breach breach, std::string what) { found_.push_back({breach, stage_.now() - start_, std::move(what)}); }
  Duration standstill();                               // since any folder last grew
  std::map<std::string, RangeSet> entries_on_disks();  // by camera

  const Plan& plan_;
  SimStage& stage_;
  TrueTime start_;
  PlainRule rule_;
  Host& operators_host_;
  Operator operator_;
  std::optional<ShowEditor> editor_;
  std::map<std::string, uint32_t, std::less<>> camera_numbers_;
  std::map<Party, TrueTime> gone_for_good_;  // since then
  std::vector<EventInfo> events_;
  std::map<uint32_t, TrueTime> disk_lost_at_;  // by node
  size_t nodes_ = plan_.first_nodes;           // so far
  TrueTime faults_end_{};                      // of those so far that have an end
  bool has_had_a_full_disk_ = false;
  bool has_lost_all_disks_ = false;
  bool has_given_them_up_ = false;
  bool has_mended_old_folders_ = false;
  bool is_stopping_ = false;
  TrueTime next_repeat_{};
  uint64_t writes_ = 0;
  std::optional<TrueTime> last_progress_;
  std::vector<Violation> found_;
};

}  // namespace framealign::sim
