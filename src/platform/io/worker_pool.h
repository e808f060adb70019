#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <memory>

namespace framealign::io {

// Threads that take sending and reading off a busy loop.
class WorkerPool {
 public:
  explicit WorkerPool(unsigned threads) : threads_(threads) {}

  unsigned size() const { return threads_; }
  // Calls `job` once for each index below `count`, on this thread and up to `helpers` others.
  void share(size_t count, size_t helpers, const std::function<void(size_t)>& job);
  // Runs `job` on another thread, and does not wait for it.
  void hand_off(std::function<void()> job);
  void finish();

 private:
  asio::thread_pool& pool();

  unsigned threads_;
  std::unique_ptr<asio::thread_pool> pool_;  // started when first needed
};

}  // namespace framealign::io
