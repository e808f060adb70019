#include "testbed/director/clock_truth.h"

#include <algorithm>

namespace framealign {

void ClockTruth::score(const std::optional<ClockReading>& reading, uint32_t era, ClusterTime truth) {
  if (!reading || !reading->certified || reading->era != era) return add({.certified = {0, 1}});
  const Duration error = std::chrono::abs(reading->estimate - truth);
  add({{1, 1}, error, reading->bound, error > reading->bound ? 1U : 0U});
}

void ClockTruth::add(const ClockTruth& other) {
  certified.part += other.certified.part;
  certified.whole += other.certified.whole;
  worst_error = std::max(worst_error, other.worst_error);
  worst_bound = std::max(worst_bound, other.worst_bound);
  outside_bound += other.outside_bound;
}

std::string ClockTruth::text() const {
  return fmt::format(
      "agents' clocks: certified {:.2f}% of the time; worst error {:.3f} ms, worst bound {:.3f} ms; "
      "{} readings outside their bound",
      100 * certified.fraction(), to_ms(worst_error), to_ms(worst_bound), outside_bound);
}

}  // namespace framealign
