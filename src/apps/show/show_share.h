#pragma once

#include "apps/show/show_holds.h"
#include "apps/show/supervisor.h"
#include "cluster/links/view_follower.h"

namespace framealign::show {

// Runs an agent's or a gateway's share of each plan that it is given, and tells status what it expects.
class ShowShare {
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
    KeptShow kept;
  };
  using OnShare = std::function<void(const Plan& share)>;

  // `program` is framealign-media.
  ShowShare(Shell& shell, Options options, std::filesystem::path program, OnShare on_share);
  ShowShare(const ShowShare&) = delete;
  ShowShare& operator=(const ShowShare&) = delete;

  bool is_reporting() const { return follower_.has_value(); }  // from when there is a file
  void begin_reporting();
  void load_nothing();                     // there has been no file
  void load(const Result<Plan>& planned);  // or what is wrong with the file
  void tend();                             // every Supervisor::kTendInterval

  // Asks every task to stop. Tend it until it is idle, and then say goodbye, which kills what is left.
  void stop();
  bool is_idle() const { return supervisor_->is_idle(); }
  void say_goodbye();
  KeptShow keep();  // in place of those, before an exec

 private:
  std::optional<Plan> last_good_plan() const;
  void take_over_recordings();
  std::vector<Task> share_of(const Plan& plan) const;
  void name_uncovered_cameras(const Plan& plan, Task& task) const;
  void adopt(const Plan& plan);
  void follow(const Plan& share);
  bool keep_wishes();
  void tend_holds(const View& view);
  void send_report();

  Shell& shell_;
  Host& host_;
  Options options_;
  OnShare on_share_;
  ShowHolds holds_{host_, options_.machine};
  WishFile wish_file_{shell_, options_.last_good.string() + ".wishes"};
  std::optional<Plan> waiting_share_;  // until its wishes would outlast this process
  std::optional<Supervisor> supervisor_;
  std::optional<ViewFollower> follower_;
  ShowReport report_;
  LastWords last_words_{
      shell_, options_.last_good.string() + ".ended", {.name = options_.machine, .instance = report_.instance}};
  MachineTime began_ = host_.now();
  MachineTime next_report_{};
  bool has_plan_ = false;
  bool has_taken_over_ = false;  // the last gateway's recordings
  MachineTime stopped_at_{};
  std::vector<TaskReport> cut_short_;
};

}  // namespace framealign::show
