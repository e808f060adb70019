#pragma once

#include "apps/show/plan.h"
#include "testbed/check/spans.h"
#include "testbed/sim/recording/recording_machine.h"

namespace framealign::sim {

// A gateway that runs its share of a show file: the shipped ShowShare, whose children are runs of `record`.
class GatewayMachine final : public RecordingMachine {
 public:
  GatewayMachine(Computer& computer, std::vector<Address> nodes);
  ~GatewayMachine() override;

  void start() override;
  void kill() override;
  void set_paused(bool paused) override;
  void stop() override;  // it stays off, even after a crash, until it is switched on
  bool has_ended() const override { return !gateway_; }

  void pull_power();  // likewise
  void switch_on();
  void install(show::Plan plan);                 // and reload
  TrueTime read_at() const { return read_at_; }  // when the running gateway read the installed file, if it has

 private:
  class Gateway;

  void launch_if_wanted();
  void end_gateway();

  show::Plan installed_;
  TrueTime read_at_ = checking::kNever;
  std::map<std::filesystem::path, std::string> own_files_;
  bool is_up_ = false;  // as far as the scenario's events go
  bool is_paused_ = false;
  bool is_switched_off_ = false;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace framealign::sim
