#include "media/timing/trim.h"

namespace framealign::media {

void Trim::glide_to(Duration offset, MachineTime now) {
  const Duration reached = at(now);
  corners_.erase(corners_.lower_bound(now), corners_.end());
  corners_[now] = reached;
  corners_[now + std::chrono::abs(offset - reached) * kGlide] = offset;
}

Duration Trim::at(MachineTime stamp) const {
  const auto next = corners_.upper_bound(stamp);
  if (next == corners_.begin()) return next->second;
  const auto& [since, offset] = *std::prev(next);
  if (next == corners_.end() || next->second == offset) return offset;
  return offset + (stamp - since) / (next->second > offset ? kGlide : -kGlide);
}

}  // namespace framealign::media
