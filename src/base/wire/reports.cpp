#include "base/wire/reports.h"

#include <algorithm>
#include <array>

namespace framealign {

std::string_view name_of(GapReason reason) {
  static constexpr std::array<std::string_view, kGapReasons> kNames{
      "late",        "awaiting_keyframe", "unsynced", "slow_output", "agent_overflow",
      "expired",     "source_ended",      "lost",     "shed",        "closed",
      "unavailable", "superseded",        "missed"};
  const auto index = static_cast<size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

void LinkReport::take_worst_of(const LinkReport& other) {
  round_trip = std::max(round_trip, other.round_trip);
  queue = std::max(queue, other.queue);
  spare = std::min(spare, other.spare);
  loss_ppm = std::max(loss_ppm, other.loss_ppm);
  yielded = yielded || other.yielded;
  down_for = std::max(down_for, other.down_for);
  udp_is_blocked = udp_is_blocked || other.udp_is_blocked;
}

void keep_worst_links(std::vector<LinkReport>& links) {
  constexpr Duration kCostOfOnePpm = 10us;  // so 1% of loss ranks with 100 ms of queue
  if (links.size() > kMostLinksReported) {
    std::ranges::sort(links, std::greater(), [&](const LinkReport& link) {
      return std::tuple(link.down_for > 0ns, link.udp_is_blocked, link.yielded,
                        link.queue + link.round_trip + link.loss_ppm * kCostOfOnePpm);
    });
    links.resize(kMostLinksReported);
  }
  std::ranges::sort(links, {}, &LinkReport::node);
}

}  // namespace framealign
