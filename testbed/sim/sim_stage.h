#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "testbed/check/generator.h"
#include "testbed/check/viewer.h"
#include "testbed/director/stage.h"
#include "testbed/plain/output_gateway.h"
#include "testbed/sim/cloud_host.h"
#include "testbed/sim/recording/recording_machine.h"
#include "testbed/world/world.h"

namespace framealign::sim {

// The shipped Node, Agent and Output, each on a simulated computer of its own.
class SimStage final : public Stage {
 public:
  struct Hooks {
    std::function<void(std::string)> fail;
    std::function<std::vector<std::byte>(uint32_t output)> cursor_of;
    std::function<bool()> wrap_up_recordings;
  };

  // What is measured from outside. The pointers are null while the process is stopped or paused.
  const Node* awake_node(uint32_t node) const;
  const Agent* awake_agent(uint32_t machine) const;
  const Computer& computer_of(Party party) const { return *site(party).computer; }
  Drive& drive_of(uint32_t node) { return *nodes_[node].drive; }
  TrueTime disk_lost_at(uint32_t node) const { return nodes_[node].disk_lost_at; }  // or any of it; zero if never
  uint64_t cluster_id() const { return plan_.recordings.empty() ? 0 : 1; }          // a recorder takes 0 for no answer
  Host& start_operator();  // with an admin's key, on a computer that no event befalls
  std::vector<Address> nodes_to_call() const { return known_nodes(plan_, addresses_); }
  RecordingMachine& recording(uint32_t index) { return *recordings_[index].machine; }  // from the start of capture

  SimStage(World& world, const Plan& plan, RowSink& rows, Hooks hooks);
  ~SimStage() override;

  TrueTime now() const override { return world_.now(); }
  void start(Party party) override;
  void kill(Party party) override;
  void cut_power(Party party) override;
  void set_conditions(Party party, const Conditions& conditions) override;
  void copy_disk(uint32_t node) override { nodes_[node].old_contents = nodes_[node].drive->contents(); }
  void change_disk(uint32_t node, DiskFate fate) override;
  void drain(uint32_t node, Departure departure) override;
  NodeStanding standing(uint32_t node) const override;
  void step_wall(Party party, Duration by) override { site(party).computer->clock.step_wall(by); }
  void change_drift(Party party, Duration over, double ppm) override;
  bool aligned(uint32_t machine) const override { return machines_[machine].aligned; }
  void capture(TrueTime start, TrueTime end) override;
  void apply_to_encoders(uint32_t machine, const PlannedEvent& event) override;
  bool wrap_up_recordings() override { return hooks_.wrap_up_recordings(); }
  bool close_viewers() override;
  std::vector<ProcessUse> process_use() const override { return {}; }

 private:
  struct Site {
    Computer* computer = nullptr;
    std::unique_ptr<ClockModel> clock;
    Process* process = nullptr;  // the latest, alive or not
    bool awake() const { return process != nullptr && process->state() == RunState::running; }
  };
  struct NodeSite : Site {
    Drive* drive = nullptr;
    Drive* keepsake = nullptr;
    Platter old_contents;
    TrueTime disk_lost_at{};
    std::unique_ptr<Node> node;
    std::unique_ptr<Timer> drain_order;
    bool left = false;
  };
  struct MachineSite : Site {
    Process* encoders = nullptr;
    Drive* spool = nullptr;
    Drive* note = nullptr;
    std::unique_ptr<Generator> generator;
    std::unique_ptr<Agent> agent;
    bool aligned = false;
  };
  struct OutputSite : Site {
    std::unique_ptr<Viewer> viewer;
    Process* gateway_process = nullptr;
    std::unique_ptr<OutputGateway> gateway;
  };
  struct RelaySite : Site {
    std::unique_ptr<SiteRelay> relay;
  };
  struct RecordingSite : Site {
    std::unique_ptr<RecordingMachine> machine;
  };

  void build(Site& site, Peers kind, const std::string& name, const ClockPlan& clock);
  void build_sites(Duration node_delay);
  void add_second_network();
  void set_cable(Computer& card, TargetKind kind, const Conditions& conditions);
  void move_to_cloud(TargetKind kind, size_t count);
  const Site& site(Party party) const;
  Site& site(Party party) { return const_cast<Site&>(std::as_const(*this).site(party)); }
  void start_node(uint32_t index);
  void start_machine(uint32_t index);
  void start_output(uint32_t index);
  void set_up_recordings();
  void start_relay(uint32_t index);
  void start_gateway(uint32_t index);
  void destroy_logic(Party party);

  World& world_;
  const Plan& plan_;
  RowSink& rows_;
  Hooks hooks_;
  TrueTime capture_start_{};
  std::vector<Address> addresses_;
  std::vector<Address> relay_addresses_;
  std::unordered_map<const Computer*, Peers> kinds_;
  std::vector<NodeSite> nodes_;
  std::vector<MachineSite> machines_;
  std::vector<OutputSite> outputs_;
  std::vector<RecordingSite> recordings_;
  std::vector<RelaySite> relays_;
  std::vector<Site> lines_;
  std::deque<CloudHost> cloud_;
};

}  // namespace framealign::sim
