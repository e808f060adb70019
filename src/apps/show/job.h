#pragma once

#include "apps/show/shell.h"

namespace framealign::show {

struct Program {
  std::vector<std::string> arguments;
  std::vector<std::string> words;  // for one of our commands: its options; see apps/cli/reload.h
  std::vector<std::string> fixed_words;
  std::filesystem::path folder;
  int output = -1;
  bool runs_to_its_end = false;  // it is wanted only until it exits with 0

  bool is_ours() const { return !words.empty(); }
  bool can_become(const Program& other) const;  // with no restart
};

// Keeps one program running, as it is wanted now.
class Job {
 public:
  static constexpr Duration kFirstPause = 100ms;  // before a restart; it doubles
  static constexpr Duration kLongestPause = 5s;
  static constexpr Duration kSoundAfter = 5s;  // of running
  // A recorder takes up to 15 s to reach the moment at which it was stopped.
  static constexpr Duration kTimeToStop = 20s;
  static constexpr Duration kEncodersTimeToStop = 2s;

  Job(Shell& shell, std::string label) : shell_(shell), host_(shell.host()), label_(std::move(label)) {}
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;

  void want(std::optional<Program> program, Duration not_for = {});
  void tend();
  Child::Kept keep();                   // if it runs just as it is wanted
  void adopt(const Child::Kept& kept);  // as what is now wanted
  bool is_running() const { return child_ != nullptr; }
  bool has_given_up() const { return has_given_up_; }  // its last run exited with an error, and was not killed
  bool is_idle() const { return !wanted_ && !child_; }
  bool has_begun() const { return child_ && child_->has_answered(); }  // by its own word; see apps/cli/reload.h

  const std::string& failure() const { return failure_; }  // empty, or why it ended lately
  MachineTime failing_since() const { return failing_since_; }

 private:
  void start(MachineTime now);
  void follow_wishes(MachineTime now);
  void fail(const std::string& cause, MachineTime now);
  void pass_on(std::string_view line);

  Shell& shell_;
  Host& host_;
  std::string label_;
  std::optional<Program> wanted_;
  Program running_;
  std::unique_ptr<Child> child_;
  MachineTime started_{};
  bool has_given_up_ = false;
  bool was_reloaded_ = false;
  std::optional<MachineTime> kill_at_;  // it has been asked to stop
  MachineTime next_start_{};
  Duration pause_ = kFirstPause;
  std::string last_line_;
  MachineTime log_budget_{};
  std::string failure_;
  MachineTime failing_since_{};
};

}  // namespace framealign::show
