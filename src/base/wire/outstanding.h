#pragma once

#include <algorithm>
#include <vector>

#include "base/wire/range_set.h"

namespace framealign {

// An agent's word on one camera's log. Of all that lies before `before`, in any run, it has yet to save only `ranges`.
// The rest is on two disks, or will never be sent. That stays true, so an old word is only less useful.
struct Outstanding {
  static constexpr size_t kMostRanges = 16;
  Position before;
  std::vector<Range> ranges;
  FRAMEALIGN_FIELDS(before, ranges)
  bool operator==(const Outstanding&) const = default;

  // These two are about the entries from `first` up to `end`.
  bool lists_any(Position first, Position end) const {
    return std::ranges::any_of(ranges,
                               [&](const Range& range) { return range.start() < end && first < range.limit(); });
  }
  bool rules_out(Position first, Position end) const { return end <= before && !lists_any(first, end); }
};

}  // namespace framealign
