#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "playout/output/group.h"

namespace framealign::media {

// A camera whose last frame is long before a replay's start has stopped, or shows a still. Only its next frame tells
// which, so the frames back to its keyframe wait for that.
class LeadIns {
 public:
  static constexpr Duration kLongestPause = 2s;  // between two frames of a camera that is moving

  explicit LeadIns(ClusterTime start, std::set<RunId> carry_on = {}) : start_(start), carry_on_(std::move(carry_on)) {}

  std::vector<Frame> pass(std::vector<Frame> frames);  // in decode order

 private:
  ClusterTime start_;
  std::set<RunId> carry_on_;  // runs that are known to go on from the last, even with a keyframe
  std::map<const Camera*, std::vector<Frame>> held_;
};

}  // namespace framealign::media
