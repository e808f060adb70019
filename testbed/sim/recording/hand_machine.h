#pragma once

#include "testbed/check/spans.h"
#include "testbed/scenario/plan.h"
#include "testbed/sim/recording/record_run.h"
#include "testbed/sim/recording/recording_machine.h"

namespace framealign::sim {

// A user who runs `record` by hand at the planned time, stops it, and repeats the command after each crash.
class HandMachine final : public RecordingMachine {
 public:
  HandMachine(Computer& computer, std::vector<Address> nodes, const Plan& plan, const RecordingPlan& planned,
              TrueTime capture_start, std::function<void(std::string)> fail);

  void start() override;
  void kill() override;
  void set_paused(bool paused) override;
  void stop() override { is_told_to_stop_ = true; }
  bool has_ended() const override { return user_->alive() && !ticker_; }

  void note_held();  // the nodes know of it
  void read_log_line(const Process& process, std::string_view text);

  checking::Span period{checking::kNever, checking::kNever};  // in true time, and certainly within its own
  TrueTime held_since = checking::kNever;
  bool is_whole = false;  // its recorder said so as it ended, so it is never run again

 private:
  void tick();
  RecordRun::Words words() const;

  const Plan& plan_;
  const RecordingPlan& planned_;
  TrueTime capture_start_;
  std::function<void(std::string)> fail_;
  TrueTime asked_from_ = checking::kNever;
  bool is_told_to_stop_ = false;
  bool has_signalled_ = false;
  bool may_need_repeating_ = false;
  Process* user_ = nullptr;
  std::optional<Ticker> ticker_;
  std::optional<RecordRun> run_;
};

}  // namespace framealign::sim
