#pragma once

#include <cstddef>
#include <cstdint>

#include "base/core/time.h"

namespace framealign::timing {

// How often one client of a large cluster may ask the conductor. One hop is far tighter than two, but the conductor
// cannot answer everybody. So each client has a small share, and those whose bounds near the limit divide what is left.
class Ration {
 public:
  // `nodes` is how many others share the clients.
  Duration interval(size_t nodes) const;
  // The conductor has said how many probes it gets a second, or 0 if it is of a release that does not say.
  void adjust(MachineTime now, uint64_t load, Duration own_bound);

 private:
  double shares_ = 1;
  MachineTime next_adjustment_ = MachineTime::min();
};

}  // namespace framealign::timing
