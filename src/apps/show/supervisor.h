#pragma once

#include <map>

#include "apps/show/job.h"
#include "apps/show/show_holds.h"
#include "base/wire/reports.h"

namespace framealign::show {

// The processes that go on while their agent becomes another program. A later release reads this.
struct KeptShow {
  struct Camera {
    Task task;
    int32_t pipe = -1;
    Child::Kept pipe_keeper;
    Child::Kept command;
    Child::Kept encoder;
    FRAMEALIGN_FIELDS(task, pipe, pipe_keeper, command, encoder)
  };
  std::vector<std::string> words;  // that every command was given
  std::vector<Camera> cameras;
  FRAMEALIGN_FIELDS(words, cameras)
};

// Runs one machine's tasks, each in processes of its own, so that one bad stream harms no other.
class Supervisor {
 public:
  static constexpr Duration kTendInterval = 50ms;

  struct Options {
    std::filesystem::path program;  // framealign-media
    std::filesystem::path folder;   // where relative paths start
    Address agent_socket;
    std::vector<std::string> words;  // for every command, unless its task has that option
    std::filesystem::path takes;     // where it lists the recordings that have yet to reach their ends
  };

  Supervisor(Shell& shell, ShowHolds& holds, Options options)
      : shell_(shell), host_(shell.host()), holds_(holds), options_(std::move(options)) {}

  Result<> check_recordings_go_on(const std::vector<Task>& tasks);  // if it were to follow these
  void follow(const std::vector<Task>& tasks);                      // touches only what has changed
  // All, within seconds. Returns the recordings that this cuts short, which are finished after the next start.
  std::vector<TaskReport> stop();
  KeptShow keep();                   // in place of that
  void adopt(const KeptShow& kept);  // before anything else
  void tend();
  std::vector<Task> unfinished();                     // recordings, of the last process too
  void succeed(const std::vector<Task>& last_share);  // before the first `follow`
  bool is_idle() const;
  std::vector<TaskReport> report() const;

 private:
  struct Running {
    Running(Shell& shell, const Task& first);
    std::string name;
    bool records;
    std::optional<Task> task;  // empty once it is retired
    Task last_task;
    bool is_unfinished = false;  // a recording that has begun or left, and has not been seen to reach its end
    bool stands_in = false;      // for its successor, which has yet to begin
    bool is_finishing = false;
    bool never_began = false;  // so it cannot stand in
    bool is_failing = false;   // as of the last time that the show wanted it
    bool has_begun = false;    // since it was last given its task
    MachineTime since{};
    Descriptor pipe;  // held open, so that neither end notices when the other restarts
    std::unique_ptr<Child> pipe_keeper;
    std::string pipe_problem;
    Job command;
    Job encoder;
  };

  TaskReport report_of(const Running& running) const;
  void set_up(Running& running);
  void keep_pipe(Running& running);
  void wind_down(Running& running);
  void stand_in_or_finish(Running& running) const;
  bool may_start(const Running& running) const;
  static RecorderState state_of(const Running& running);
  void load_takes();
  void save_takes();
  Program command_for(const Task& task) const;
  std::filesystem::path pipe_of(const Task& task) const;

  Shell& shell_;
  Host& host_;
  ShowHolds& holds_;
  Options options_;
  std::map<std::string, Running> running_;
  std::optional<std::vector<std::byte>> saved_takes_;  // empty until they are loaded
  std::vector<std::unique_ptr<Child>> last_pipe_keepers_;
  bool is_stopping_ = false;
};

}  // namespace framealign::show
