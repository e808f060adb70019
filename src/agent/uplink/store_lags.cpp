#include "agent/uplink/store_lags.h"

#include <algorithm>

#include "agent/uplink/timing.h"
#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr Duration kNoLag = 1h;
constexpr Duration kLongestOwnQueue = 500ms;
constexpr int kOwnQueueFading = 8;  // times its length

}  // namespace

bool StoreLags::assess(MachineTime now, bool one_copy) {
  Duration quickest = kNoLag;
  Duration least_silence = kNoLag;
  bool changed = false;
  // An idle link is quick even while our own uplink is full, so it is no measure for the others.
  const auto is_busy = [&](const StoreLink& store) { return store.up() && store.carries_frames(now); };
  const bool busy = stores_.one_to_each_node(is_busy).size() > 1;
  for (const auto& [name, store] : stores_) {
    if (store->up() && (store->carries_frames(now) || !busy)) quickest = std::min(quickest, store->lag(now));
    store->measure();
    if (store->up()) least_silence = std::min(least_silence, store->silence());
    // One that never came up makes room for the next in the ranking.
    changed |= store->connection() == 0 && now - store->changed_at() < 1s + 2 * uplink::kTick;
  }
  // After a burst, the store with the fewest of our cameras catches up first. The others are no slower for that.
  own_queue_ = std::max(own_queue_ - (now - std::exchange(assessed_at_, now)) / kOwnQueueFading,
                        quickest == kNoLag ? 0ns : std::min(quickest, kLongestOwnQueue));
  // A store that the others cannot hear would have a frame's only copy, and outputs may not hear it either.
  const bool must_relay = one_copy && stores_.one_to_each_node(std::mem_fn(&StoreLink::can_relay)).size() >= kCopies;
  for (const auto& [name, store] : stores_)
    changed |= store->assess(now, std::max(quickest, own_queue_), least_silence, must_relay);
  return changed;
}

Duration StoreLags::lag_of_best_stores(MachineTime now) const {
  Duration worst{};
  for (const auto& [name, store] : stores_) {
    if (store->health() == StoreHealth::good) worst = std::max(worst, store->lag(now));
  }
  return worst;
}

// The probes' round trip, and another to repeat a lost packet. That much of the lag is no queue at a node, and must not
// slow the backlog of a distant or congested site.
Duration StoreLags::distance(MachineTime now) {
  if (now >= next_distance_check_) {
    next_distance_check_ = now + 1s;
    const Duration round_trip = clock_.report().round_trip;
    if (round_trip > 0ns) distance_ = 2 * round_trip;
  }
  return distance_;
}

}  // namespace framealign
