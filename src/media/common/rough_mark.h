#pragma once

#include <algorithm>
#include <bit>

#include "base/wire/entry.h"
#include "media/common/codec.h"

namespace framealign::media {

// What operators are told of a camera whose frames are rough. A bound at the window's edge fits some frames and not
// others, so the mark lingers, and gives the widest.
class RoughMark {
 public:
  // A picture whose time is only assumed counts once it may be a frame off. Its bound may keep growing, so it is
  // rounded up.
  static uint32_t ms_of(const EntryHeader& frame) {
    const bool may_be_a_frame_off =
        frame.basis == Basis::assumed && !is_sound(frame.format) && frame.bound_us * 1us > frame.rate.period();
    return may_be_a_frame_off && !frame.is_rough ? std::bit_ceil(frame.bound_us / 1000 + 1) : frame.rough_ms();
  }

  void note(const EntryHeader& frame) {
    constexpr Duration kLingers = 5s;
    if (ms_of(frame) > 0) until_ = frame.instant + kLingers;
    ms_ = frame.instant < until_ ? std::max(ms_, ms_of(frame)) : 0;
  }
  uint32_t ms() const { return ms_; }  // 0 if it has none

 private:
  ClusterTime until_{};
  uint32_t ms_ = 0;
};

}  // namespace framealign::media
