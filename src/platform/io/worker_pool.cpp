#include "platform/io/worker_pool.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <latch>
#include <memory>
#include <utility>

#include "platform/io/process_tuning.h"

namespace framealign::io {
namespace {

unsigned usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return std::max(std::thread::hardware_concurrency(), 1U);
  return static_cast<unsigned>(CPU_COUNT(&cores));
}

// A helper that wakes late finds no index left, and so never touches `job`.
class Step {
 public:
  Step(size_t count, const std::function<void(size_t)>& job)
      : count_(count), job_(&job), unfinished_(static_cast<ptrdiff_t>(count)) {}

  void work() {
    for (size_t index = next_++; index < count_; index = next_++) {
      (*job_)(index);
      unfinished_.count_down();
    }
  }
  void wait() { unfinished_.wait(); }

 private:
  size_t count_;
  const std::function<void(size_t)>* job_;
  std::atomic<size_t> next_ = 0;
  std::latch unfinished_;
};

}  // namespace

void WorkerPool::leave_a_core_for_the_caller() {
  if (most_threads_ > 0) size_ = std::min(most_threads_, usable_cores() - 1);
}

void WorkerPool::start_all() {
  const std::scoped_lock lock(mutex_);
  while (threads_.size() < size_) threads_.emplace_back([this] { work(); });
}

// Waking a thread costs as much as a small job, so each that is awake may have one more waiting for it.
void WorkerPool::hand_off(std::function<void()> job) { add(std::move(job), true); }

void WorkerPool::add(std::function<void()> job, bool may_wait) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (awake_ >= std::max(size_, 1U) || (may_wait && jobs_.size() <= awake_)) return;
    ++wake_ups_;
    if (++awake_ > threads_.size()) threads_.emplace_back([this] { work(); });
  }
  has_work_.notify_one();
}

void WorkerPool::work() {
  wait_for_a_turn_on_waking();
  for (std::unique_lock lock(mutex_);; --awake_) {
    has_work_.wait(lock, [this] { return wake_ups_ > 0 || finishing_; });
    if (wake_ups_ == 0) return;
    for (--wake_ups_; !jobs_.empty(); lock.lock()) {
      const std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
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

void WorkerPool::share(size_t count, size_t helpers, const std::function<void(size_t)>& job) {
  const auto step = std::make_shared<Step>(count, job);
  for (size_t helper = 0; helper < helpers; ++helper) add([step] { step->work(); }, false);
  step->work();
  step->wait();
}

}  // namespace framealign::io
