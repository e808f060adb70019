#pragma once

#include <atomic>
#include <thread>

#include "testbed/drill/board.h"

namespace framealign::drill {

// A thread that only sleeps. How late it wakes is the machine's part in a picture freeze, apart from the product's.
class BareTimer {
 public:
  BareTimer(const Board& board, TrueTime from, TrueTime until);

  Duration worst_lateness() const { return worst_; }

 private:
  std::atomic<Duration> worst_{};
  std::jthread thread_;
};

}  // namespace framealign::drill
