#include "cluster/conductor/allowance.h"

#include <algorithm>

namespace framealign::conductor {
namespace {

// With this much, a distant site that is cut off for a minute still fits its frames into windows.
constexpr Duration kLeastOutOfTouch = 500us;
// A node that was cut off may notice only as its lease ends, and its clients as long after that.
constexpr Duration kLongestUnaware = 2 * kOutOfTouchAfter + 2s;
constexpr Duration kLongestOldTime = kLongestUnaware + kLongestCoast;
constexpr size_t kMaxHandovers = 64;

enum class Rate : uint8_t { any, steady };

Duration jumps_since(const View& view, ClusterTime since, Rate rate) {
  const auto& handovers = view.handovers;
  auto first = std::ranges::find_if(handovers, [&](const Handover& handover) { return handover.at > since; });
  if (first == handovers.end()) return 0ns;
  Duration jumps = handovers.back().jumps_after - first->jumps_before;
  for (; rate == Rate::steady && first != handovers.end(); ++first) jumps -= first->unsteady;
  return jumps;
}

}  // namespace

Duration allowance_out_of_touch(Duration least_round_trip) {
  // A seat's doubt is half of the round trip, or more under load.
  return std::clamp(std::min(least_round_trip, kMostOutOfTouch) * 3 / 2, kLeastOutOfTouch, kMostOutOfTouch);
}

// A clock that has yet to notice a handover assumes nothing of the rate. One that coasts assumes that it is steady.
Duration allowance_in_touch(const View& view, ClusterTime now) {
  return std::max({kHandoverAllowance, jumps_since(view, now - kLongestUnaware, Rate::any) - kHandoverAllowance,
                   jumps_since(view, now - kLongestOldTime, Rate::steady) - out_of_touch_allowance_of(view)});
}

Duration note_handover(View& view, const Timebase& estimate) {
  invariant(estimate.steady_bound <= estimate.bound);
  auto& handovers = view.handovers;
  const Duration before = handovers.empty() ? estimate.lineage.jumps : handovers.back().jumps_after;
  const Duration after = std::max(before, estimate.lineage.jumps) + estimate.bound;
  std::erase_if(handovers, [&](const Handover& old) { return old.at <= estimate.cluster - kLongestOldTime; });
  if (handovers.size() >= kMaxHandovers) {
    handovers[1].jumps_before = handovers[0].jumps_before;
    handovers.erase(handovers.begin());
  }
  handovers.push_back({estimate.cluster, before, after, estimate.bound - estimate.steady_bound});
  return after;
}

}  // namespace framealign::conductor
