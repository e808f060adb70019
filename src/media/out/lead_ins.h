#pragma once

#include <map>
#include <vector>

#include "playout/output/group.h"

namespace framealign::media {

// A camera whose last frame is long before a replay's start has stopped, or shows a still. Only its next frame tells
// which, so the frames back to its keyframe wait for that.
class LeadIns {
 public:
  static constexpr Duration kLongestPause = 2s;  // between two frames of a camera that is moving

  explicit LeadIns(ClusterTime start) : start_(start) {}

  std::vector<Frame> pass(std::vector<Frame> frames);  // in decode order

 private:
  ClusterTime start_;
  std::map<const Camera*, std::vector<Frame>> held_;
};

}  // namespace framealign::media
