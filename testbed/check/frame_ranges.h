#pragma once

#include <algorithm>
#include <vector>

#include "testbed/check/ledger.h"

namespace framealign::checking {

// A set of frame names, as sorted ranges that do not overlap. Neighbours with one reason are joined.
class FrameRanges {
 public:
  struct Range {
    FrameName first;
    FrameName last;  // in the same run
    GapReason reason = GapReason::late;
    TrueTime named_at{};  // the latest of its parts
  };

  const Range* first_overlap(FrameName first, FrameName last) const {
    if (ranges_.empty() || ranges_.back().last < first) return nullptr;
    const Range& found = *std::ranges::lower_bound(ranges_, first, {}, &Range::last);
    return found.first <= last ? &found : nullptr;
  }
  const Range* find(FrameName name) const { return first_overlap(name, name); }

  void add(Range range) {
    if (!ranges_.empty() && continues(ranges_.back(), range)) {
      ranges_.back().last = range.last;
      ranges_.back().named_at = range.named_at;
      return;
    }
    const auto first = std::ranges::lower_bound(ranges_, range.first, {}, &Range::last);
    auto last = first;
    for (; last != ranges_.end() && last->first <= range.last; ++last) {
      range = {std::min(range.first, last->first), std::max(range.last, last->last), last->reason, range.named_at};
    }
    ranges_.insert(ranges_.erase(first, last), range);
  }

  // Keeps a few older ranges too, to catch a frame that is given again long afterwards.
  void forget_before(FrameName name) {
    constexpr ptrdiff_t kKept = 64;
    const auto needed = std::ranges::lower_bound(ranges_, name, {}, &Range::last);
    if (needed - ranges_.begin() > 2 * kKept) ranges_.erase(ranges_.begin(), needed - kKept);
  }

 private:
  static bool continues(const Range& before, const Range& after) {
    return before.last.run == after.first.run && after.first.seq > 0 && before.last.seq == after.first.seq - 1 &&
           before.reason == after.reason;
  }

  std::vector<Range> ranges_;
};

}  // namespace framealign::checking
