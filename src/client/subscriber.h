#pragma once

#include <atomic>
#include <memory>

#include "platform/io/real_host.h"
#include "playout/output/output.h"

namespace framealign {

// An output for programs that would rather block than have a loop. It has no thread: it works only inside next(), so
// a live application should come back within a few tens of milliseconds. What it misses by staying away turns into
// gaps.
class Subscriber {
 public:
  static Result<std::unique_ptr<Subscriber>> open(const OutputOptions& options,
                                                  HostOptions host_options = HostOptions::tuned_for(Role::output));
  Subscriber(const Subscriber&) = delete;
  Subscriber& operator=(const Subscriber&) = delete;
  ~Subscriber();  // after a goodbye, it gives the nodes a moment to note that

  // Sleeps until a group is due. Null after `timeout` or interrupt(). Output::next() says how long the group lasts.
  const Group* next(Duration timeout);
  // Output::close(), once the cluster has had a moment to tell the last group's time of day. No group comes after it.
  const Group* last();
  // The program has taken a cursor. The first call gives the nodes a moment to hear that its hold outlasts it.
  void expect_a_successor();
  bool has_ended() const { return ended_; }
  Result<> check_accepted() const { return output_->is_refused() ? failure("{}", output_->problem()) : Result<>(); }
  void interrupt();  // from any thread
  // Logs the output's problem, or else `otherwise`, if that has changed. Call it after every next(), since groups keep
  // coming without a camera that is refused.
  void log_problem(std::string_view otherwise = {});

  Output& output() { return *output_; }  // for the cursor, changes of camera and problem()
  RealHost& host() { return *host_; }    // for timers and signals, which are served inside next()

 private:
  explicit Subscriber(std::unique_ptr<RealHost> host) : host_(std::move(host)) {}
  const Group* wait_for_group(Duration timeout);
  void let_nodes_note_hold();

  std::unique_ptr<RealHost> host_;
  std::unique_ptr<Output> output_;
  bool may_have_group_ = false;
  bool ended_ = false;
  bool expects_a_successor_ = false;
  MachineTime left_at_ = host_->now();  // when next() last returned
  std::atomic<bool> interrupted_ = false;
  std::string logged_problem_;
  MachineTime next_look_for_problems_ = MachineTime::min();
};

}  // namespace framealign
