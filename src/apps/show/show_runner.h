#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "apps/show/show_share.h"

namespace framealign::show {

// Gives a ShowShare the show file, and reads that again at SIGHUP. It has a thread of its own, so that starting
// processes never holds up a frame.
class ShowRunner {
 public:
  using Options = ShowShare::Options;

  static Result<std::unique_ptr<ShowRunner>> start(Options options);
  ShowRunner(Options options, std::unique_ptr<RealHost> host);
  ShowRunner(const ShowRunner&) = delete;
  ShowRunner& operator=(const ShowRunner&) = delete;
  ~ShowRunner();  // kills what is left

  // This machine's part, if it has read the file since the last call.
  std::optional<Plan> take_new_share();

  // Asks every task to stop, and runs the caller's loop until they have, or `hurry` says so.
  void finish(RealHost& callers_host, const std::function<bool()>& hurry);
  KeptShow keep();  // in place of that, before an exec

 private:
  enum class Phase : uint8_t { running, finishing, keeping, abandoned };

  void run();
  void load();
  Result<Plan> ask_for_plan();
  void tend();

  Options options_;
  std::unique_ptr<RealHost> host_;
  std::unique_ptr<WatchHandle> hangups_;
  RealShell shell_{*host_};
  std::optional<ShowShare> share_;
  bool must_load_ = true;
  std::mutex share_mutex_;
  std::optional<Plan> new_share_;
  std::atomic<Phase> phase_ = Phase::running;
  std::atomic<bool> finished_ = false;
  std::thread thread_;
};

}  // namespace framealign::show
