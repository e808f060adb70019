#include "testbed/drill/part.h"

#include <sys/prctl.h>

#include <algorithm>
#include <random>

#include "apps/status/status_server.h"
#include "platform/io/heap_warmer.h"
#include "testbed/check/generator.h"
#include "testbed/check/viewer.h"
#include "testbed/drill/board.h"
#include "testbed/drill/clock_gauge.h"
#include "testbed/drill/cores.h"
#include "testbed/drill/impaired_host.h"
#include "testbed/drill/keys.h"
#include "testbed/drill/messages.h"
#include "testbed/drill/needs.h"
#include "testbed/plain/output_gateway.h"

namespace framealign::drill {
namespace {

constexpr Duration kStateInterval = 50ms;
constexpr Duration kClockInterval = 250ms;
constexpr Duration kProblemInterval = 1s;

Address encoder_socket(uint32_t machine) { return {fmt::format("machine-{}.socket", machine), 0}; }

const ClockPlan& clock_plan(const Plan& plan, PartId part) {
  if (part.kind == PartKind::node) return plan.nodes.at(part.index).clock;
  if (part.kind == PartKind::relay) return plan.relays.at(part.index).clock;
  if (part.party().kind == TargetKind::output) return plan.outputs.at(part.index).clock;
  return plan.machines.at(part.index).clock;
}

Role role_of(PartKind kind) {
  if (kind == PartKind::node || kind == PartKind::relay) return Role::node;
  return kind == PartKind::output || kind == PartKind::gateway ? Role::output : Role::agent;
}

class Part : public Link::Handler, public RowSink {
 public:
  Part(Briefing briefing, Plan plan, Board& board)
      : briefing_(std::move(briefing)),
        plan_(std::move(plan)),
        board_(board),
        index_(briefing_.part.index),
        station_(station_of(plan_, briefing_.part.party())),
        clocks_(std::make_shared<StationClocks>(board, station_,
                                                ClockModel(clock_plan(plan_, briefing_.part), briefing_.origin))) {}

  Result<> run() {
    if (Result<> started = open_host().and_then([&] { return start(); }); !started) return started;
    real_host_->run_until([&] { return outcome_.has_value(); });
    return *outcome_;
  }

  void take(CaptureBatch batch) override { wire::send(*control_, CaptureRows{std::move(batch)}); }
  void take(OutputBatch batch) override { wire::send(*control_, OutputRows{std::move(batch)}); }

  void on_message(Message& message) override {
    const Result<> obeyed = wire::dispatch<BeginCapture, EncoderEvent, Drain, Close>(message, [&](const auto& order) {
      obey(order);
      return Result<>();
    });
    invariant(obeyed.has_value());
  }
  void on_closed(const std::string& /*reason*/) override { outcome_ = Result<>(); }

 private:
  Result<> open_host() {
    if (briefing_.part.kind != PartKind::generator)
      host_options_ = HostOptions::tuned_for(role_of(briefing_.part.kind));
    host_options_.lanes_within_machine = needs_lanes(plan_);
    host_options_.clocks = clocks_;
    host_options_.logger = [this](Severity severity, std::string_view text) {
      if (briefing_.logs && control_ && severity > Severity::debug) wire::send(*control_, LogLine{std::string(text)});
    };
    if (briefing_.keys.in_use && briefing_.part.kind != PartKind::generator) {
      if (Result<> keyed = briefing_.keys.equip(host_options_, role_of(briefing_.part.kind)); !keyed) return keyed;
    }
    auto host = RealHost::create(host_options_);
    if (!host) return tl::unexpected(host.error());
    real_host_ = std::move(*host);
    control_ = real_host_->connect({std::string(kControlSocket), 0}, *this);
    wire::send(*control_, Arrived{briefing_.part});
    if (briefing_.impaired_network && briefing_.part.kind != PartKind::generator) impair_network();
    return {};
  }

  void impair_network() {
    Vantage vantage{*real_host_, board_.stations, station_, {}, std::mt19937_64(real_host_->random())};
    const auto nodes = static_cast<StationId>(plan_.nodes.size());
    for (StationId each = 0; each < briefing_.nodes.size(); ++each)
      vantage.nodes[briefing_.nodes[each]] = on_network(static_cast<Network>(each / nodes), each % nodes);
    const auto relays = static_cast<uint32_t>(plan_.relays.size());
    for (uint32_t each = 0; each < briefing_.relays.size(); ++each)
      vantage.nodes[briefing_.relays[each]] =
          on_network(static_cast<Network>(each / relays), station_of(plan_, {TargetKind::relay, each % relays}));
    impaired_host_ = std::make_unique<ImpairedHost>(std::move(vantage));
  }

  Host& host() { return impaired_host_ ? static_cast<Host&>(*impaired_host_) : *real_host_; }
  TrueClock true_clock() const {
    return [&board = board_] { return board.true_now(); };
  }

  OutputOptions subscription() const { return output_options(plan_, index_, briefing_.nodes, briefing_.relays); }

  Result<> start() {
    switch (briefing_.part.kind) {
      case PartKind::node:
        return start_node();
      case PartKind::agent:
        return start_agent();
      case PartKind::gateway:
        return OutputGateway::start(host(), plan_, index_, subscription()).map([&](auto gateway) {
          gateway_ = std::move(gateway);
        });
      case PartKind::relay:
        return SiteRelay::start(host(), relay_options(plan_, index_, briefing_.nodes, briefing_.relays))
            .map([&](auto relay) { relay_ = std::move(relay); });
      case PartKind::generator:
        start_generator();
        break;
      case PartKind::output:
        viewer_ = Viewer::start(
            host(), plan_, {index_, subscription(), true_clock(), briefing_.capture_start, briefing_.cursor}, *this);
        break;
    }
    return {};
  }

  Result<> start_node() {
    const NodePlan& planned = plan_.nodes.at(index_);
    io::warm_heap_for_ring(planned.first_ring_bytes);
    auto disk = real_host_->open_disk(ring_file(index_), {planned.first_ring_bytes, planned.ring_bytes});
    if (!disk) return tl::unexpected(disk.error());
    real_disk_ = std::move(*disk);
    if (briefing_.faulty_disk) faulty_disk_.emplace(*real_host_, *real_disk_, board_.disks.at(index_));
    NodeOptions options = node_options(plan_, index_, briefing_.nodes);
    if (plan_.scenario.cluster.keeps_keepsakes) {
      auto keepsake = real_host_->open_disk(std::filesystem::path(ring_file(index_)) += ".keepsake",
                                            {.at_first = Disk::kBlockBytes, .readers = 1});
      if (!keepsake) return tl::unexpected(keepsake.error());
      keepsake_ = std::move(*keepsake);
      options.keepsake = keepsake_.get();
    }
    if (briefing_.beyond_loopback) {
      options.listen.host = options.listen.host.find(':') == std::string::npos ? "0.0.0.0" : "::";
      if (options.second_address.port == options.listen.port) options.second_listen.reset();
    }
    auto node =
        Node::start(host(), faulty_disk_ ? *faulty_disk_ : *real_disk_, options, [this](const Result<>& outcome) {
          left_ = outcome.has_value();
          if (!outcome) outcome_ = outcome;
        });
    if (!node) return tl::unexpected(node.error());
    node_ = std::move(*node);
    reporter_.emplace(*real_host_, kStateInterval, [this] {
      publish_conductors_time(board_, *node_);
      wire::send(*control_, NodeState{{node_->leading(), node_->streams_served(), left_}});
    });
    if (briefing_.status_pages.empty()) return {};
    return StatusServer::start(*real_host_, host_options_, options, briefing_.status_pages.at(index_))
        .map([&](auto page) { status_page_ = std::move(page); });
  }

  Result<> start_agent() {
    AgentOptions options = agent_options(plan_, index_, briefing_.nodes, encoder_socket(index_));
    auto disk = real_host_->open_disk(fmt::format("machine-{}.spool", index_), kSpoolSize);
    if (!disk) return tl::unexpected(disk.error());
    real_disk_ = std::move(*disk);
    options.spools = {SpoolSource::of(*real_disk_)};
    return Agent::start(host(), options).map([&](auto agent) {
      agent_ = std::move(agent);
      reporter_.emplace(*real_host_, kClockInterval,
                        [this] { score_agents_clock(board_, station_, clocks_->model(), *agent_); });
    });
  }

  void start_generator() {
    const auto cameras = plan_.cameras_of(plan_.machines.at(index_));
    GeneratorOptions options{.machine = index_,
                             .cameras = {cameras.begin(), cameras.end()},
                             .agent = encoder_socket(index_),
                             .true_now = true_clock(),
                             .on_aligned = [this] { wire::send(*control_, Aligned{}); }};
    generator_ = Generator::start(host(), clocks_->model(), std::move(options), *this);
    reporter_.emplace(*real_host_, kProblemInterval, [this] { wire::send(*control_, Problem{generator_->problem()}); });
  }

  void obey(const BeginCapture& order) {
    reporter_.reset();
    generator_->capture(order.start, order.end);
  }
  void obey(const EncoderEvent& order) { generator_->apply(plan_.events.at(order.value)); }
  void obey(const Drain& order) { node_->drain(order.value); }
  void obey(const Close& /*order*/) { viewer_->close(); }

  Briefing briefing_;
  Plan plan_;
  Board& board_;
  uint32_t index_;
  StationId station_;
  std::shared_ptr<StationClocks> clocks_;
  std::optional<Result<>> outcome_;
  bool left_ = false;

  HostOptions host_options_;
  std::unique_ptr<RealHost> real_host_;
  std::unique_ptr<Link> control_;
  std::unique_ptr<ImpairedHost> impaired_host_;
  std::unique_ptr<Disk> real_disk_;
  std::unique_ptr<Disk> keepsake_;
  std::optional<FaultyDisk> faulty_disk_;
  std::unique_ptr<Node> node_;
  std::unique_ptr<StatusServer> status_page_;
  std::unique_ptr<Agent> agent_;
  std::unique_ptr<Generator> generator_;
  std::unique_ptr<Viewer> viewer_;
  std::unique_ptr<OutputGateway> gateway_;
  std::unique_ptr<SiteRelay> relay_;
  std::optional<Ticker> reporter_;
};

Result<Briefing> read_briefing(const std::filesystem::path& name) {
  const auto memory = SharedMemory::open(name);
  if (!memory) return tl::unexpected(memory.error());
  auto briefing = wire::decode<Briefing>((*memory)->as_array<std::byte>());
  if (!briefing) return failure("{} was not written by a drill", name.string());
  return std::move(*briefing);
}

}  // namespace

Result<> run_part(const std::filesystem::path& briefing_name) {
  auto briefing = read_briefing(briefing_name);
  if (!briefing) return tl::unexpected(briefing.error());
  const PartId part = briefing->part;
  prctl(PR_SET_NAME, fmt::format("{}-{}", part.role(), part.index).c_str());
  if (auto confined = briefing->cores.empty() ? Result<>() : confine_to(briefing->cores); !confined) return confined;
  const auto board = SharedMemory::open(briefing->board);
  if (!board) return tl::unexpected(board.error());
  const auto scenario = parse_scenario(briefing->scenario, "scenario");
  if (!scenario) return tl::unexpected(scenario.error());
  return Part(std::move(*briefing), make_plan(*scenario), (*board)->as_array<Board>().front())
      .run()
      .map_error([&](const std::string& error) { return fmt::format("{}: {}", part.text(), error); });
}

}  // namespace framealign::drill
