#pragma once

#include "apps/verdicts/finish_inquiry.h"
#include "testbed/check/run_info.h"
#include "testbed/sim/recording/gateway_machine.h"
#include "testbed/sim/recording/show_file.h"
#include "testbed/sim/sim_stage.h"

namespace framealign::sim {

// The engineer who makes a scenario's edits of the show file, one after another.
class ShowEditor {
 public:
  ShowEditor(const Plan& plan, SimStage& stage, Host& host, TrueTime capture_start);

  void note_event(const EventInfo& info);
  void look();  // a few times a second
  bool is_done() const { return next_ == edits_.size() && chores_.empty(); }
  void mend_folders_in_use();
  void mend_old_folders();  // those that may be owed what no other recording has taken on

  const ShowFile& file() const { return file_; }

 private:
  enum class Phase : uint8_t { waiting, finishing, closing, stopping, stopped };

  const EditBlock& edit() const { return edits_[next_]; }
  GatewayMachine& gateway(uint32_t machine);
  void enter(Phase phase);
  void begin();
  void await_safe();
  void stop_gateways();
  void apply();
  void end_edit();
  void note_what_is_taken_on();

  const Plan& plan_;
  SimStage& stage_;
  Host& host_;
  TrueTime start_;
  ShowFile file_;
  std::vector<EditBlock> edits_;  // in order of time
  size_t next_ = 0;
  Phase phase_ = Phase::waiting;
  TrueTime phase_began_{};
  std::vector<uint32_t> stopped_;  // machines
  std::unique_ptr<FinishInquiry> inquiry_;
  std::multimap<TrueTime, std::function<void()>> chores_;
  std::vector<bool> has_the_file_;    // by machine
  std::vector<TrueTime> calm_since_;  // by machine: nothing has kept it from the nodes
};

}  // namespace framealign::sim
