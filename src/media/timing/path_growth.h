#pragma once

#include <algorithm>

#include "media/framing/packet.h"
#include "media/timing/stamp_smoother.h"

namespace framealign::media {

// A declared delay describes the path as it first was. An encoder that calls again with fresh stamps gives no arrivals
// to compare, but its round trips do, and all that they have grown by may be on the way here.
class PathGrowth {
 public:
  void note_connection(const PathFacts& path) {  // again and again
    present_ = path;
    least_ = std::min(least_, path.least_round_trip);
  }

  void widen(Captured& time) const {
    if (!time.doubt.empty()) return;
    if (present_.least_round_trip > least_) time.widen_to(time.error + (present_.least_round_trip - least_), kLonger);
    if (present_.arrival_error > 0ns) time.widen_to(time.error + present_.arrival_error, kQueuesAndLoses);
  }

 private:
  static constexpr std::string_view kLonger =
      "the encoder's round trip is longer than on an earlier connection, so its declared delay may no longer hold; "
      "measure the delay again, and restart this ingest";
  static constexpr std::string_view kQueuesAndLoses =
      "the path has lately queued and lost so much that SRT's times of arrival cannot be checked; give it more room";

  PathFacts present_;
  Duration least_ = Duration::max();
};

}  // namespace framealign::media
