#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace framealign::io {

// Threads that take sending and reading off a busy loop. They start as they are needed.
class WorkerPool {
 public:
  explicit WorkerPool(unsigned most_threads) : most_threads_(most_threads) { leave_a_core_for_the_caller(); }
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { finish(); }

  unsigned size() const { return size_; }  // how many may work at once
  // The cores that a process may use can change while it runs. With more threads than those, the loop would starve.
  void leave_a_core_for_the_caller();

  // Calls `job` once for each index below `count`, on this thread and up to `helpers` others.
  void share(size_t count, size_t helpers, const std::function<void(size_t)>& job);
  // Runs `job` on another thread, and does not wait for it.
  void hand_off(std::function<void()> job);
  void start_all();  // ahead of a burst that could not wait for them
  void finish();

 private:
  void add(std::function<void()> job, bool may_wait);
  void work();

  unsigned most_threads_;
  unsigned size_ = 0;
  std::vector<std::thread> threads_;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::function<void()>> jobs_;
  unsigned awake_ = 0;     // or about to be
  unsigned wake_ups_ = 0;  // that no thread has taken yet
  bool finishing_ = false;
};

}  // namespace framealign::io
