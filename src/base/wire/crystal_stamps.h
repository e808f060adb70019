#pragma once

#include "base/wire/codec.h"

namespace framealign {

// Follows a TimeReply, if the probe was long enough. It gives the same two moments by the node's own clock.
struct CrystalStamps {
  uint64_t crystal = 0;  // changes whenever that clock may have stood still or begun again
  MachineTime received{};
  MachineTime sent{};
  double rate = 0;  // cluster time runs at 1 + rate on that clock
  double rate_bound = 0;
  FRAMEALIGN_FIELDS(crystal, received, sent, rate, rate_bound)
};

// Follows those and a BendAnswer, if the probe was longer still and the node has an outside reference. It gives `sent`
// by that.
struct ReferenceStamp {
  WallTime time{};
  Duration error{};
  FRAMEALIGN_FIELDS(time, error)
};

}  // namespace framealign
