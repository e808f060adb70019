#pragma once

#include <deque>
#include <utility>

#include "media/framing/packet.h"

namespace framealign::media {

// Frames that were stamped in a burst get equal PTSs, and ffmpeg then moves those apart in decode order. With B-frames,
// they would take each other's capture times. This puts such stamps in the order in which the pictures are shown.
class BurstSorter {
 public:
  // In decode order.
  Timing sort(const Timing& timing, bool restarts_order, int order_count);

 private:
  using Place = std::pair<int64_t, int>;  // how often the order has restarted, and the count since

  int64_t restarts_ = 0;
  std::deque<std::pair<Place, TimelineTime>> recent_;
};

}  // namespace framealign::media
