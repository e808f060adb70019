#include "testbed/sim/sim_stage.h"

#include <algorithm>

#include "agent/uplink/note_file.h"
#include "platform/io/real_host.h"
#include "testbed/sim/recording/gateway_machine.h"
#include "testbed/sim/recording/hand_machine.h"

namespace framealign::sim {
namespace {

constexpr Duration kJitter = 20us;
constexpr Duration kLinuxRetransmitLimit = 120s;
constexpr MachineTime kClockAfterBoot{5s};
constexpr uint64_t kSpoolRoom = 100'000'000'000;

Address encoder_socket() { return {"/run/framealign/encoders"}; }

Role role_of(Peers kind) {
  if (kind == Peers::nodes) return Role::node;
  return kind == Peers::machines ? Role::agent : Role::output;
}

Congestion congestion_of(const Conditions::Queueing& queueing) {
  return {queueing.floor,      queueing.queue, queueing.clean_share, queueing.loss,
          queueing.burst_loss, queueing.burst, queueing.reordered};
}

void set_paused(Process* process, bool paused) {
  if (process == nullptr) return;
  if (paused) {
    process->pause();
  } else {
    process->resume();
  }
}

}  // namespace

SimStage::SimStage(World& world, const Plan& plan, RowSink& rows, Hooks hooks)
    : world_(world),
      plan_(plan),
      rows_(rows),
      hooks_(std::move(hooks)),
      nodes_(plan.nodes.size()),
      machines_(plan.machines.size()),
      outputs_(plan.outputs.size()),
      recordings_(plan.recordings.size()),
      relays_(plan.relays.size()),
      lines_(plan.sites.size()) {
  world.longest_retransmit_wait = kLinuxRetransmitLimit;
  world.has_two_networks = plan.scenario.cluster.networks > 1;
  world.tcp.bbr = plan.scenario.cluster.bbr;
  // Each way. A client's own delay is what its round trip needs beyond the node's.
  const Duration node_delay = from_ms(plan.scenario.cluster.rtt_ms) / 4;
  for (const NodePlan& node : plan.nodes) {
    NodeSite& site = nodes_[node.index];
    build(site, Peers::nodes, node.name, node.clock);
    site.computer->up.delay = site.computer->down.delay = node_delay;
    site.drive = &site.computer->add_drive(node.first_ring_bytes);
    site.drive->size_limit = node.ring_bytes;
    if (plan.scenario.cluster.keeps_keepsakes) site.keepsake = &site.computer->add_drive(Disk::kBlockBytes);
    addresses_.push_back(site.computer->address());
  }
  for (const MachinePlan& machine : plan.machines) {
    MachineSite& site = machines_[machine.index];
    build(site, Peers::machines, machine.name, machine.clock);
    site.spool = &site.computer->add_drive(Disk::kBlockBytes);
    site.spool->size_limit = kSpoolRoom;
    site.note = &site.computer->add_drive(NoteFile::kBytes);
    site.computer->up.delay = std::max(machine.uplink_delay - node_delay, 0ns);
    site.computer->down.delay = std::max(machine.downlink_delay - node_delay, 0ns);
  }
  for (const OutputPlan& output : plan.outputs) {
    OutputSite& site = outputs_[output.index];
    build(site, Peers::outputs, fmt::format("output-{}", output.index), output.clock);
    if (!output.site)
      site.computer->up.delay = site.computer->down.delay = std::max(output.round_trip / 2 - node_delay, 0ns);
  }
  for (const RecordingPlan& recording : plan.recordings) {
    RecordingSite& site = recordings_[recording.index];
    build(site, Peers::outputs, recording.name, recording.clock);
    site.computer->up.delay = site.computer->down.delay = std::max(recording.round_trip / 2 - node_delay, 0ns);
  }
  build_sites(node_delay);
  for (const Party party : parties_in_buildings(plan))
    site(party).computer->place = place_of(plan, party.kind, party.index);
  if (world.has_two_networks) add_second_network();
  if (!plan.scenario.cluster.cloud) return;
  move_to_cloud(TargetKind::node, nodes_.size());
  move_to_cloud(TargetKind::machine, machines_.size());
  move_to_cloud(TargetKind::output, outputs_.size());
}

// Destructors may log or report, and nobody is listening any more.
SimStage::~SimStage() { world_.on_log = nullptr; }

void SimStage::build(Site& site, Peers kind, const std::string& name, const ClockPlan& clock) {
  site.computer = &world_.add_computer(name);
  site.computer->up.jitter = site.computer->down.jitter = kJitter;
  site.computer->up.bursts_seed = Random(plan_.scenario.seed, "bursts up", kinds_.size()).next();
  site.computer->down.bursts_seed = Random(plan_.scenario.seed, "bursts down", kinds_.size()).next();
  site.computer->read_gap = HostOptions::tuned_for(role_of(kind)).coalesce;
  site.clock = std::make_unique<ClockModel>(clock, world_.now());
  site.computer->clock.follow([model = site.clock.get()](TrueTime time) { return model->machine_time(time); });
  kinds_.emplace(site.computer, kind);
}

void SimStage::build_sites(Duration node_delay) {
  for (const SitePlan& site : plan_.sites) {
    Site& line = lines_[site.index];
    build(line, Peers::outputs, fmt::format("line-{}", site.index), {});
    line.computer->up.delay = line.computer->down.delay = std::max(site.round_trip / 2 - node_delay, 0ns);
  }
  const auto place = [this](const Site& party, uint32_t site) {
    Computer& line = *lines_[site].computer;
    party.computer->put_behind(line);
    if (Computer* second = party.computer->second_card()) second->put_behind(*line.second_card());
  };
  for (const RelayPlan& relay : plan_.relays) {
    RelaySite& site = relays_[relay.index];
    build(site, Peers::outputs, relay.name, relay.clock);
    site.computer->read_gap = HostOptions::tuned_for(Role::node).coalesce;
    place(site, relay.site());
    relay_addresses_.push_back(site.computer->address());
  }
  for (const OutputPlan& output : plan_.outputs) {
    if (output.site) place(outputs_[output.index], *output.site);
  }
}

// Each path is as long as on the first network, and lopsided the other way, which no round trip can show.
void SimStage::add_second_network() {
  const auto add_card = [](const Site& site) {
    Computer& card = *site.computer->second_card();
    card.up = site.computer->down;
    card.down = site.computer->up;
  };
  std::ranges::for_each(nodes_, add_card);
  std::ranges::for_each(machines_, add_card);
  std::ranges::for_each(outputs_, add_card);
  std::ranges::for_each(recordings_, add_card);
  std::ranges::for_each(relays_, add_card);
  std::ranges::for_each(lines_, add_card);
  for (const NodeSite& node : nodes_) addresses_.push_back(node.computer->second_card()->address());
  for (const RelaySite& relay : relays_) relay_addresses_.push_back(relay.computer->second_card()->address());
}

void SimStage::move_to_cloud(TargetKind kind, size_t count) {
  for (uint32_t index = 0; index < count; ++index) {
    const Party party{kind, index};
    cloud_.emplace_back(world_, *site(party).computer, Random(plan_.scenario.seed, "cloud", cloud_.size()),
                        [this, party](double ppm) { change_drift(party, 0ns, ppm); });
  }
}

const SimStage::Site& SimStage::site(Party party) const {
  if (party.kind == TargetKind::node) return nodes_[party.index];
  if (party.kind == TargetKind::machine) return machines_[party.index];
  if (party.kind == TargetKind::recording) return recordings_[party.index];
  if (party.kind == TargetKind::relay) return relays_[party.index];
  if (party.kind == TargetKind::line) return lines_[party.index];
  return outputs_[party.index];
}

const Node* SimStage::awake_node(uint32_t node) const {
  return nodes_[node].awake() ? nodes_[node].node.get() : nullptr;
}

const Agent* SimStage::awake_agent(uint32_t machine) const {
  return machines_[machine].awake() ? machines_[machine].agent.get() : nullptr;
}

void SimStage::start(Party party) {
  if (party.gateway) return start_gateway(party.index);
  Computer& computer = *site(party).computer;
  // A generator's anchors follow its machine's clock model, so only a node's clock can start again.
  if (!computer.powered() && party.kind == TargetKind::node)
    computer.clock.jump(kClockAfterBoot - computer.clock.now());
  computer.restore_power();
  if (party.kind == TargetKind::node) start_node(party.index);
  if (party.kind == TargetKind::machine) start_machine(party.index);
  if (party.kind == TargetKind::output) start_output(party.index);
  if (party.kind == TargetKind::recording) recording(party.index).start();
  if (party.kind == TargetKind::relay) start_relay(party.index);
}

void SimStage::start_node(uint32_t index) {
  NodeSite& site = nodes_[index];
  site.process = &site.computer->start_process({}, {.key_name = "node", .role = Role::node});
  site.left = false;
  const auto on_stop = [this, &site](const Result<>& outcome) {
    site.left = outcome.has_value();
    if (!outcome) hooks_.fail(fmt::format("{} stopped: {}", site.computer->name(), outcome.error()));
    site.process->kill();
  };
  NodeOptions options = node_options(plan_, index, addresses_);
  options.ring_owner.cluster = cluster_id();
  if (site.keepsake != nullptr) options.keepsake = &site.process->open(*site.keepsake);
  auto node = Node::start(*site.process, site.process->open(*site.drive), options, on_stop);
  if (!node) {
    hooks_.fail(fmt::format("{} did not start: {}", site.computer->name(), node.error()));
    return;
  }
  site.node = std::move(*node);
}

void SimStage::start_machine(uint32_t index) {
  MachineSite& site = machines_[index];
  site.process = &site.computer->start_process({}, {.key_name = "agent", .role = Role::agent});
  AgentOptions options = agent_options(plan_, index, addresses_, encoder_socket());
  options.spools = {SpoolSource::of(site.process->open(*site.spool), &site.process->open(*site.note))};
  auto agent = Agent::start(*site.process, options);
  if (agent) {
    site.agent = std::move(*agent);
  } else {
    hooks_.fail(fmt::format("{} did not start: {}", site.computer->name(), agent.error()));
  }
  if (site.generator) return;
  const auto cameras = plan_.cameras_of(plan_.machines[index]);
  site.encoders = &site.computer->start_process(site.computer->name() + " encoders");
  site.generator = Generator::start(*site.encoders, *site.clock,
                                    {.machine = index,
                                     .cameras = {cameras.begin(), cameras.end()},
                                     .agent = encoder_socket(),
                                     .stand_in_payloads = true,
                                     .true_now = [&world = world_] { return world.now(); },
                                     .on_aligned = [&site] { site.aligned = true; }},
                                    rows_);
}

void SimStage::start_output(uint32_t index) {
  OutputSite& site = outputs_[index];
  site.process = &site.computer->start_process({}, {.key_name = "output", .role = Role::output});
  site.viewer = Viewer::start(*site.process, plan_,
                              {.output = index,
                               .subscription = output_options(plan_, index, addresses_, relay_addresses_),
                               .true_now = [&world = world_] { return world.now(); },
                               .capture_start = capture_start_,
                               .cursor = hooks_.cursor_of(index)},
                              rows_);
}

void SimStage::set_up_recordings() {
  for (const RecordingPlan& planned : plan_.recordings) {
    RecordingSite& site = recordings_[planned.index];
    if (plan_.scenario.show_file) {
      site.machine = std::make_unique<GatewayMachine>(*site.computer, nodes_to_call());
      continue;
    }
    auto machine =
        std::make_unique<HandMachine>(*site.computer, nodes_to_call(), plan_, planned, capture_start_, hooks_.fail);
    world_.on_log = [&user = *machine, others = world_.on_log](const Process& process, Severity severity,
                                                               std::string_view text) {
      user.read_log_line(process, text);
      if (others) others(process, severity, text);
    };
    site.machine = std::move(machine);
  }
}

void SimStage::start_relay(uint32_t index) {
  RelaySite& site = relays_[index];
  site.process = &site.computer->start_process({}, {.key_name = "relay", .role = Role::node});
  auto relay = SiteRelay::start(*site.process, relay_options(plan_, index, addresses_, relay_addresses_));
  if (!relay) return hooks_.fail(fmt::format("relay {} did not start: {}", index, relay.error()));
  site.relay = std::move(*relay);
}

Host& SimStage::start_operator() {
  Computer& computer = world_.add_computer("operator");
  kinds_.emplace(&computer, Peers::outputs);
  return computer.start_process({}, {.key_name = "admin", .role = Role::admin});
}

void SimStage::start_gateway(uint32_t index) {
  OutputSite& site = outputs_[index];
  site.gateway_process =
      &site.computer->start_process(site.computer->name() + " gateway", {.key_name = "output", .role = Role::output});
  auto gateway = OutputGateway::start(*site.gateway_process, plan_, index,
                                      output_options(plan_, index, addresses_, relay_addresses_));
  if (!gateway) return hooks_.fail(fmt::format("gateway {} did not start: {}", index, gateway.error()));
  site.gateway = std::move(*gateway);
}

void SimStage::kill(Party party) {
  if (party.gateway) {
    outputs_[party.index].gateway_process->kill();
    return outputs_[party.index].gateway.reset();
  }
  if (party.kind != TargetKind::recording) site(party).process->kill();
  destroy_logic(party);
}

void SimStage::cut_power(Party party) {
  site(party).computer->lose_power(party.kind == TargetKind::machine ? machines_[party.index].encoders : nullptr);
  destroy_logic(party);
  if (party.kind == TargetKind::recording) recording(party.index).disk().lose_power();
}

void SimStage::destroy_logic(Party party) {
  if (party.kind == TargetKind::node) nodes_[party.index].node.reset();
  if (party.kind == TargetKind::machine) machines_[party.index].agent.reset();
  if (party.kind == TargetKind::output) outputs_[party.index].viewer.reset();
  if (party.kind == TargetKind::recording) recording(party.index).kill();
  if (party.kind == TargetKind::relay) relays_[party.index].relay.reset();
}

void SimStage::set_cable(Computer& card, TargetKind kind, const Conditions& conditions) {
  card.set_link_mbps(conditions.link_mbps.value_or(0));
  card.up.queue_limit = card.down.queue_limit = conditions.link_queue;
  card.up.congestion = congestion_of(conditions.sending);
  card.down.congestion = congestion_of(conditions.receiving);
  card.heal();
  for (const Conditions::Cut& cut : conditions.cuts) {
    const auto picks = [this, kind, from = cut.from](const Computer& other) {
      const bool is_its_relay =
          kind == TargetKind::output && std::ranges::count(relays_, &other.whole(), &Site::computer) > 0;
      return from == Peers::all || (is_its_relay ? Peers::nodes : kinds_.at(&other.whole())) == from;
    };
    if (cut.applies_to(card.is_second_card() ? 1 : 0)) card.cut_off({picks, cut.one_way});
  }
}

void SimStage::set_conditions(Party party, const Conditions& conditions) {
  if (party.gateway) return set_paused(outputs_[party.index].gateway_process, conditions.paused);
  const Site& site = this->site(party);
  set_cable(*site.computer, party.kind, conditions);
  if (Computer* second = site.computer->second_card()) set_cable(*second, party.kind, conditions);
  if (party.kind == TargetKind::node) {
    nodes_[party.index].drive->set_write_mbps(conditions.disk_mbps.value_or(Drive::kDefaultMbps));
    nodes_[party.index].drive->full = conditions.disk_full;
    nodes_[party.index].drive->unreadable = conditions.disk_unreadable;
  }
  if (site.process != nullptr) site.process->limit_cpu(conditions.cpu_mbps);
  set_paused(site.process, conditions.paused);
  if (party.kind == TargetKind::recording) recording(party.index).set_paused(conditions.paused);
}

void SimStage::change_disk(uint32_t node, DiskFate fate) {
  Drive& drive = *nodes_[node].drive;
  nodes_[node].disk_lost_at = now();
  if (fate == DiskFate::empty) drive.contents() = {};
  if (fate == DiskFate::old) drive.contents() = nodes_[node].old_contents;
  if (fate == DiskFate::corrupt) drive.corrupt();
}

// Through a timer, so that a paused node hears of it only when it wakes.
void SimStage::drain(uint32_t node, Departure departure) {
  NodeSite& site = nodes_[node];
  if (!site.node) return;
  site.drain_order = site.process->make_timer([&site, departure] { site.node->drain(departure); });
  site.drain_order->set(site.process->now());
}

NodeStanding SimStage::standing(uint32_t node) const {
  const NodeSite& site = nodes_[node];
  if (!site.node || !site.process->alive()) return {.left = site.left};
  return {.leading = site.node->leading(), .streams_served = site.node->streams_served()};
}

void SimStage::change_drift(Party party, Duration over, double ppm) {
  const Site& site = this->site(party);
  site.clock->change_drift(now(), over, ppm);
  site.computer->clock.follow([model = site.clock.get()](TrueTime time) { return model->machine_time(time); });
}

void SimStage::capture(TrueTime start, TrueTime end) {
  capture_start_ = start;
  set_up_recordings();
  for (CloudHost& host : cloud_) host.load(start, end, plan_.scenario.cluster.cloud_wait_ms);
  for (const MachineSite& machine : machines_) machine.generator->capture(start, end);
}

void SimStage::apply_to_encoders(uint32_t machine, const PlannedEvent& event) {
  machines_[machine].generator->apply(event);
}

bool SimStage::close_viewers() {
  for (const OutputSite& output : outputs_) {
    if (output.viewer) output.viewer->close();
  }
  return true;
}

}  // namespace framealign::sim
