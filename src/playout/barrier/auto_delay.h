#pragma once

#include <deque>
#include <optional>

#include "base/wire/entry.h"

namespace framealign {

// How old one camera's frames usually are when they reach the cluster, with stalls left out.
class SteadyAge {
 public:
  void observe(const EntryHeader& header);
  void next_second();
  std::optional<Duration> value() const;

 private:
  std::optional<Duration> this_second_;
  std::deque<Duration> past_seconds_;  // the worst of each
};

// The delay that a camera of this age needs, or none if it does not fit under `limit`.
std::optional<Duration> delay_for(Duration steady_age, Duration limit);
// Moves toward `target`, slowly enough that nobody sees the picture change pace.
Duration slew_delay(Duration delay, Duration target, Duration elapsed);

}  // namespace framealign
