#pragma once

#include <optional>
#include <set>

#include "agent/capture/anchor_fit.h"

namespace framealign::media {

// Makes a DTS for each PTS, given in decode order: with a reorder depth of R, the (R+1)th largest PTS so far.
class DecodeClock {
 public:
  DecodeClock(int depth, Duration period) : depth_(depth), period_(period) {}

  // Before the first frame, if another is shown before it. Later calls do nothing.
  void begin_at(TimelineTime earliest) {
    for (; depth_ > 0; --depth_) unused_.insert(earliest - depth_ * period_);
  }

  TimelineTime next(TimelineTime pts) {
    begin_at(pts);
    unused_.insert(pts);
    // A PTS that the DTS has passed shows that the stream reorders more deeply than it said.
    if (last_ && pts < *last_ && unused_.size() < kMaxDepth) return pts;
    last_ = unused_.extract(unused_.begin()).value();
    return *last_;
  }

 private:
  static constexpr size_t kMaxDepth = 16;

  int depth_;
  Duration period_;
  std::multiset<TimelineTime> unused_;
  std::optional<TimelineTime> last_;
};

}  // namespace framealign::media
