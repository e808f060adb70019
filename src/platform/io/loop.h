#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/core/lifetime.h"
#include "platform/io/gathering.h"
#include "platform/io/real_host.h"

namespace framealign::io {

// Time, timers and waiting. Asio's handlers only queue work here, and each turn does what was queued before it began,
// so no source of events can keep the loop to itself.
class Loop {
 public:
  using Work = std::function<void()>;

  explicit Loop(const HostOptions& options);

  asio::io_context& context() { return context_; }
  MachineTime machine_time(Duration raw) const { return clocks_ ? clocks_->machine_time(raw) : MachineTime(raw); }
  MachineTime now() const { return machine_time(raw_now()); }
  WallTime wall_now() const;
  std::unique_ptr<Timer> make_timer(Work fire);

  void defer(Work work) { deferred_.push_back(std::move(work)); }
  // For work that strangers can cause. Each turn gives it a short slice of time.
  void defer_rationed(Work work) { rationed_.push_back(std::move(work)); }
  void post(Work work);  // from any thread

  // Queues `work` once `socket` can be read, unless `owner` is gone by then.
  template <class Socket>
  void when_readable(Socket& socket, const Lifetime& owner, Work work) {
    socket.async_wait(Socket::wait_read, [this, work = owner.guard(std::move(work))](asio::error_code error) {
      if (!error) defer(work);
    });
  }

  // The steps of a turn.
  // Sleeps until there is work, a timer is due, or `limit`.
  void wait(MachineTime limit);
  std::shared_ptr<const void> mark_dialing() const { return dialers_; }  // until the mark is destroyed
  bool is_dialing() const { return dialers_.use_count() > 1; }
  bool just_in_time() const { return just_in_time_; }  // the turn began as a timer fell due
  bool timer_fell_due() const { return next_timer() > turn_began_ && next_timer() <= now(); }  // during this turn
  MachineTime turn_began() const { return turn_began_; }
  bool overworked() const;        // it has lately been busy for more than its share of the time
  void note_wait(Duration wait);  // of some work that was ready, for a core
  Duration backlog() const { return std::max(waits_[0], waits_[1]); }
  Duration idle_time() const { return idle_; }
  Duration busy_time() const { return busy_time_; }
  void run_deferred();
  void drop_deferred();
  void fire_timers();  // those that were due when the turn began

  // More traffic is likely soon, so the next wait begins with a pause that lets it gather.
  void note_traffic() { gathering_.note_traffic(); }
  void note_deadline(MachineTime due) { gathering_.note_deadline(due, turn_began_); }  // of what this turn sends
  std::shared_ptr<const void> forbid_gathering() const { return prompt_readers_; }     // for as long as it is held
  bool may_gather() const { return prompt_readers_.use_count() == 1; }

  void log(Severity severity, std::string_view text) const { logger_(severity, text); }
  void count(std::string_view event);
  const RealHost::Counters& counters() const { return counters_; }

 private:
  class LoopTimer;
  using TimerKey = std::pair<MachineTime, uint64_t>;  // the count keeps equal times in the order they were set
  using Timers = std::map<TimerKey, LoopTimer*>;

  MachineTime next_timer() const;
  void gather(MachineTime deadline);
  void sleep_until_event(MachineTime deadline);
  Work take_rationed();
  void set_alarm(MachineTime deadline);

  asio::io_context context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running_{context_.get_executor()};
  std::shared_ptr<const Clocks> clocks_;
  Logger logger_;
  RealHost::Counters counters_;

  Gathering gathering_;
  bool just_in_time_ = false;
  std::shared_ptr<const void> prompt_readers_ = std::make_shared<char>();
  std::shared_ptr<const void> dialers_ = std::make_shared<char>();
  Duration last_poll_ = raw_now();  // on the raw clock
  Duration overwork_{};
  Duration busy_time_{};
  Duration idle_{};
  std::array<Duration, 2> waits_{};  // the longest since `waits_since_`, and in the stretch before
  MachineTime waits_since_;
  MachineTime turn_began_;
  asio::steady_timer alarm_{context_};
  std::optional<MachineTime> alarm_set_for_;
  bool alarm_was_replaced_ = false;

  Timers timers_;
  uint64_t timers_set_ = 0;
  std::vector<TimerKey> due_;
  std::vector<Work> deferred_;
  std::vector<Work> running_;
  std::deque<Work> rationed_;
  std::optional<Duration> left_over_since_;
};

Duration process_cpu_time();
Duration time_of_day();  // the real one, whatever clocks the host was given

}  // namespace framealign::io
