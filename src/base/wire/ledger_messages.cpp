#include "base/wire/ledger_messages.h"

#include <algorithm>

#include "base/core/limits.h"
#include "base/core/name_pattern.h"

namespace framealign {

Result<> ListRuns::check() const {
  if (!plausible_time(from) || !std::ranges::all_of(starts, plausible_time, &CameraStart::from) ||
      (to != ClusterTime::max() && !plausible_time(to)))
    return failure("the query's times are out of range");
  if (std::cmp_greater(std::ranges::count_if(cameras, is_pattern), kMostPatterns))
    return failure("a query has at most {} patterns", kMostPatterns);
  const auto is_too_long = [](const std::string& name) { return name.size() > 2 * kMaxNameBytes; };
  if (std::ranges::any_of(cameras, is_too_long)) return failure("a name or pattern in the query is too long");
  return {};
}

}  // namespace framealign
