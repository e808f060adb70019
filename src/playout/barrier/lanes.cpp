#include "playout/barrier/lanes.h"

namespace framealign {
namespace {

// A live output's link must take on a failed store's share in time, on a path that may lose packets. With more lanes
// each takes more, since links cost the stores CPU.
constexpr size_t kCamerasPerLinkAndLane = 8;
constexpr size_t kMostCamerasPerLink = 32;
constexpr size_t kMostLanes = 8;

}  // namespace

Lanes::Lanes(const View& view, bool live, Lane::Open open) : view_(view), live_(live), open_(std::move(open)) {
  lanes_.emplace_back(open_);
}

Lanes::Lane& Lanes::with_room() {
  Lane& emptiest = *std::ranges::min_element(lanes_, {}, &Lane::cameras);
  const size_t per_link =
      live_ ? std::min(kCamerasPerLinkAndLane * lanes_.size(), kMostCamerasPerLink) : kMostCamerasPerLink;
  if (emptiest.cameras < per_link * view_.members.size() || lanes_.size() == kMostLanes) return emptiest;
  lanes_.emplace_back(open_).follow(view_);
  return lanes_.back();
}

bool Lanes::follow_view() {
  bool changed = false;
  for (Lane& lane : lanes_) changed |= lane.follow(view_);
  return changed;
}

void Lanes::maintain(MachineTime now) {
  for (Lane& lane : lanes_) lane.maintain(now);
}

}  // namespace framealign
