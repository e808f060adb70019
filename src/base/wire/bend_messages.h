#pragma once

#include "base/wire/codec.h"

// A machine that was cut off through handovers asks the nodes how far those have really bent the time.
namespace framealign {

// Follows a TimeProbe, whose padding asks nothing.
struct BendQuestion {
  ClusterTime since{};
  FRAMEALIGN_FIELDS(since)
};

// Follows the CrystalStamps of the reply, if the node has known the time from then until now.
struct BendAnswer {
  Duration bend{};  // over the node's own clock, the time has kept to a straight band of this width
  FRAMEALIGN_FIELDS(bend)
};

}  // namespace framealign
