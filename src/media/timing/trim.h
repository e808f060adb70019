#pragma once

#include <map>

#include "base/core/time.h"

namespace framealign::media {

// How long before its stamp a frame was exposed, which an engineer may change while the camera runs. A step would put
// new frames before those that have left, and so cost a GOP. It glides instead.
class Trim {
 public:
  // A change takes this many times its own length. Frames that are two periods apart must stay well over one and a half
  // apart, or the agent takes them for neighbours and waits for no B-frame between them.
  static constexpr int kGlide = 10;

  explicit Trim(Duration offset = {}) : corners_{{MachineTime{}, offset}} {}

  void glide_to(Duration offset, MachineTime now);  // for frames that are stamped after `now`
  Duration at(MachineTime stamp) const;

 private:
  std::map<MachineTime, Duration> corners_;
};

}  // namespace framealign::media
