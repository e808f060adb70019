#include "apps/status/model/roster.h"

#include <utility>

namespace framealign {

// The round trip and the rate are the latest, and a link that is up again is up.
void LinkMemory::note(const std::vector<LinkReport>& links, MachineTime at) {
  if (at >= span_began_ + kSpan) {
    previous_ = std::exchange(current_, {});
    span_began_ = at;
  }
  for (const LinkReport& link : links) {
    const auto found = std::ranges::find(current_, link.node, &LinkReport::node);
    if (found == current_.end()) {
      current_.push_back(link);
      continue;
    }
    found->take_worst_of(link);
    std::tie(found->round_trip, found->carried, found->down_for) =
        std::tie(link.round_trip, link.carried, link.down_for);
  }
  keep_worst_links(current_);
}

std::vector<LinkReport> LinkMemory::worst() const {
  std::vector<LinkReport> links = current_;
  for (LinkReport earlier : previous_) {
    const auto found = std::ranges::find(links, earlier.node, &LinkReport::node);
    earlier.round_trip = earlier.down_for = 0ns;
    if (found != links.end()) found->take_worst_of(earlier);
  }
  return links;
}

}  // namespace framealign
