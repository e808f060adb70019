#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <memory>

namespace framealign::io {

// Threads that help the loop with one step of a turn while it works on that step too. Since the loop goes on only when
// the step is over, nothing that they touch needs a lock.
class Crew {
 public:
  explicit Crew(unsigned threads) : threads_(threads) {}

  unsigned size() const { return threads_; }
  // Calls `job` once for each index below `count`, on this thread and up to `helpers` others.
  void share(size_t count, size_t helpers, const std::function<void(size_t)>& job);

 private:
  unsigned threads_;
  std::unique_ptr<asio::thread_pool> pool_;  // started when first needed
};

}  // namespace framealign::io
