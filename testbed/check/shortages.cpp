#include "testbed/check/shortages.h"

#include <algorithm>

namespace framealign::checking {

std::optional<Duration> Shortages::hold_up(Span span, const Demand& demand) const {
  Duration longest{};
  for (const auto& [during, mbps] : shortages_) {
    if (during.from > span.until || during.until < span.from) continue;
    const Traffic& all = demand.all;
    if (all.mbps == 0) return std::nullopt;
    if (mbps >= kOrdinaryHeadroom * all.mbps) {
      const double megabits_ahead = all.keyframe_megabits + (all.mbps * to_seconds(demand.burst));
      longest = std::max(longest, from_seconds(megabits_ahead / (mbps - all.mbps)));
      continue;
    }
    // Links share a stall's burst unevenly, so some frames miss that could have fitted.
    if (demand.burst > 0ns || demand.share_unknown || demand.ranked_mbps > kUsableShare * mbps ||
        span.from < during.from + kTimeToShed)
      return std::nullopt;
    const double share_sent = std::min(mbps / all.mbps, 1.0);
    longest = std::max(longest, from_seconds(all.keyframe_megabits * share_sent / mbps));
  }
  return longest;
}

bool Shortages::too_small(Span span, double mbps) const {
  return std::ranges::any_of(shortages_, [&](const Shortage& each) {
    return each.span.from <= span.until && each.span.until >= span.from &&
           (mbps == 0 || each.mbps < kOrdinaryHeadroom * mbps);
  });
}

}  // namespace framealign::checking
