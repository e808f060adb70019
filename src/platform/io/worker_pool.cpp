#include "platform/io/worker_pool.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <utility>

#include "platform/io/process_tuning.h"

namespace framealign::io {
namespace {

thread_local bool is_a_worker = false;

unsigned usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return std::max(std::thread::hardware_concurrency(), 1U);
  return static_cast<unsigned>(CPU_COUNT(&cores));
}

// A helper that wakes late finds no index left.
class SharedWork {
 public:
  SharedWork(size_t count, WorkerPool::Steps steps) : steps_(std::move(steps)), states_(count) {}

  bool prepare_next() {
    const size_t index = next_++;
    if (index >= states_.size()) return false;
    steps_.prepare(index);
    if (states_[index].exchange(State::ready) == State::left_to_helper) steps_.finish_late(index);
    return true;
  }

  void lead() {
    std::vector<size_t> passed;
    for (size_t index = 0; index < states_.size(); ++index) {
      while (states_[index] != State::ready && prepare_next()) continue;
      states_[index] == State::ready ? steps_.finish(index) : passed.push_back(index);
    }
    for (const size_t index : passed) {
      if (states_[index].exchange(State::left_to_helper) == State::ready) steps_.finish(index);
    }
  }

 private:
  enum class State : uint8_t { unready, ready, left_to_helper };

  WorkerPool::Steps steps_;
  std::vector<std::atomic<State>> states_;
  std::atomic<size_t> next_ = 0;
};

}  // namespace

void WorkerPool::leave_a_core_for_the_caller() {
  if (most_threads_ == 0) return;
  const unsigned size = std::min(most_threads_, usable_cores() - 1);
  const std::scoped_lock lock(mutex_);
  size_ = size;
}

size_t WorkerPool::helpers_for(size_t jobs, size_t weight, bool caller_is_overworked) const {
  return std::min({weight / (caller_is_overworked ? kWorthAThread : kHeavyTurn), size_t{size_}, jobs - 1});
}

void WorkerPool::start_all() {
  const std::scoped_lock lock(mutex_);
  while (threads_.size() < size_) threads_.emplace_back([this] { work(); });
}

void WorkerPool::hand_off(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  wake_one_if(jobs_.size() > awake_, lock);
}

void WorkerPool::hand_off_first(const std::function<void()>& job, size_t copies) {
  std::unique_lock lock(mutex_);
  jobs_.insert(jobs_.begin(), copies, job);
  wake_one_if(jobs_.size() > awake_, lock);
}

// In a virtual machine, waking a thread can cost the waker as much as a job. So each that is awake may have one more
// waiting for it, and threads wake one at a time, each by the last. It gives up the lock.
void WorkerPool::wake_one_if(bool is_needed, std::unique_lock<std::mutex>& lock) {
  const bool wakes = is_needed && wake_ups_ == 0 && awake_ < std::max(size_, 1U);
  if (wakes) {
    ++wake_ups_;
    if (++awake_ > threads_.size()) threads_.emplace_back([this] { work(); });
  }
  lock.unlock();
  if (wakes) has_work_.notify_one();
}

bool WorkerPool::is_behind() {
  const std::scoped_lock lock(mutex_);
  return awake_ >= size_ && jobs_.size() > awake_;
}

void WorkerPool::run_one_here() {
  std::unique_lock lock(mutex_);
  if (jobs_.empty()) return;
  const std::function<void()> job = std::move(jobs_.front());
  jobs_.pop_front();
  lock.unlock();
  job();
}

bool WorkerPool::is_this_thread() { return is_a_worker; }

void WorkerPool::work() {
  is_a_worker = true;
  wait_for_a_turn_on_waking();
  for (std::unique_lock lock(mutex_);; --awake_) {
    has_work_.wait(lock, [this] { return wake_ups_ > 0 || finishing_; });
    if (wake_ups_ == 0) return;
    for (--wake_ups_; !jobs_.empty(); lock.lock()) {
      const std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      wake_one_if(jobs_.size() >= awake_ && !finishing_, lock);
      job();
    }
  }
}

void WorkerPool::finish() {
  {
    const std::scoped_lock lock(mutex_);
    finishing_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void WorkerPool::share(size_t count, size_t helpers, Steps steps) {
  const auto work = std::make_shared<SharedWork>(count, std::move(steps));
  const auto help = [work] {
    while (work->prepare_next()) continue;
  };
  hand_off_first(help, helpers);
  work->lead();
}

}  // namespace framealign::io
