#include "testbed/check/shortages.h"

#include <algorithm>

namespace framealign::checking {
namespace {

constexpr Duration kTimeToShed = 3s;
constexpr Duration kQueueOfAFullLink = 400ms;

}  // namespace

std::optional<Duration> Shortages::hold_up(Span span, const Demand& demand, const Spans& node_faults) const {
  Duration longest{};
  for (const auto& [during, mbps] : shortages_) {
    if (during.from > span.until || during.until < span.from) continue;
    const Traffic& all = demand.all;
    if (all.mbps == 0 || demand.after_stall) return std::nullopt;
    if (mbps >= kOrdinaryHeadroom * all.mbps) {
      longest = std::max(longest, from_seconds(all.keyframe_megabits / (mbps - all.mbps)));
      continue;
    }
    const Span settled{span.from - kTimeToShed, span.until};
    if (demand.shares_link || demand.ranked_mbps > kUsableShare * mbps || settled.from < during.from ||
        node_faults.overlaps(settled))
      return std::nullopt;
    const double share_sent = std::min(mbps / all.mbps, 1.0);
    longest = std::max(longest, kQueueOfAFullLink + from_seconds(all.keyframe_megabits * share_sent / mbps));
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
