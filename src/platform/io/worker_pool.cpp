#include "platform/io/worker_pool.h"

#include <asio/post.hpp>
#include <atomic>
#include <latch>

namespace framealign::io {
namespace {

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

asio::thread_pool& WorkerPool::pool() {
  if (!pool_) pool_ = std::make_unique<asio::thread_pool>(threads_);
  return *pool_;
}

void WorkerPool::hand_off(std::function<void()> job) { asio::post(pool(), std::move(job)); }

void WorkerPool::finish() {
  if (pool_) pool_->join();
}

void WorkerPool::share(size_t count, size_t helpers, const std::function<void(size_t)>& job) {
  const auto step = std::make_shared<Step>(count, job);
  for (size_t helper = 0; helper < helpers; ++helper) asio::post(pool(), [step] { step->work(); });
  step->work();
  step->wait();
}

}  // namespace framealign::io
