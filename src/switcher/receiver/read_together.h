#pragma once

#include <utility>

#include "base/core/time.h"

namespace framealign::switcher {

// Two clocks at one moment. It reads them again if the thread was put aside in between.
auto read_together(const auto& first_clock, const auto& second_clock) {
  constexpr Duration kAtOnce = 50us;
  constexpr int kMostTries = 4;
  for (int tries = 1;; ++tries) {
    const auto first = first_clock();
    const auto second = second_clock();
    if (first_clock() - first < kAtOnce || tries == kMostTries) return std::pair(first, second);
  }
}

}  // namespace framealign::switcher
