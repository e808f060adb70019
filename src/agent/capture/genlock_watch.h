#pragma once

#include "base/wire/entry.h"
#include "base/wire/view.h"

namespace framealign {

// Holds one camera's stamps against what was declared of it. The agent does this, since the conductor sees only a
// nameless sample of the cameras.
class GenlockWatch {
 public:
  GenlockFinding look(const View& view, const CameraPhase& phase, MachineTime now);
  void note_stamped(const EntryHeader& frame, MachineTime now);

 private:
  GenlockFinding finding_ = GenlockFinding::none;
  GenlockFinding seen_ = GenlockFinding::none;
  MachineTime seen_since_{};
  MachineTime misses_tick_until_ = MachineTime::min();
};

}  // namespace framealign
