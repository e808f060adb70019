#include "platform/io/loop.h"

#include <asio/post.hpp>
#include <ctime>
#include <thread>

namespace framealign {
namespace {

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Duration raw_now() { return read_clock(CLOCK_MONOTONIC_RAW); }

// Being held up between the two readings can only make this too small.
Duration time_suspended() {
  const Duration since_boot = read_clock(CLOCK_BOOTTIME);
  return since_boot - read_clock(CLOCK_MONOTONIC);
}

namespace io {
namespace {

constexpr Duration kRation = 2ms;
constexpr Duration kLargestRation = 8ms;
constexpr size_t kMaxRationed =
    8192;  // more than there can be handshakes, so the oldest are cancelled and cost nothing
constexpr Duration kWaitsRemembered = 10ms;
constexpr Duration kHeldUp = 5ms;
constexpr double kUsualShareOfTime = 0.45;  // leaves a node room for a failed one's work, and for catching up
constexpr Duration kUsualBurst = 8ms;       // beyond that share
// The kernel sleeps by a clock that a time daemon may slew. A long sleep stops short, and the rest is measured afresh.
constexpr Duration kLongSleep = 100ms;
constexpr Duration kLongestSleep = 1h;
constexpr Duration kLongestSleepOnInjectedClock = 250ms;

Duration usual_share_of(Duration time) { return from_seconds(kUsualShareOfTime * to_seconds(time)); }

void log_problems_to_stderr(Severity severity, std::string_view text) {
  if (severity >= Severity::warning) std::fputs(fmt::format("framealign: {}\n", text).c_str(), stderr);
}

}  // namespace

Duration process_cpu_time() { return read_clock(CLOCK_PROCESS_CPUTIME_ID); }
Duration time_of_day() { return read_clock(CLOCK_REALTIME); }

class Loop::LoopTimer final : public Timer {
 public:
  LoopTimer(Loop& loop, Work fire) : loop_(loop), fire_(std::make_shared<Work>(std::move(fire))) {}
  LoopTimer(const LoopTimer&) = delete;
  LoopTimer& operator=(const LoopTimer&) = delete;
  ~LoopTimer() override { cancel(); }

  void set(MachineTime when) override {
    cancel();
    const TimerKey key{when, ++loop_.timers_set_};
    if (spare_) spare_.key() = key;
    entry_ = spare_ ? loop_.timers_.insert(std::move(spare_)).position : loop_.timers_.emplace(key, this).first;
  }

  void cancel() override {
    if (entry_) spare_ = loop_.timers_.extract(*entry_);
    entry_.reset();
  }

  void fire() {
    cancel();
    const auto callback = fire_;  // it may destroy this timer
    (*callback)();
  }

 private:
  Loop& loop_;
  std::shared_ptr<Work> fire_;
  std::optional<Timers::iterator> entry_;
  Timers::node_type spare_;  // its entry while it is not set, which saves an allocation
};

Loop::Loop(const HostOptions& options)
    : clocks_(options.clocks),
      logger_(options.logger ? options.logger : log_problems_to_stderr),
      gathering_(options.coalesce, options.patient_coalesce) {}

WallTime Loop::wall_now() const { return clocks_ ? clocks_->wall_time(raw_now()) : WallTime(time_of_day()); }

std::unique_ptr<Timer> Loop::make_timer(Work fire) { return std::make_unique<LoopTimer>(*this, std::move(fire)); }

void Loop::post(Work work) {
  asio::post(context_, [this, work = std::move(work)]() mutable { defer(std::move(work)); });
}

MachineTime Loop::next_timer() const { return timers_.empty() ? MachineTime::max() : timers_.begin()->first.first; }

void Loop::wait(MachineTime limit) {
  const MachineTime deadline = std::min(limit, next_timer());
  const Duration turn_ended = raw_now();
  const bool may_sleep = deferred_.empty() && rationed_.empty() && deadline > machine_time(turn_ended);
  if (!may_sleep) {
    context_.poll();
  } else if (gathering_.take_pause() && may_gather()) {
    gather(deadline);
  } else {
    sleep_until_event(deadline);
  }
  const Duration last_began = std::exchange(last_poll_, raw_now());
  overwork_ += turn_ended - last_began - usual_share_of(last_poll_ - last_began);
  overwork_ = std::clamp(overwork_, 0ns, 4 * kUsualBurst);
  turn_began_ = machine_time(last_poll_);
  busy_time_ += turn_ended - last_began;
  if (may_sleep) idle_ += last_poll_ - turn_ended;
  if (std::chrono::abs(turn_began_ - waits_since_) >= kWaitsRemembered) {
    waits_ = {0ns, waits_[0]};
    waits_since_ = turn_began_;
  }
  note_wait(turn_ended - last_began);
  // Reads that gave way to a timer get their turn before the next one.
  just_in_time_ = (may_sleep || !just_in_time_) && turn_began_ >= next_timer() && turn_began_ - next_timer() < kHeldUp;
}

void Loop::note_wait(Duration wait) { waits_[0] = std::max(waits_[0], wait); }

bool Loop::overworked() const {
  const Duration this_turn = raw_now() - last_poll_;
  return overwork_ + this_turn - usual_share_of(this_turn) > kUsualBurst;
}

void Loop::gather(MachineTime deadline) {
  const MachineTime last_look = machine_time(last_poll_);
  const Duration period = gathering_.period(last_look);
  std::this_thread::sleep_for(std::min(std::min(deadline, last_look + period) - now(), period));
  if (context_.poll() == 0) sleep_until_event(deadline);
}

void Loop::sleep_until_event(MachineTime deadline) {
  if (deadline <= now()) return;
  if (alarm_set_for_ != deadline) set_alarm(deadline);
  do {
    alarm_was_replaced_ = false;
    context_.run_one();
  } while (alarm_was_replaced_);
  context_.poll();
}

void Loop::set_alarm(MachineTime deadline) {
  const MachineTime start = now();
  Duration sleep = std::min(deadline, start + (clocks_ ? kLongestSleepOnInjectedClock : kLongestSleep)) - start;
  if (sleep > kLongSleep) sleep -= sleep / 16;
  alarm_set_for_ = deadline;
  alarm_.expires_after(sleep);
  alarm_.async_wait([this](asio::error_code replaced) {
    if (replaced) {
      alarm_was_replaced_ = true;
    } else {
      alarm_set_for_.reset();
    }
  });
}

void Loop::run_deferred() {
  running_.swap(deferred_);
  for (const Work& work : running_) work();
  running_.clear();

  if (rationed_.empty()) return;
  // While some is left over it gets a quarter of the time, or a busy loop's long turns would starve it.
  const Duration start = raw_now();
  const Duration end = start + std::clamp((start - left_over_since_.value_or(start)) / 3, kRation, kLargestRation);
  do {
    take_rationed()();
  } while (!rationed_.empty() && raw_now() < end);
  left_over_since_ = rationed_.empty() ? std::nullopt : std::optional(raw_now());
}

// Newest first. In a long queue the oldest peers are about to give up, and serving them first would serve nobody.
Loop::Work Loop::take_rationed() {
  const bool overflowing = rationed_.size() > kMaxRationed;
  Work work = std::move(overflowing ? rationed_.front() : rationed_.back());
  if (overflowing) {
    rationed_.pop_front();
  } else {
    rationed_.pop_back();
  }
  return work;
}

void Loop::drop_deferred() {
  deferred_.clear();
  rationed_.clear();
}

void Loop::fire_timers() {
  due_.clear();
  for (auto entry = timers_.begin(); entry != timers_.end() && entry->first.first <= turn_began_; ++entry) {
    due_.push_back(entry->first);
  }
  for (const TimerKey& key : due_) {
    if (const auto entry = timers_.find(key); entry != timers_.end()) entry->second->fire();
  }
}

void Loop::count(std::string_view event) {
  auto counter = counters_.find(event);
  if (counter == counters_.end()) counter = counters_.emplace(event, 0).first;
  ++counter->second;
}

}  // namespace io
}  // namespace framealign
