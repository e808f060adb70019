#include "barrier/lanes.h"

namespace framealign {
namespace {

constexpr size_t kCamerasPerLink = 32;
constexpr size_t kMostLanes = 8;

}  // namespace

Lanes::Lanes(const View& view, Lane::Open open) : view_(view), open_(std::move(open)) { lanes_.emplace_back(open_); }

Lanes::Lane& Lanes::with_room() {
  for (Lane& lane : lanes_) {
    if (lane.cameras < kCamerasPerLink * view_.members.size()) return lane;
  }
  if (lanes_.size() == kMostLanes) return *std::ranges::min_element(lanes_, {}, &Lane::cameras);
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
