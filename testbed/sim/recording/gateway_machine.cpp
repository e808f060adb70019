#include "testbed/sim/recording/gateway_machine.h"

#include <csignal>
#include <set>

#include "apps/show/show_share.h"
#include "testbed/sim/recording/record_run.h"

namespace framealign::sim {

namespace fs = std::filesystem;

class GatewayMachine::Gateway final : public show::Shell {
 public:
  explicit Gateway(GatewayMachine& machine)
      : machine_(machine),
        process_(machine.computer_.start_process(machine.computer_.name() + " gateway",
                                                 {.key_name = "output", .role = Role::output})),
        share_(*this,
               {.runner = Runner::gateway,
                .machine = machine.computer_.name(),
                .last_good = "last-good",
                .nodes = machine.nodes_},
               "framealign-media", [](const show::Plan& /*share*/) {}),
        ticker_(process_, show::Supervisor::kTendInterval, [this] { tend(); }) {}
  Gateway(const Gateway&) = delete;
  Gateway& operator=(const Gateway&) = delete;
  ~Gateway() override { process_.kill(); }

  void set_paused(bool paused) {
    RecordingMachine::set_paused(process_, paused);
    for (RecordRun* run : runs_) RecordingMachine::set_paused(run->process(), paused);
  }

  Host& host() override { return process_; }
  Result<std::unique_ptr<show::Child>> start(const show::Child::Options& options) override {
    return std::make_unique<Recorder>(*this, options.on_line);
  }
  std::unique_ptr<show::Child> adopt(const show::Child::Kept& /*kept*/, show::Child::OnLine /*on_line*/) override {
    return nullptr;
  }

  Result<std::string> read(const fs::path& file) const override {
    const auto found = machine_.own_files_.find(file);
    if (found == machine_.own_files_.end()) return failure("there is no {}", file.string());
    return found->second;
  }
  Result<> write(const fs::path& file, std::string_view text) override {
    machine_.own_files_[file] = text;
    return {};
  }
  bool remove(const fs::path& file) override { return machine_.own_files_.erase(file) > 0; }
  bool exists(const fs::path& file) const override {
    invariant(file.filename() == "record.state");
    return machine_.disk_.has_state(file.parent_path());
  }
  fs::path canonical(const fs::path& path) const override { return path.lexically_normal(); }

 private:
  enum class Phase : uint8_t { running, finishing, leaving };

  // As the real one, it waits for its first words.
  class Recorder final : public show::Child {
   public:
    Recorder(Gateway& gateway, OnLine on_line) : gateway_(gateway), on_line_(std::move(on_line)) {}
    Recorder(const Recorder&) = delete;
    Recorder& operator=(const Recorder&) = delete;
    ~Recorder() override { std::erase(gateway_.runs_, run_.get()); }

    bool tell(const std::vector<std::string>& words) const override {
      if (run_) {
        run_->tell(words);
      } else {
        GatewayMachine& machine = gateway_.machine_;
        run_ = std::make_unique<RecordRun>(machine.computer_, machine.disk_, machine.nodes_, words, true);
        gateway_.runs_.push_back(run_.get());
      }
      return true;
    }
    bool has_answered() const override { return run_->has_begun(); }
    void signal(int number) const override { number == SIGKILL ? run_->kill() : run_->ask_to_stop(); }
    void drop_priority() const override {}
    void let_go() override { invariant(false); }
    Kept keep() override { return {}; }
    bool group_has_gone() const override { return run_->has_ended(); }

    std::optional<Ending> ending() override {
      if (!run_->has_ended()) return std::nullopt;
      const std::optional<Result<>>& outcome = run_->outcome();
      if (!outcome) return Ending{.by_signal = true, .number = SIGKILL};
      if (!*outcome) on_line_(outcome->error());
      return Ending{.number = *outcome ? 0 : 1};
    }

   private:
    Gateway& gateway_;
    OnLine on_line_;
    mutable std::unique_ptr<RecordRun> run_;
  };

  // ShowRunner's loop, but for the thread.
  void tend() {
    if (phase_ == Phase::leaving) return machine_.end_gateway();
    if (phase_ == Phase::running && machine_.is_switched_off_) {
      phase_ = Phase::finishing;
      share_.stop();
    } else if (phase_ == Phase::running && machine_.read_at_ == checking::kNever) {
      machine_.read_at_ = machine_.computer_.world().now();
      share_.begin_reporting();
      share_.load(machine_.installed_);
    }
    if (phase_ == Phase::running || !share_.is_idle()) return share_.tend();
    share_.say_goodbye();
    phase_ = Phase::leaving;
  }

  GatewayMachine& machine_;
  Process& process_;
  std::vector<RecordRun*> runs_;
  Phase phase_ = Phase::running;
  show::ShowShare share_;
  Ticker ticker_;
};

GatewayMachine::GatewayMachine(Computer& computer, std::vector<Address> nodes)
    : RecordingMachine(computer, std::move(nodes)) {}

GatewayMachine::~GatewayMachine() = default;

void GatewayMachine::start() {
  is_up_ = true;
  launch_if_wanted();
}

void GatewayMachine::kill() {
  is_up_ = false;
  end_gateway();
}

void GatewayMachine::set_paused(bool paused) {
  is_paused_ = paused;
  if (gateway_) gateway_->set_paused(paused);
}

void GatewayMachine::stop() { is_switched_off_ = true; }

void GatewayMachine::pull_power() {
  is_switched_off_ = true;
  if (!computer_.powered()) return;
  computer_.lose_power();
  end_gateway();
  disk_.lose_power();
  computer_.restore_power();
}

void GatewayMachine::switch_on() {
  invariant(!gateway_);
  is_switched_off_ = false;
  launch_if_wanted();
}

void GatewayMachine::install(show::Plan plan) {
  installed_ = std::move(plan);
  read_at_ = checking::kNever;
}

void GatewayMachine::launch_if_wanted() {
  if (!is_up_ || is_switched_off_) return;
  gateway_ = std::make_unique<Gateway>(*this);
  gateway_->set_paused(is_paused_);
}

void GatewayMachine::end_gateway() {
  gateway_.reset();
  read_at_ = checking::kNever;
}

}  // namespace framealign::sim
