#pragma once

#include <deque>
#include <optional>

#include "base/wire/entry.h"

namespace framealign {

// How old one camera's frames usually are when they reach the cluster, with stalls left out.
class SteadyAge {
 public:
  void observe(const EntryHeader& header);
  // A camera that is no longer `on_air` is forgotten, a second at a time.
  void next_second(bool on_air);
  std::optional<Duration> value() const;

 private:
  std::optional<Duration> this_second_;
  std::deque<Duration> past_seconds_;  // the worst of each
  std::deque<Duration> keyframes_;     // they can be rarer than stalls, but no picture begins without one
};

// The delay that a camera of this age needs, or none if it does not fit under `limit`.
std::optional<Duration> delay_for(Duration steady_age, Duration limit);
// Moves toward `target`, slowly enough that nobody sees the picture change pace.
Duration slew_delay(Duration delay, Duration target, Duration elapsed);

}  // namespace framealign
