#pragma once

#include "base/core/bytes.h"
#include "base/core/time.h"

namespace framealign::sim {

inline constexpr Duration kLongestDetour = 10ms;  // of a packet that is reordered

// Time is cut into slots of one burst's length, and `share` of them lose every packet. This keeps no state, so all who
// use a cable agree, in the simulator and across a drill's processes.
inline bool in_loss_burst(uint64_t seed, Duration now, Duration burst, double share) {
  if (share <= 0 || burst <= 0ns) return false;
  const int64_t slot = now / burst;
  return static_cast<double>(hash_of(std::as_bytes(std::span(&slot, 1)), seed) >> 11) * 0x1p-53 < share;
}

}  // namespace framealign::sim
