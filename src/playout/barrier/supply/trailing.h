#pragma once

#include <algorithm>

#include "base/core/time.h"

namespace framealign {

// How long after another store's notice a link's frames come, for all but about one in 200. Two stores never hear of a
// frame at quite the same moment, so only a longer wait suggests a failure.
class Trailing {
 public:
  static constexpr Duration kLeast = 1ms;
  static constexpr Duration kMost = 8ms;

  // For each frame that came unasked. Zero if it came first.
  void note(Duration behind_notice) {
    constexpr int kStep = 4;  // up by one part in this
    constexpr int kFramesForOneBeyond = 200;
    usual_ += behind_notice > usual_ ? usual_ / kStep : -usual_ / (kStep * kFramesForOneBeyond);
    usual_ = std::clamp(usual_, kLeast, kMost);
  }
  Duration usual() const { return usual_; }

 private:
  Duration usual_ = kMost;
};

}  // namespace framealign
