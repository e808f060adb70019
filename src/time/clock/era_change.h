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

// An elected conductor gives such a number to an era that jumps, and to no other, so a lost skip cannot go unnoticed.
inline constexpr uint32_t kEraStride = 16;
inline constexpr uint32_t kFirstFreshEra = 1000;  // the rings of earlier releases have lower ones, of either kind
constexpr bool is_begun_afresh(uint32_t era) {
  return era >= kFirstFreshEra && (era - kFirstFreshEra) % kEraStride == 0;
}

// And such a number to an era that knows of none before it, so that one which all nodes have forgotten has another.
inline constexpr uint32_t kFirstEraStride = 8;
constexpr bool is_first_era(uint32_t era) { return era > 1 && era < kFirstFreshEra && era % kFirstEraStride == 1; }

inline constexpr size_t kMaxSkips = 16;
constexpr ClusterTime takes_over_at(const Skip& skip) { return skip.to + kJumpNotice; }
constexpr Duration most_of(const Skip& skip) {
  return skip.measured && skip.longest == 0ns ? skip.length : skip.longest;
}
// For the jumps into `era` and any before it, if their skips are lost: no frame between two times can be put in order.
Skip stand_in_skip(uint32_t era, ClusterTime from, ClusterTime until);
constexpr bool is_stand_in(const Skip& skip) { return !skip.measured && skip.length == 0ns; }
// Adds what is news to a list that is in order of era, and says whether anything was. The first measurement stands.
// A list accounts for every jump up to its last, so only another whole list may replace a stand-in.
bool merge_skips(std::vector<Skip>& skips, std::span<const Skip> news);
// A clock that missed an era measures two jumps as one. The first then has no length, and its era no frame in order.
std::vector<Skip> without_overlaps(std::vector<Skip> skips);
// Takes a jump that has since been measured out of the later measurement that counted it too. That still errs long.
void separate(std::span<Skip> skips, const Skip& measured);
// Whether a measurement from `former_era` takes in a listed jump that would still count by itself.
bool counts_a_skip_again(const Skip& measured, uint32_t former_era, std::span<const Skip> listed);

// Groups go by time and then by era, yet their instants must strictly increase. So an instant's last bits are its era.
inline constexpr Duration kInstantGrain = 4096ns;
constexpr ClusterTime instant_in_era(ClusterTime time, uint32_t era) {
  return time - time.time_since_epoch() % kInstantGrain + Duration(era) % kInstantGrain;
}

}  // namespace framealign
