#include "io/crew.h"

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

void Crew::share(size_t count, size_t helpers, const std::function<void(size_t)>& job) {
  if (!pool_) pool_ = std::make_unique<asio::thread_pool>(threads_);
  const auto step = std::make_shared<Step>(count, job);
  for (size_t helper = 0; helper < helpers; ++helper) asio::post(*pool_, [step] { step->work(); });
  step->work();
  step->wait();
}

}  // namespace framealign::io
