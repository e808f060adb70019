#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "apps/show/show_holds.h"
#include "apps/show/supervisor.h"
#include "cluster/links/view_follower.h"

namespace framealign::show {

// Runs an agent's or a gateway's share of the show file, reads the file again at SIGHUP, and tells status what it
// expects. It has a thread of its own, so that starting processes never holds up a frame.
class ShowRunner {
 public:
  struct Options {
    Runner runner = Runner::agent;
    std::string machine;
    std::filesystem::path file;
    bool may_be_absent = false;       // until a reload finds it
    std::filesystem::path last_good;  // where it keeps the plan, for a start that finds the file bad
    Address agent_socket;
    std::vector<std::string> words;  // for every command
    std::vector<Address> nodes;
    HostOptions host;
  };

  static Result<std::unique_ptr<ShowRunner>> start(Options options);
  ShowRunner(Options options, std::unique_ptr<RealHost> host);
  ShowRunner(const ShowRunner&) = delete;
  ShowRunner& operator=(const ShowRunner&) = delete;
  ~ShowRunner();  // kills what is left

  // The names of its tasks, if it has read the file since the last call.
  std::optional<std::vector<std::string>> take_new_names();
  std::vector<std::string> tracks_with_kept_pipes();

  // Asks every task to stop, and runs the caller's loop until they have, or `hurry` says so.
  void finish(RealHost& callers_host, const std::function<bool()>& hurry);

 private:
  enum class Phase : uint8_t { running, finishing, abandoned };

  void run();
  void load();
  std::optional<Plan> last_good_plan() const;
  bool folder_is_there(const Task& recording) const;
  void take_over_recordings();
  void begin_reporting();
  std::vector<Task> share_of(const Plan& plan) const;
  Result<Plan> ask_for_plan();
  void name_uncovered_cameras(const Plan& plan, Task& task) const;
  void adopt(const Plan& plan);
  void follow(const std::vector<Task>& tasks);
  void tend();
  void send_report();

  Options options_;
  std::unique_ptr<RealHost> host_;
  std::unique_ptr<WatchHandle> hangups_;
  std::optional<Supervisor> supervisor_;
  std::optional<ViewFollower> follower_;  // from when there is a file
  ShowHolds holds_{*host_, std::bind_front(&ShowRunner::folder_is_there, this)};
  std::vector<Task> all_tasks_;  // of every machine
  ShowReport report_;
  MachineTime began_ = host_->now();
  MachineTime next_report_{};
  bool must_load_ = true;
  bool has_plan_ = false;
  std::mutex names_mutex_;
  std::optional<std::vector<std::string>> new_names_;
  std::vector<std::string> piped_tracks_;
  std::atomic<Phase> phase_ = Phase::running;
  std::atomic<bool> finished_ = false;
  std::thread thread_;
};

}  // namespace framealign::show
