#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/wire/view.h"

// How the frames of two eras are kept apart, and in true order.
namespace framealign {

// An era takes over this long after it is announced, so that every clock and view hears of it first.
inline constexpr Duration kBranchNotice = 2s;
// Before a jump, a machine that has lost the old time is off air meanwhile.
inline constexpr Duration kJumpNotice = 1s;

// Where an era takes over. Instants before `from` are still the former era's.
struct EraChange {
  uint32_t former_era = 0;
  ClusterTime from = ClusterTime::min();
  bool jumps = false;  // the time starts afresh; otherwise the era is a *branch* of the former one's line

  bool leaves_to(uint32_t era, ClusterTime instant) const { return era == former_era && instant < from; }
};

inline constexpr size_t kMaxSkips = 16;
constexpr ClusterTime takes_over_at(const Skip& skip) { return skip.to + kJumpNotice; }
constexpr Duration most_of(const Skip& skip) {
  return skip.measured && skip.longest == 0ns ? skip.length : skip.longest;
}
// For the jumps into `era` and any before it, if their skips are lost: no frame between two times can be put in order.
Skip stand_in_skip(uint32_t era, ClusterTime from, ClusterTime until);
// Adds what is news to a list that is in order of era, and says whether anything was. The first measurement stands.
bool merge_skips(std::vector<Skip>& skips, std::span<const Skip> news);

// Groups go by time and then by era, yet their instants must strictly increase. So an instant's last bits are its era.
inline constexpr Duration kInstantGrain = 4096ns;
constexpr ClusterTime instant_in_era(ClusterTime time, uint32_t era) {
  return time - time.time_since_epoch() % kInstantGrain + Duration(era) % kInstantGrain;
}

}  // namespace framealign
