#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace framealign::io {

// Weights are in plain bytes, and a megabyte takes about half a millisecond. Waking a thread for little costs more than
// it saves.
inline constexpr size_t kWeightOfACall = size_t{24} << 10;  // with the packet that it sends, and waking the peer
inline constexpr size_t kWorthAThread = size_t{768} << 10;  // of one link or several
inline constexpr size_t kHeavyTurn = size_t{4} << 20;       // which holds up even a loop that has time to spare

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

  size_t helpers_for(size_t jobs, size_t weight, bool caller_is_overworked) const;

  // Each is given an index. Only `prepare` and `finish_late` run on other threads.
  struct Steps {
    std::function<void(size_t)> prepare;
    std::function<void(size_t)> finish;
    std::function<void(size_t)> finish_late;
  };
  // Prepares each index below `count`, here and on up to `helpers` other threads, and meanwhile finishes those that are
  // ready. It never waits: one that a helper still has at the end is finished late, by that helper.
  void share(size_t count, size_t helpers, Steps steps);
  // Runs `job` on another thread, and does not wait for it.
  void hand_off(std::function<void()> job);
  void hand_off_first(const std::function<void()>& job, size_t copies = 1);  // before any that wait
  bool is_behind();              // jobs wait, though every thread is at work
  void run_one_here();           // if any waits
  static bool is_this_thread();  // one of any pool's
  void start_all();              // ahead of a burst that could not wait for them
  void finish();

 private:
  void wake_one_if(bool is_needed, std::unique_lock<std::mutex>& lock);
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
