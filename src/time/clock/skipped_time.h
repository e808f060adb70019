#pragma once

#include <span>

#include "time/clock/era_change.h"

namespace framealign {

// Cluster time that never passed.
struct SkippedTime {
  Duration least{};
  Duration most{};

  bool is_measured() const { return least == most; }
};

inline SkippedTime skipped_by(std::span<const Skip> skips, const auto& counts) {
  SkippedTime sum;
  for (const Skip& skip : skips) {
    if (!counts(skip)) continue;
    sum.least += skip.measured ? std::max(skip.length, 0ns) : 0ns;
    sum.most += std::max(most_of(skip), 0ns);
  }
  return sum;
}

}  // namespace framealign
