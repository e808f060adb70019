#include "testbed/sim/recording/hand_machine.h"

namespace framealign::sim {
namespace {

constexpr Duration kTick = 100ms;
constexpr Duration kEdgeDoubt = 100ms;  // a recorder's clock is coarse
constexpr auto kFolder = "folder";

}  // namespace

HandMachine::HandMachine(Computer& computer, std::vector<Address> nodes, const Plan& plan, const RecordingPlan& planned,
                         TrueTime capture_start, std::function<void(std::string)> fail)
    : RecordingMachine(computer, std::move(nodes)),
      plan_(plan),
      planned_(planned),
      capture_start_(capture_start),
      fail_(std::move(fail)) {}

void HandMachine::start() {
  has_signalled_ = may_need_repeating_ = false;
  user_ = &computer_.start_process(computer_.name() + " user");
  if (!is_whole) ticker_.emplace(*user_, kTick, [this] { tick(); });
}

void HandMachine::kill() {
  user_->kill();
  ticker_.reset();
  run_.reset();
}

void HandMachine::set_paused(bool paused) {
  RecordingMachine::set_paused(*user_, paused);
  if (run_) RecordingMachine::set_paused(run_->process(), paused);
}

RecordRun::Words HandMachine::words() const {
  RecordRun::Words words{fmt::format("--to={}", kFolder), "--name=" + planned_.name,
                         fmt::format("--rewind-s={}", to_seconds(planned_.rewind)), "--"};
  if (planned_.by_pattern) {
    words.emplace_back("camera-*");
  } else {
    for (const uint32_t camera : planned_.cameras) words.push_back(plan_.cameras[camera].name);
  }
  return words;
}

void HandMachine::tick() {
  const TrueTime now = computer_.world().now();
  if (planned_.start > 0s && now < capture_start_ + planned_.start) return;
  if (!run_) run_.emplace(computer_, disk_, nodes_, words(), false);
  if (disk_.has_state(kFolder)) asked_from_ = std::min(asked_from_, now - planned_.rewind);
  if (const std::optional<Result<>>& outcome = run_->outcome()) {
    if (!*outcome && !has_signalled_) fail_(fmt::format("{} stopped: {}", planned_.name, outcome->error()));
    is_whole = outcome->has_value() && !may_need_repeating_;
    return ticker_.reset();
  }
  const bool is_due = is_told_to_stop_ || (planned_.stop && now >= capture_start_ + *planned_.stop);
  if (!is_due || held_since == checking::kNever || !run_->has_begun() || std::exchange(has_signalled_, true)) return;
  period.until = std::min(period.until, now - kEdgeDoubt);
  run_->ask_to_stop();
}

// Until the nodes have its hold, only the history keeps frames for it.
void HandMachine::note_held() {
  if (held_since != checking::kNever || asked_from_ == checking::kNever) return;
  held_since = computer_.world().now();
  period.from = std::max(asked_from_ + kEdgeDoubt, held_since - from_seconds(plan_.scenario.cluster.history_s) / 2);
}

void HandMachine::read_log_line(const Process& process, std::string_view text) {
  may_need_repeating_ |= run_ && &process == &run_->process() && text.ends_with("repeat this command");
}

}  // namespace framealign::sim
