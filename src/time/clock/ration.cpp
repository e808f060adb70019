#include "time/clock/ration.h"

#include <algorithm>
#include <cmath>

namespace framealign::timing {
namespace {

// One share, for each node. With 20 agents a node, that is 3,000 probes a second in all.
constexpr Duration kShareInterval = 7ms;
constexpr double kMostShares = 16;
// The load that a client may help to bring about grows with its bound, so the neediest are the last to hold back.
constexpr Duration kEasyBound = 1500us;
constexpr Duration kDireBound = 3ms;
constexpr double kMostLoad = 10'000;  // a cloud node that answered 20,000 could do little else
constexpr Duration kAdjustEvery = 200ms;

}  // namespace

Duration Ration::interval(size_t nodes) const {
  return from_seconds(to_seconds(kShareInterval) * static_cast<double>(nodes) / shares_);
}

void Ration::adjust(MachineTime now, uint64_t load, Duration own_bound) {
  if (now < next_adjustment_) return;
  next_adjustment_ = now + kAdjustEvery;
  const double need = std::clamp(to_seconds(own_bound - kEasyBound) / to_seconds(kDireBound - kEasyBound), 0.0, 1.0);
  const double room = load == 0 ? 0 : kMostLoad * std::sqrt(need) / static_cast<double>(load);
  // Everybody acts on the same figure, which is a little old, so each goes only half of the way.
  shares_ = std::clamp(shares_ * std::clamp(std::sqrt(room), 0.5, 2.0), 1.0, kMostShares);
}

}  // namespace framealign::timing
