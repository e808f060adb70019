#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/core/limits.h"
#include "base/wire/entry.h"
#include "base/wire/view.h"

// How the frames of two eras are kept apart, and in true order.
namespace framealign {

// An era takes over this long after it is announced, so that every clock and view hears of it first.
inline constexpr Duration kEraNotice = 2s;

// Where an era takes over. Instants before `from` are still the former era's.
struct EraChange {
  uint32_t former_era = 0;
  ClusterTime from = ClusterTime::min();
  bool jumps = false;  // the time starts afresh; otherwise the era is a *branch* of the former one's line

  bool leaves_to(uint32_t era, ClusterTime instant) const { return era == former_era && instant < from; }
};

inline constexpr size_t kMaxSkips = 16;
constexpr bool is_usable(const Skip& skip) {
  return skip.measured && plausible_time(skip.to) && skip.length > -skip.to.time_since_epoch() &&
         skip.length <= skip.to.time_since_epoch();
}
constexpr ClusterTime takes_over_at(const Skip& skip) { return skip.to + kEraNotice; }

// Groups go by time and then by era, yet their instants must strictly increase. So an instant's last bits are its era.
inline constexpr Duration kInstantGrain = 4096ns;
constexpr ClusterTime instant_in_era(ClusterTime time, uint32_t era) {
  return time - time.time_since_epoch() % kInstantGrain + Duration(era) % kInstantGrain;
}

// Whether an aligned frame is on its own era's side of each of these jumps. One that is not was timed by
// a machine that knew only one of the two eras, and would leave seconds out of true order.
inline bool keeps_true_order(const EntryHeader& frame, std::span<const Skip> skips) {
  return std::ranges::all_of(skips, [&](const Skip& skip) {
    // The frames of one exposure change era together, by their instant in the later era.
    return frame.era >= skip.era ? frame.instant + kInstantGrain >= takes_over_at(skip)
                                 : frame.capture + skip.length < takes_over_at(skip) + kHalfWindow;
  });
}

}  // namespace framealign
