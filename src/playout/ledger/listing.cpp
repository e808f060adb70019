#include "playout/ledger/listing.h"

#include <fnmatch.h>

#include <algorithm>

namespace framealign {

ClusterTime Listing::untraceable_until(const std::string& camera) const {
  const auto allows_it = [&](const std::string& each) {
    return each == camera || ::fnmatch(each.c_str(), camera.c_str(), 0) == 0;
  };
  ClusterTime until{};
  for (const UntraceableRuns& each : unlisted) {
    if (std::ranges::any_of(each.may_begin, allows_it) && std::ranges::any_of(each.key_cameras, allows_it))
      until = std::max(until, each.until);
  }
  return until;
}

}  // namespace framealign
