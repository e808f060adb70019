#include "testbed/check/generator.h"

#include <algorithm>
#include <deque>

#include "testbed/check/camera_player.h"

namespace framealign {
namespace {

constexpr Duration kUpkeepInterval = 100ms;  // for passing rows on, and for reconnecting

class MachineGenerator final : public Generator, Link::Handler {
 public:
  MachineGenerator(Host& host, const ClockModel& clock, GeneratorOptions options, RowSink& rows)
      : options_(std::move(options)),
        sink_(rows),
        context_{host, clock, options_.true_now, PayloadMaker(options_.machine, options_.stand_in_payloads)},
        states_(options_.cameras.size()),
        upkeep_(host, kUpkeepInterval, [this] { keep_up(); }) {
    for (const CameraPlan& camera : options_.cameras) {
      players_.emplace_back(context_, camera, static_cast<uint32_t>(players_.size()));
    }
    connect();
  }

  void capture(TrueTime start, TrueTime end) override {
    for (CameraPlayer& player : players_) player.capture(start, end);
  }

  void stop() override {
    for (CameraPlayer& player : players_) player.stop();
  }

  void apply(const PlannedEvent& planned) override {
    const Target& target = planned.event.target;
    for (CameraPlayer& player : players_) {
      if (target.kind == TargetKind::camera && target.first != player.camera().index) continue;
      if (planned.event.kind == EventKind::stall) player.stall(planned.length);
      if (planned.event.kind == EventKind::restart_encoder) player.restart(planned.length, planned.event.closes);
    }
  }

  std::string problem() const override {
    if (!link_problem_.empty()) return link_problem_;
    for (size_t slot = 0; slot < states_.size(); ++slot) {
      const CameraState& state = states_[slot];
      if (state.condition == CameraCondition::aligned) continue;
      return fmt::format("{}: {}", options_.cameras[slot].name, state.reason.empty() ? "starting" : state.reason);
    }
    return {};
  }

 private:
  void connect() {
    context_.link = context_.host.connect(options_.agent, *this);
    wire::send(*context_.link,
               Hello{.purpose = Purpose::encode, .name = "generator", .instance = context_.host.random()});
    for (CameraPlayer& player : players_) player.on_connected();
  }

  void keep_up() {
    const bool closed = std::ranges::all_of(players_, &CameraPlayer::closed);
    if (!context_.link && !closed) connect();
    const bool finished = closed && std::ranges::none_of(players_, &CameraPlayer::awaits_answers);
    CaptureBatch& rows = context_.rows;
    if (rows.taken.empty() && rows.saved.empty() && rows.unanswered.empty() && finished == finished_) return;
    rows.machine = options_.machine;
    rows.finished = finished_ = finished;
    sink_.take(rows);  // a copy, so that the vectors keep their room
    rows.taken.clear();
    rows.saved.clear();
    rows.unanswered.clear();
  }

  void on_message(Message& message) override {
    link_problem_.clear();
    const Result<> handled = wire::dispatch<FrameTaken, FramesSaved, CameraState, Welcome, Heartbeat, Goodbye>(
        message, [this](const auto& decoded) -> Result<> {
          if constexpr (requires { decoded.slot; }) {
            if (decoded.slot >= players_.size()) return failure("the agent spoke of an unknown slot, {}", decoded.slot);
          }
          return handle(decoded);
        });
    if (handled) return;
    context_.host.log(Severity::error, handled.error());
    on_closed(handled.error());
  }

  void on_closed(const std::string& reason) override {
    link_problem_ = fmt::format("no link to the agent at {}: {}", options_.agent.text(), reason);
    std::ranges::fill(states_, CameraState{});
    for (CameraPlayer& player : players_) player.on_disconnected();
    context_.link.reset();
  }

  Result<> handle(const FrameTaken& taken) { return players_[taken.slot].on_taken(taken); }

  Result<> handle(const FramesSaved& saved) {
    context_.rows.saved.push_back(
        {options_.cameras[saved.slot].index, saved.run, saved.first, saved.end, context_.true_now()});
    return {};
  }

  Result<> handle(const CameraState& state) {
    states_[state.slot] = state;
    if (options_.on_aligned && problem().empty()) std::exchange(options_.on_aligned, nullptr)();
    return {};
  }

  static Result<> handle(const Goodbye& goodbye) { return failure("the agent said goodbye: {}", goodbye.reason); }
  static Result<> handle(const Welcome& /*welcome*/) { return {}; }
  static Result<> handle(const Heartbeat& /*heartbeat*/) { return {}; }

  GeneratorOptions options_;
  RowSink& sink_;
  PlayerContext context_;
  std::deque<CameraPlayer> players_;
  std::vector<CameraState> states_;
  std::string link_problem_;
  bool finished_ = false;
  Ticker upkeep_;
};

}  // namespace

std::unique_ptr<Generator> Generator::start(Host& host, const ClockModel& clock, GeneratorOptions options,
                                            RowSink& rows) {
  return std::make_unique<MachineGenerator>(host, clock, std::move(options), rows);
}

}  // namespace framealign
