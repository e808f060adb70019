#pragma once

#include <cstdint>
#include <vector>

#include "base/wire/view.h"

namespace framealign {

// The cluster that opens a ring. It refuses one that only other clusters have written.
struct RingOwner {
  uint64_t cluster = 0;
  bool adopts = false;                    // takes it all the same, as after a change of keys
  std::vector<uint64_t> former_clusters;  // whose ring it has adopted before
  std::vector<Member> known_by_seats;     // without keys, `cluster` comes from these, and changes with them
};

}  // namespace framealign
