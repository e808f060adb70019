#pragma once

#include <cstdint>

namespace framealign {

// The cluster that opens a ring. It refuses one that only other clusters have written.
struct RingOwner {
  uint64_t cluster = 0;
  bool adopts = false;  // takes it all the same, as after a change of keys
};

}  // namespace framealign
