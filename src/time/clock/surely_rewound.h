#pragma once

#include <ranges>

#include "time/clock/era_change.h"
#include "time/clock/time_of_day.h"

namespace framealign {

// At least `span` has passed since then, even if a jump of the time was never measured, or has been forgotten.
inline ClusterTime surely_rewound(const View& view, ClusterTime now, Duration span) {
  const ClusterTime likely = std::max(rewound(view, now, span), ClusterTime{});
  ClusterTime start = likely;
  for (const Skip& skip : view.skips | std::views::reverse) {
    // The former era goes on stamping frames for a moment after the new one has begun.
    if (skip.to <= likely && start < takes_over_at(skip))
      start -= std::clamp(skip.length, 0ns, start.time_since_epoch());
    if (!skip.measured && start < takes_over_at(skip))
      start -= std::clamp(skip.longest - skip.length, 0ns, start.time_since_epoch());
  }
  return start;
}

}  // namespace framealign
