#include "agent/uplink/agent.h"

#include "agent/capture/intake.h"
#include "agent/uplink/uplink.h"
#include "base/core/limits.h"
#include "cluster/links/view_follower.h"
#include "time/clock/ntp_server.h"

namespace framealign {
namespace {

constexpr uint64_t kTicksPerPhaseReport = 2;
constexpr uint64_t kTicksPerReport = 4;
constexpr uint64_t kTicksBeforeComplaining = 16;

std::unique_ptr<Spool> open_spool(Host& host, const AgentOptions& options, SourceId source) {
  if (options.spools.empty()) return nullptr;
  uint64_t destination = 0;
  for (const Address& node : options.nodes) destination += hash_of(wire::encode(node));
  return std::make_unique<Spool>(host, options.spools, SpoolOwner{destination, options.key}, source);
}

class CaptureAgent final : public Agent {
 public:
  CaptureAgent(Host& host, const AgentOptions& options, std::unique_ptr<ClusterClock> clock)
      : host_(host),
        source_(std::max<SourceId>(host.random(), 1)),
        hello_{.name = options.name, .instance = source_},
        clock_(std::move(clock)),
        follower_(host, options.nodes, hello_, [this] { on_view(); }),
        spool_(open_spool(host, options, source_)),
        uplink_(host, hello_, source_, follower_.view(), *clock_, options.backlog, spool_.get()),
        upkeep_(host, kAgentTick, [this] { maintain(); }) {
    follower_.remind_nodes_of_members();
  }

  Result<> open(const AgentOptions& options) {
    uplink_.announcer().note_key(options.key_cameras);
    uplink_.stand_by_for(options.standby_for);
    if (options.ntp) {
      auto serving = serve_ntp(host_, *options.ntp, *clock_, follower_.view());
      if (!serving) return tl::unexpected(serving.error());
      ntp_ = std::move(*serving);
    }
    return Intake::start(host_, {options.encoders, options.backlog, options.ntp.has_value()}, *clock_, follower_.view(),
                         uplink_)
        .map([this](std::unique_ptr<Intake> intake) { intake_ = std::move(intake); });
  }

  void expect_cameras(std::vector<std::string> names) override { uplink_.announcer().expect_cameras(std::move(names)); }
  void leave_pipes_open(const std::vector<std::string>& cameras) override { uplink_.leave_pipes_open(cameras); }

  void ask_to_hand_over() override { intake_->ask_to_hand_over(); }
  bool is_handing_over() const override { return intake_->is_handing_over(); }
  void stand_by_for(const std::vector<std::string>& cameras) override { uplink_.stand_by_for(cameras); }

  void finish(std::function<void()> done) override {
    if (intake_) {
      closed_ = intake_->closed_cameras();
      for (const CameraReport& camera : intake_->take_reports()) closed_.push_back({camera.name, 0ns, true});
      intake_->close();
      closed_intake_ = std::move(intake_);
    }
    ntp_.reset();  // its successor needs the port
    on_finished_ = std::move(done);
    finish_began_ = host_.now();
  }

  bool finish_is_stuck() const override {
    return on_finished_ && host_.now() - std::max(finish_began_, uplink_.last_saved()) > kLeastHistory;
  }

  void spool_at_once() override {
    closed_intake_.reset();
    uplink_.spool_at_once();
    if (on_finished_) uplink_.leave_the_rest_in_the_spool();
  }

  uint64_t unspooled_frames() const override { return uplink_.unspooled_frames(); }
  bool spool_is_empty() const override { return !spool_ || spool_->empty(); }

  std::optional<ClockReading> clock_at(MachineTime time) const override { return clock_->at(time); }

  UplinkReport uplink_report() const override {
    UplinkReport report = uplink_.report();
    if (intake_) report.unsaved_frames += intake_->unlogged_frames();
    if (report.problem.empty()) report.problem = follower_.problem();
    return report;
  }

 private:
  void on_view() {
    clock_->follow(follower_.view());
    uplink_.on_view();
  }

  void maintain() {
    follower_.maintain(host_.now());
    uplink_.note_view_is_fresh(follower_.in_touch());
    ++ticks_;
    if (intake_ && ticks_ % kTicksPerPhaseReport == 0) follower_.report(intake_->phases());
    if (closed_intake_ && !closed_intake_->awaits_names()) closed_intake_.reset();
    const bool finished = on_finished_ && !closed_intake_ && uplink_.idle();
    if (finished || ticks_ % kTicksPerReport == 0) report(finished);
    if (!finished) return;
    uplink_.say_goodbye();
    std::exchange(on_finished_, nullptr)();
  }

  void report(bool goodbye) {
    AgentReport report{hello_.name, hello_.instance, ticks_, clock_->report(), uplink_report()};
    report.process = {host_.now() - began_, goodbye, host_.kernel_lacks()};
    if (intake_) {
      report.cameras = intake_->take_reports();
      report.closed = intake_->closed_cameras();
    } else {
      report.closed = closed_;
      for (ClosedCamera& camera : report.closed) camera.since += host_.now() - finish_began_;
    }
    uplink_.complete(report);
    const std::string shortfall = uplink_.warning();
    const std::string spool = uplink_.spool_problem();
    if (ticks_ >= kTicksBeforeComplaining) {
      log_change(uplink_problem_, report.uplink.problem, "frames are being saved again");
      log_change(clock_problem_, report.clock.problem, "the clock has no problem now");
      log_change(backlog_problem_, shortfall, "the uplink and the backlog have room again");
      log_change(spool_problem_, spool, "the spool has no problem now");
    }
    if (report.uplink.problem.empty()) report.uplink.problem = shortfall;
    if (!spool.empty()) report.uplink.problem += (report.uplink.problem.empty() ? "" : "; ") + spool;
    follower_.report(report);
  }

  // A new cause is news, and a new figure is not.
  void log_change(std::string& logged_words, const std::string& problem, std::string_view recovery) {
    std::string words = problem;
    std::erase_if(words, [](char letter) { return letter >= '0' && letter <= '9'; });
    if (std::exchange(logged_words, words) == words) return;
    host_.log(problem.empty() ? Severity::info : Severity::warning, problem.empty() ? recovery : problem);
  }

  Host& host_;
  SourceId source_;
  Hello hello_;
  std::unique_ptr<ClusterClock> clock_;
  ViewFollower follower_;
  std::unique_ptr<Spool> spool_;
  Uplink uplink_;
  std::unique_ptr<DatagramSocket> ntp_;
  std::unique_ptr<Intake> intake_;
  std::unique_ptr<Intake> closed_intake_;  // while its takes wait for their names
  std::function<void()> on_finished_;
  MachineTime began_ = host_.now();
  MachineTime finish_began_;
  std::vector<ClosedCamera> closed_;  // as of then
  uint64_t ticks_ = 0;
  std::string uplink_problem_;  // these four: as last logged, without their digits
  std::string clock_problem_;
  std::string backlog_problem_;
  std::string spool_problem_;
  Ticker upkeep_;
};

}  // namespace

Result<std::unique_ptr<Agent>> Agent::start(Host& host, const AgentOptions& options) {
  if (options.nodes.empty()) return failure("an agent needs the address of at least one node");
  if (auto valid = check_name(options.name); !valid) return failure("the agent's name: {}", valid.error());
  return ClusterClock::start(host, options.clock).and_then([&](std::unique_ptr<ClusterClock> clock) {
    auto agent = std::make_unique<CaptureAgent>(host, options, std::move(clock));
    return agent->open(options).map([&]() -> std::unique_ptr<Agent> { return std::move(agent); });
  });
}

}  // namespace framealign
