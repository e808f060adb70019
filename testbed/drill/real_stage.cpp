#include "testbed/drill/real_stage.h"

#include <algorithm>

#include "testbed/drill/needs.h"
#include "testbed/drill/ring_files.h"
#include "testbed/scenario/random.h"

namespace framealign::drill {
namespace {

namespace fs = std::filesystem;

constexpr double kMega = 1e6;
constexpr uint8_t kEveryKind = 0xff;
// So that no process has read a clock past the moment from which its rate changes.
constexpr Duration kDriftNotice = 10ms;

uint8_t bit_of(TargetKind kind) { return static_cast<uint8_t>(1U << static_cast<unsigned>(kind)); }

// A relay is a node to outputs, and an output to all others.
uint8_t bits_of(Peers peers, TargetKind own) {
  if (peers == Peers::all) return kEveryKind;
  if (peers == Peers::machines) return bit_of(TargetKind::machine);
  const uint8_t relays = (peers == Peers::nodes) == (own == TargetKind::output) ? bit_of(TargetKind::relay) : 0;
  return relays | bit_of(peers == Peers::nodes ? TargetKind::node : TargetKind::output);
}

fs::path copy_of(const fs::path& ring) { return fs::path(ring) += ".old"; }

Result<> change_ring(const fs::path& ring, DiskFate fate, bool keep_copy, uint64_t seed) {
  if (fate == DiskFate::corrupt) return corrupt_ring(ring, seed);
  std::error_code error;
  fs::remove(ring, error);
  if (!error && fate == DiskFate::old && fs::exists(copy_of(ring), error)) {
    if (keep_copy) return copy_ring(copy_of(ring), ring);
    fs::rename(copy_of(ring), ring, error);
  }
  if (error) return failure("cannot replace {}: {}", ring.string(), error.message());
  return {};
}

}  // namespace

Result<std::unique_ptr<RealStage>> RealStage::create(RealHost& host, const Plan& plan, const Workspace& workspace,
                                                     const SharedMemory& board, StageOptions options) {
  auto stage = std::make_unique<RealStage>(host, plan, workspace, board, std::move(options));
  auto supervisor = Supervisor::create(host, stage->options_.program, workspace, *stage);
  if (!supervisor) return tl::unexpected(supervisor.error());
  stage->supervisor_ = std::move(*supervisor);
  return stage;
}

RealStage::RealStage(RealHost& host, const Plan& plan, const Workspace& workspace, const SharedMemory& board,
                     StageOptions options)
    : host_(host),
      plan_(plan),
      workspace_(workspace),
      board_(board.as_array<Board>().front()),
      options_(std::move(options)),
      briefing_{.scenario = to_toml(plan.scenario),
                .nodes = options_.nodes,
                .status_pages = options_.status_pages,
                .beyond_loopback = options_.beyond_loopback,
                .board = board.name(),
                .origin = board_.true_now(),
                .impaired_network = options_.packets == nullptr && needs_impaired_network(plan),
                .faulty_disk = needs_faulty_disks(plan),
                .logs = options_.log != nullptr,
                .keys = options_.keys,
                .relays = options_.relays},
      standings_(plan.nodes.size()) {
  for (const MachinePlan& machine : plan.machines) {
    if (!has_added_delay(machine)) continue;
    rewire({TargetKind::machine, machine.index}, [&](Wiring& wiring) {
      wiring.out.delay = machine.uplink_delay;
      wiring.in.delay = machine.downlink_delay;
    });
  }
  for (const OutputPlan& output : plan.outputs) {
    if (output.site) put_at_site({TargetKind::output, output.index}, *output.site);
    if (!has_added_delay(output)) continue;
    rewire(output.site ? Party{TargetKind::line, *output.site} : Party{TargetKind::output, output.index},
           [&](Wiring& wiring) { wiring.out.delay = wiring.in.delay = output.round_trip / 2; });
  }
  for (const RelayPlan& relay : plan.relays) put_at_site({TargetKind::relay, relay.index}, relay.site());
  for (const Party party : parties_in_buildings(plan))
    rewire(party, [&](Wiring& wiring) { wiring.place = place_of(plan, party.kind, party.index); });
}

void RealStage::put_at_site(Party party, uint32_t site) {
  const StationId station = station_of(plan_, party);
  for (const Network network : kNetworks)
    board_.stations.at(on_network(network, station)).to_line = station_of(plan_, {TargetKind::line, site}) - station;
}

std::string RealStage::lock_progress() const {
  const auto waiting =
      std::ranges::count_if(plan_.machines, [&](const MachinePlan& machine) { return !aligned(machine.index); });
  std::string count = fmt::format("before capture: {} machines still to lock", waiting);
  if (problems_.empty()) return count;
  return fmt::format("{}; machine {}: {}", count, problems_.begin()->first, problems_.begin()->second);
}

void RealStage::start(Party party) {
  if (!options_.runs_here(party)) {
    rewire(party, [](Wiring& wiring) { wiring.dark = false; });
    return;
  }
  if (party.kind == TargetKind::node) standings_.at(party.index) = {};
  supervisor_->start(PartId::of(party));
  const PartId generator{PartKind::generator, party.index};
  if (party.kind == TargetKind::machine && !supervisor_->running(generator)) supervisor_->start(generator);
}

// Killing the process would close its sockets, so it is only frozen until its successor starts.
void RealStage::cut_power(Party party) {
  rewire(party, [](Wiring& wiring) {
    wiring.dark = true;
    ++wiring.power_losses;
  });
  if (!options_.runs_here(party)) return;
  supervisor_->freeze(PartId::of(party));
  if (party.kind != TargetKind::node) return;
  // Its writes are lost whole and torn by turns.
  const uint64_t turn = plan_.scenario.seed + board_.stations.at(station_of(plan_, party)).wiring.load().power_losses;
  supervisor_->add_chore_after_exit(
      PartId::of(party), [ring = workspace_.path() / ring_file(party.index), &disk = board_.disks.at(party.index),
                          turn] { return undo_writes(ring, disk.writes_under_way(), turn % 2 == 0 ? 1 : 0.5, turn); });
}

void RealStage::set_conditions(Party party, const Conditions& conditions) {
  if (party.gateway) {
    if (options_.runs_here(party)) supervisor_->set_paused(PartId::of(party), conditions.paused);
    return;
  }
  rewire(party, [&](Wiring& wiring) {
    wiring.bits_per_second = conditions.link_mbps.value_or(0) * kMega;
    wiring.queue_limit = conditions.link_queue;
    wiring.bursts_seed = Random(plan_.scenario.seed, "bursts", station_of(plan_, party)).next();
    wiring.out.congestion = conditions.sending;
    wiring.in.congestion = conditions.receiving;
    wiring.out.cut_from = wiring.in.cut_from = 0;
    for (const Conditions::Cut& cut : conditions.cuts) {
      if (!cut.applies_to(wiring.network)) continue;
      wiring.out.cut_from |= bits_of(cut.from, party.kind);
      if (!cut.one_way) wiring.in.cut_from |= bits_of(cut.from, party.kind);
    }
  });
  if (!options_.runs_here(party)) return;
  if (party.kind == TargetKind::node) {
    DiskState& disk = board_.disks.at(party.index);
    disk.bits_per_second = conditions.disk_mbps.value_or(0) * kMega;
    disk.full = conditions.disk_full;
    disk.unreadable = conditions.disk_unreadable;
  }
  supervisor_->set_paused(PartId::of(party), conditions.paused);
}

void RealStage::rewire(Party party, const std::function<void(Wiring&)>& change) {
  for (const Network network : std::span(kNetworks).first(plan_.scenario.cluster.networks)) {
    Station& station = board_.stations.at(on_network(network, station_of(plan_, party)));
    Wiring wiring = station.wiring.load();
    const double old_rate = wiring.bits_per_second;
    wiring.kind = bit_of(party.kind);
    wiring.network = network;
    change(wiring);
    station.wiring.store(wiring);
    if (old_rate > 0 && old_rate != wiring.bits_per_second) station.out_free_ns = station.in_free_ns = 0;
  }
}

void RealStage::copy_disk(uint32_t node) {
  if (!options_.runs_here({TargetKind::node, node})) return;
  supervisor_->add_chore({PartKind::node, node},
                         [ring = workspace_.path() / ring_file(node)] { return copy_ring(ring, copy_of(ring)); });
}

void RealStage::change_disk(uint32_t node, DiskFate fate) {
  if (fate == DiskFate::kept || !options_.runs_here({TargetKind::node, node})) return;
  supervisor_->add_chore_after_exit(
      {PartKind::node, node}, [ring = workspace_.path() / ring_file(node), fate, keep_copy = old_disk_events(plan_) > 1,
                               seed = plan_.scenario.seed + node] { return change_ring(ring, fate, keep_copy, seed); });
}

void RealStage::step_wall(Party party, Duration by) {
  board_.announce({.station = station_of(plan_, party), .at = now(), .wall_step = by});
}

void RealStage::change_drift(Party party, Duration over, double ppm) {
  board_.announce({.station = station_of(plan_, party), .at = now() + kDriftNotice, .drift_ppm = ppm, .over = over});
}

bool RealStage::aligned(uint32_t machine) const {
  return aligned_.contains(machine) || !options_.runs_here({TargetKind::machine, machine});
}

void RealStage::capture(TrueTime start, TrueTime end) {
  briefing_.capture_start = start;
  for (const MachinePlan& machine : plan_.machines) {
    const PartId generator{PartKind::generator, machine.index};
    if (supervisor_->running(generator)) supervisor_->send(generator, BeginCapture{start, end});
  }
  start_timer_ = measure_at(start, use_at_start_);
  end_timer_ = measure_at(end, use_at_end_);
  sample_load(start, end);
}

void RealStage::sample_load(TrueTime start, TrueTime end) {
  load_timer_ = host_.make_timer([this, end] {
    load_.add_sample(now(), supervisor_->efforts());
    if (now() + LoadReport::kInterval <= end) load_timer_->set(host_.now() + LoadReport::kInterval);
  });
  load_timer_->set(host_.now() + (start - now()));
}

std::unique_ptr<Timer> RealStage::measure_at(TrueTime time, std::optional<std::map<PartId, Supervisor::Use>>& use) {
  auto timer = host_.make_timer([this, &use] { use = supervisor_->use(); });
  timer->set(host_.now() + (time - now()));
  return timer;
}

void RealStage::apply_to_encoders(uint32_t machine, const PlannedEvent& event) {
  const PartId generator{PartKind::generator, machine};
  if (supervisor_->running(generator))
    supervisor_->send(generator, EncoderEvent{static_cast<uint64_t>(&event - plan_.events.data())});
}

bool RealStage::close_viewers() {
  bool all_closed = true;
  for (const OutputPlan& output : plan_.outputs) {
    const PartId part{PartKind::output, output.index};
    if (!supervisor_->running(part) || closed_.contains(output.index)) continue;
    all_closed = false;
    if (told_to_close_.insert(output.index).second) supervisor_->send(part, Close{});
  }
  return all_closed;
}

std::vector<ProcessUse> RealStage::process_use() const {
  std::vector<ProcessUse> processes;
  const std::map<PartId, Supervisor::Use> use_now = supervisor_->use();
  for (const auto& [part, use] : use_now) {
    if (part.kind == PartKind::generator || !options_.runs_here(part.party())) continue;
    const auto cpu_at = [&, id = part](const std::optional<std::map<PartId, Supervisor::Use>>& sample) {
      const auto& uses = sample ? *sample : use_now;
      return uses.contains(id) ? uses.at(id).cpu_time : 0ns;
    };
    processes.push_back({std::string(part.role()), part.index, to_seconds(cpu_at(use_at_end_) - cpu_at(use_at_start_)),
                         static_cast<double>(use.peak_rss_bytes) / kMega, load_.full_seconds(part)});
  }
  return processes;
}

Briefing RealStage::on_launch(PartId part) {
  Briefing briefing = briefing_;
  briefing.part = part;
  if (part.kind == PartKind::output) briefing.cursor = director_->audit()->cursor_of(part.index);
  if (part.kind == PartKind::node) {
    for (DiskState::Write& write : board_.disks.at(part.index).unsynced) write.size = 0;
    if (!options_.node_cores.empty()) briefing.cores = options_.node_cores.at(part.index);
  }
  const StationId station = station_of(plan_, part.party());
  if (options_.packets != nullptr && board_.stations.at(station).wiring.load().dark) {
    if (const Result<> booted = options_.packets->reboot(station); !booted) on_failure(booted.error());
  }
  rewire(part.party(), [](Wiring& wiring) { wiring.dark = false; });
  return briefing;
}

// Generators use only local sockets, and outlive their machine's power loss.
int RealStage::network_of(PartId part) const {
  if (options_.packets == nullptr || part.kind == PartKind::generator) return -1;
  return options_.packets->network_of(station_of(plan_, part.party()));
}

void RealStage::on_message(PartId part, const Message& message) {
  const auto pass_on = [&](auto& decoded) {
    hear(part, std::move(decoded));
    return Result<>();
  };
  invariant(
      wire::dispatch<OutputRows, CaptureRows, NodeState, Aligned, Problem, LogLine>(message, pass_on).has_value());
}

// Nothing can come of a drill that cannot even start its processes.
void RealStage::on_failure(std::string what) {
  if (director_->audit() == nullptr) {
    director_->abort(std::move(what));
  } else {
    director_->fail(std::move(what));
  }
}

void RealStage::hear(PartId part, Aligned /*message*/) {
  aligned_.insert(part.index);
  problems_.erase(part.index);
}

void RealStage::hear(PartId part, Problem message) {
  if (!aligned(part.index) && !message.value.empty()) problems_[part.index] = std::move(message.value);
}

void RealStage::hear(PartId part, NodeState message) { standings_.at(part.index) = message; }

void RealStage::hear(PartId /*part*/, CaptureRows message) { director_->audit()->take(std::move(message.value)); }

void RealStage::hear(PartId part, OutputRows message) {
  if (message.value.finished) closed_.insert(part.index);
  director_->audit()->take(std::move(message.value));
}

void RealStage::hear(PartId part, const LogLine& message) const { options_.log(part, message.value); }

}  // namespace framealign::drill
