#pragma once

#include <algorithm>
#include <vector>

#include "playout/ledger/listing.h"
#include "playout/output/cursor.h"

namespace framealign {

// Tells a run that turns up late from one that an output has finished and forgotten. The runs of one spool are listed
// in order, but one that was cut off may bring runs from before another's.
class ForgottenRuns {
 public:
  ForgottenRuns() = default;
  explicit ForgottenRuns(const CameraPlaces& places) : floors_(places.floors) {
    if (floors_.empty() && places.forgotten_before != ClusterTime{}) add({}, places.forgotten_before);
    if (!floors_.empty()) highest_ = places.highest_forgotten != 0 ? places.highest_forgotten : UINT64_MAX;
  }

  void add(RunOrigin origin, ClusterTime ended);
  bool may_include(RunOrigin origin, ClusterTime began) const {
    return may_be_forgotten(floors_, origin.machine, origin.spool, began);
  }

  // An encoder that has stalled can fill a new run with frames from before those floors.
  void note_id(RunId run) { highest_ = std::max(highest_, run); }
  bool may_include(RunId run, RunOrigin origin, ClusterTime began) const {
    return run <= highest_ && may_include(origin, began);
  }

  RunId highest() const { return highest_; }
  const std::vector<MachineFloor>& floors() const { return floors_; }

 private:
  void raise(const MachineFloor& floor);
  void merge_an_old_floor();

  std::vector<MachineFloor> floors_;
  RunId highest_ = 0;
};

}  // namespace framealign
