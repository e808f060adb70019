#include "media/out/ts/lead_ins.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace framealign::media {

std::vector<Frame> LeadIns::pass(std::vector<Frame> frames) {
  std::vector<Frame> passed;
  for (Frame& frame : frames) {
    std::vector<Frame>& held = held_[frame.camera];
    const bool continues = frame.header.index == 0 && (!frame.header.key || carry_on_.contains(frame.header.run));
    if (!held.empty() && held.back().header.run != frame.header.run && !continues) held.clear();
    const bool is_moving = frame.header.instant > start_ - kLongestPause;
    held.push_back(std::move(frame));
    if (!is_moving) continue;
    std::ranges::move(held, std::back_inserter(passed));
    held.clear();
  }
  return passed;
}

}  // namespace framealign::media
