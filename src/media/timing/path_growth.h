#pragma once

#include <algorithm>

#include "media/timing/stamp_smoother.h"

namespace framealign::media {

// A declared delay describes the path as it first was. An encoder that calls again with fresh stamps gives no arrivals
// to compare, but its round trips do, and all that they have grown by may be on the way here.
class PathGrowth {
 public:
  void note_connection(Duration least_round_trip) {  // again and again
    present_ = least_round_trip;
    least_ = std::min(least_, present_);
  }

  void widen(Captured& time) const {
    if (present_ > least_ && time.doubt.empty()) time.widen_to(time.error + (present_ - least_), kLonger);
  }

 private:
  static constexpr std::string_view kLonger =
      "the encoder's round trip is longer than on an earlier connection, so its declared delay may no longer hold; "
      "measure the delay again, and restart this ingest";

  Duration present_{};
  Duration least_ = Duration::max();
};

}  // namespace framealign::media
