#include "apps/show/job.h"

#include <csignal>
#include <cstring>

#include "apps/settings/logging.h"
#include "apps/show/plan.h"

namespace framealign::show {
namespace {

// So that one talkative encoder cannot push the others' lines out of the log.
constexpr Duration kLineCost = 200ms;
constexpr Duration kMostLinesAtOnce = 100 * kLineCost;
constexpr size_t kLongestCause = 300;

std::string describe(Child::Ending ending, const std::string& last_line) {
  if (ending.by_signal) return fmt::format("it was killed by signal {}", ending.number);
  if (last_line.empty() || ending.number == 0) return fmt::format("it exited with {}", ending.number);
  return last_line.substr(0, kLongestCause);
}

}  // namespace

bool Program::can_become(const Program& other) const {
  return std::tie(arguments, fixed_words, folder, output) ==
         std::tie(other.arguments, other.fixed_words, other.folder, other.output);
}

// A reload may have mended whatever made it fail, so it is tried at once.
void Job::want(std::optional<Program> program, Duration not_for) {
  wanted_ = std::move(program);
  next_start_ = host_.now() + not_for;
  pause_ = kFirstPause;
  if (!wanted_) failure_.clear();
}

Child::Kept Job::keep() {
  const bool is_as_wanted =
      child_ && wanted_ && !kill_at_ && running_.can_become(*wanted_) && running_.words == wanted_->words;
  return is_as_wanted ? child_->keep() : Child::Kept{};
}

void Job::adopt(const Child::Kept& kept) {
  child_ = shell_.adopt(kept, [this](std::string_view line) { pass_on(line); });
  running_ = wanted_.value_or(Program{});
  started_ = host_.now();
}

void Job::tend() {
  const MachineTime now = host_.now();
  // A shell ends at once when asked to, while the encoder that it has started is still writing its last frames.
  const bool winds_down = child_ && kill_at_ && now < *kill_at_ && !child_->group_has_gone();
  if (const auto ending = child_ && !winds_down ? child_->ending() : std::nullopt) {
    child_.reset();
    const bool succeeded = !ending->by_signal && ending->number == 0;
    has_given_up_ = !succeeded && !ending->by_signal;
    if (succeeded && running_.runs_to_its_end && wanted_ && wanted_->runs_to_its_end) want(std::nullopt);
    const bool asks_for_restart = was_reloaded_ && succeeded;
    if (!std::exchange(kill_at_, std::nullopt) && wanted_ && !asks_for_restart)
      fail(describe(*ending, last_line_), now);
  }
  if (child_) return follow_wishes(now);
  if (wanted_ && now >= next_start_) start(now);
}

void Job::follow_wishes(MachineTime now) {
  if (kill_at_) {
    if (now >= *kill_at_) child_->signal(SIGKILL);
  } else if (!wanted_ || !running_.can_become(*wanted_)) {
    host_.log(Severity::info, fmt::format("{}: {}", label_, wanted_ ? "restarting, since it has changed" : "stopping"));
    child_->signal(SIGTERM);
    kill_at_ = now + (running_.is_ours() ? kTimeToStop : kEncodersTimeToStop);
  } else if (running_.words != wanted_->words && child_->tell(wanted_->words)) {
    running_ = *wanted_;
    was_reloaded_ = true;
  } else if (now - started_ >= kSoundAfter) {
    failure_.clear();
    pause_ = kFirstPause;
  }
}

void Job::start(MachineTime now) {
  running_ = *wanted_;
  was_reloaded_ = has_given_up_ = false;
  last_line_.clear();
  auto child = shell_.start(
      {running_.arguments, running_.folder, running_.output, [this](std::string_view line) { pass_on(line); }});
  if (!child) return fail(child.error(), now);
  if (!running_.is_ours()) {
    (*child)->drop_priority();
  } else if (!(*child)->tell(running_.words)) {
    return fail("it could not be given its options: " + errno_text(), now);
  }
  child_ = std::move(*child);
  started_ = now;
}

void Job::fail(const std::string& cause, MachineTime now) {
  if (failure_.empty()) failing_since_ = now;
  if (std::exchange(failure_, cause) != cause) {
    host_.log(Severity::error, fmt::format("{} has ended, and will be started again: {}", label_, cause));
  }
  next_start_ = now + pause_;
  pause_ = std::min(2 * pause_, kLongestPause);
}

void Job::pass_on(std::string_view line) {
  // Our own commands print URLs that people need. Only libav's debugging would have a login in one.
  const auto [severity, text] = read_log_line(line);
  last_line_ =
      running_.is_ours() && text.find('@') == std::string_view::npos ? std::string(text) : without_secrets(text);
  const MachineTime now = host_.now();
  log_budget_ = std::max(log_budget_, now - kMostLinesAtOnce);
  if (log_budget_ > now) return;
  log_budget_ += kLineCost;
  const bool names_itself = last_line_.starts_with(label_ + ": ") || last_line_.starts_with(label_ + ".audio");
  host_.log(severity, names_itself ? last_line_ : fmt::format("{}: {}", label_, last_line_));
}

}  // namespace framealign::show
