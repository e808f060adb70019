#pragma once

#include <algorithm>
#include <vector>

#include "playout/output/cursor.h"

namespace framealign {

// Tells a run that turns up late from one that an output has finished and forgotten. Each machine lists its own runs in
// order, but one that was cut off may bring runs from before another's.
class ForgottenRuns {
 public:
  ForgottenRuns() = default;
  explicit ForgottenRuns(const CameraPlaces& places) : floors_(places.floors) {
    if (floors_.empty() && places.forgotten_before != ClusterTime{}) add(MachineFloor::kAny, places.forgotten_before);
  }

  void add(uint64_t machine, ClusterTime ended) {
    if (floors_.size() >= MachineFloor::kMostMachines) machine = MachineFloor::kAny;
    auto floor = std::ranges::find(floors_, machine, &MachineFloor::machine);
    if (floor == floors_.end()) floor = floors_.insert(floor, {machine});
    floor->before = std::max(floor->before, ended);
  }

  bool may_include(uint64_t machine, ClusterTime began) const { return may_be_forgotten(floors_, machine, began); }

  const std::vector<MachineFloor>& floors() const { return floors_; }

 private:
  std::vector<MachineFloor> floors_;
};

}  // namespace framealign
