#pragma once

#include <algorithm>

#include "base/wire/entry.h"

namespace framealign::media {

// What operators are told of a camera whose frames are rough. A bound at the window's edge fits some frames and not
// others, so the mark lingers, and gives the widest.
class RoughMark {
 public:
  void note(const EntryHeader& frame) {
    constexpr Duration kLingers = 5s;
    if (frame.is_rough) until_ = frame.instant + kLingers;
    ms_ = frame.instant < until_ ? std::max(ms_, frame.rough_ms()) : 0;
  }
  uint32_t ms() const { return ms_; }  // 0 if it has none

 private:
  ClusterTime until_{};
  uint32_t ms_ = 0;
};

}  // namespace framealign::media
