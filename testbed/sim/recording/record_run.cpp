#include "testbed/sim/recording/record_run.h"

#include "apps/cli/reload.h"
#include "media/out/record/record.h"
#include "testbed/scenario/text_number.h"

namespace framealign::sim {
namespace {

constexpr Duration kTimeToStart = 20ms;
constexpr Duration kTimeToExit = 10ms;    // in which closed links send what they had queued
constexpr Duration kLookInterval = 10ms;  // a real loop looks after each turn

struct Arguments {
  media::Selection selection;
  media::RecordOptions options;
  bool is_retired = false;
};

// The command's own parser is in the program that has libav. A word that this one lacks ends the simulation.
Arguments parse(const RecordRun::Words& words) {
  Arguments arguments;
  auto& [selection, options, is_retired] = arguments;
  const auto end_of_options = std::ranges::find(words, "--");
  selection.cameras.assign(std::next(end_of_options), words.end());
  for (const std::string& word : std::ranges::subrange(words.begin(), end_of_options)) {
    const auto [flag, value] = split_at(word, '=');
    if (flag == "--to") {
      options.to.folder = value;
    } else if (flag == "--name") {
      selection.output.name = value;
    } else if (flag == "--no-audio") {
      selection.with_sound = false;
    } else if (flag == "--rewind-s") {
      options.rewind = from_seconds(number_from<double>(value).value());
    } else if (flag == "--hold") {
      options.hold = number_from<HoldId>(value).value();
    } else {
      invariant(flag == cli::kRetiredWord);
      is_retired = true;
    }
  }
  return arguments;
}

}  // namespace

class RecordRun::Loop final : public media::CommandLoop {
 public:
  explicit Loop(RecordRun& run) : run_(run) { invariant(std::exchange(run.loop_, this) == nullptr); }
  Loop(const Loop&) = delete;
  Loop& operator=(const Loop&) = delete;
  ~Loop() override { run_.loop_ = nullptr; }

  Host& host() override { return run_.process_; }
  void run_until(const std::function<bool()>& done, MachineTime deadline) override { run_.wait(done, deadline); }
  int signals_caught() const override { return signals; }

  int signals = 0;

 private:
  RecordRun& run_;
};

RecordRun::RecordRun(Computer& computer, RecordDisk& disk, std::vector<Address> nodes, Words words, bool is_supervised)
    : process_(computer.start_process(computer.name() + " " + parse(words).options.to.folder.string(),
                                      {.key_name = "output", .role = Role::output})),
      disk_(disk),
      nodes_(std::move(nodes)),
      is_supervised_(is_supervised),
      timer_(process_.make_timer([this] { wake(); })) {
  fiber_.emplace([this, words = std::move(words)] { run(words); });
  timer_->set(process_.now() + kTimeToStart);
}

void RecordRun::run(const Words& words) {
  Arguments arguments = parse(words);
  arguments.selection.output.nodes = nodes_;
  arguments.options.is_retired = [&] { return arguments.is_retired; };
  arguments.options.on_begun = [this] { has_begun_ = true; };
  if (is_supervised_) {
    arguments.options.take_new_cameras = [&]() -> std::optional<std::vector<std::string>> {
      const std::optional<Words> told = std::exchange(new_words_, std::nullopt);
      if (!told) return std::nullopt;
      const Arguments fresh = parse(*told);
      arguments.is_retired = fresh.is_retired;
      return fresh.selection.cameras;
    };
  }
  const auto sleep = [this](Duration span) { wait([] { return false; }, process_.now() + span); };
  const auto folder = disk_.open(arguments.options.to.folder, sleep);
  Result<> outcome = record(arguments.selection, arguments.options, *folder, [&] {
    return media::LedgerClient::open(std::make_unique<Loop>(*this), arguments.selection, false);
  });
  process_.log(outcome ? Severity::info : Severity::error, "exits: " + (outcome ? "all is well" : outcome.error()));
  sleep(kTimeToExit);
  outcome_ = std::move(outcome);
  process_.kill();
}

void RecordRun::wait(const std::function<bool()>& done, MachineTime deadline) {
  if (done()) return;
  done_ = &done;
  deadline_ = deadline;
  timer_->set(std::clamp(deadline, process_.now(), process_.now() + kLookInterval));
  fiber_->suspend();
}

void RecordRun::wake() {
  if (process_.now() >= deadline_ || (*done_)()) return fiber_->resume();
  timer_->set(std::min(deadline_, process_.now() + kLookInterval));
}

void RecordRun::ask_to_stop() {
  if (loop_ == nullptr) return kill();
  ++loop_->signals;
}

void RecordRun::kill() {
  process_.kill();
  fiber_.reset();
}

}  // namespace framealign::sim
