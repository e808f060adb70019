#pragma once

#include <functional>
#include <memory>
#include <ostream>
#include <set>

#include "testbed/director/director.h"
#include "testbed/drill/board.h"
#include "testbed/drill/cores.h"
#include "testbed/drill/load_report.h"
#include "testbed/drill/packet_switch.h"
#include "testbed/drill/supervisor.h"

namespace framealign::drill {

struct StageOptions {
  std::filesystem::path program = "/proc/self/exe";
  std::vector<Address> nodes;         // as node_options() takes them
  std::vector<Address> status_pages;  // likewise, or none
  std::vector<Cores> node_cores;      // likewise
  std::vector<Address> relays;
  bool beyond_loopback = false;
  PacketSwitch* packets = nullptr;  // if set, it outlives the stage and makes the network's faults
  DrillKeys keys;
  std::function<bool(Party)> runs_here = [](Party) { return true; };
  std::function<void(PartId, const std::string&)> log;  // if set, is given every part's log
};

// A plan's parties as real processes on this machine.
class RealStage : public Stage, private Supervisor::Observer {
 public:
  // All references outlive the stage.
  static Result<std::unique_ptr<RealStage>> create(RealHost& host, const Plan& plan, const Workspace& workspace,
                                                   const SharedMemory& board, StageOptions options);
  RealStage(RealHost& host, const Plan& plan, const Workspace& workspace, const SharedMemory& board,
            StageOptions options);

  void report_to(Director& director) { director_ = &director; }
  std::string lock_progress() const;  // one short line
  const LoadReport& load() const { return load_; }

  TrueTime now() const override { return board_.true_now(); }
  void start(Party party) override;
  void kill(Party party) override { supervisor_->kill(PartId::of(party)); }
  void cut_power(Party party) override;
  void set_conditions(Party party, const Conditions& conditions) override;
  void copy_disk(uint32_t node) override;
  void change_disk(uint32_t node, DiskFate fate) override;
  void drain(uint32_t node, Departure departure) override {
    supervisor_->send({PartKind::node, node}, Drain{departure});
  }
  NodeStanding standing(uint32_t node) const override { return standings_.at(node); }
  void step_wall(Party party, Duration by) override;
  void change_drift(Party party, Duration over, double ppm) override;
  bool aligned(uint32_t machine) const override;
  void capture(TrueTime start, TrueTime end) override;
  void apply_to_encoders(uint32_t machine, const PlannedEvent& event) override;
  bool close_viewers() override;
  std::vector<ProcessUse> process_use() const override;

 private:
  Briefing on_launch(PartId part) override;
  int network_of(PartId part) const override;
  void on_message(PartId part, const Message& message) override;
  void on_failure(std::string what) override;

  void hear(PartId part, Aligned message);
  void hear(PartId part, Problem message);
  void hear(PartId part, NodeState message);
  void hear(PartId part, CaptureRows message);
  void hear(PartId part, OutputRows message);
  void hear(PartId part, const LogLine& message) const;

  void put_at_site(Party party, uint32_t site);
  void rewire(Party party, const std::function<void(Wiring&)>& change);  // on each network
  std::unique_ptr<Timer> measure_at(TrueTime time, std::optional<std::map<PartId, Supervisor::Use>>& use);
  void sample_load(TrueTime start, TrueTime end);

  RealHost& host_;
  const Plan& plan_;
  const Workspace& workspace_;
  Board& board_;
  StageOptions options_;
  Briefing briefing_;  // what all parts have in common
  Director* director_ = nullptr;

  std::set<uint32_t> aligned_;
  std::map<uint32_t, std::string> problems_;  // of machines that are not aligned
  std::vector<NodeStanding> standings_;
  std::set<uint32_t> told_to_close_;
  std::set<uint32_t> closed_;

  std::optional<std::map<PartId, Supervisor::Use>> use_at_start_;
  std::optional<std::map<PartId, Supervisor::Use>> use_at_end_;
  std::unique_ptr<Timer> start_timer_;
  std::unique_ptr<Timer> end_timer_;
  LoadReport load_;
  std::unique_ptr<Timer> load_timer_;
  std::unique_ptr<Supervisor> supervisor_;
};

}  // namespace framealign::drill
