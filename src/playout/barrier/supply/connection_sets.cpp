#include "playout/barrier/supply/connection_sets.h"

namespace framealign {
namespace {

// A live output's link must take on a failed store's share in time, on a path that may lose packets. With more lanes
// each takes more, since links cost the stores CPU.
constexpr size_t kCamerasPerLinkAndLane = 8;
constexpr size_t kMostCamerasPerLink = 32;
constexpr size_t kMostLanes = 8;

}  // namespace

ConnectionSets::ConnectionSets(const View& view, ConnectionSet::Open open) : view_(view), open_(std::move(open)) {
  sets_.emplace_back(open_);
}

ConnectionSets::ConnectionSet& ConnectionSets::with_room() {
  ConnectionSet& emptiest = *std::ranges::min_element(sets_, {}, &ConnectionSet::cameras);
  const size_t per_link = std::min(kCamerasPerLinkAndLane * sets_.size(), kMostCamerasPerLink);
  if (emptiest.cameras < per_link * view_.members.size() || sets_.size() == kMostLanes) return emptiest;
  sets_.emplace_back(open_).follow(view_);
  return sets_.back();
}

bool ConnectionSets::follow_view() {
  bool changed = false;
  for (ConnectionSet& lane : sets_) changed |= lane.follow(view_);
  return changed;
}

void ConnectionSets::maintain(MachineTime now) {
  for (ConnectionSet& lane : sets_) lane.maintain(now);
}

}  // namespace framealign
