#pragma once

#include <array>
#include <optional>

#include "switcher/lockstep/time.h"

namespace framealign::switcher {

// How long after its hand-over a group is shown, so that it is decoded by then. It covers what keeps happening, such
// as keyframes, and not a single stall. It moves so slowly that sound can follow with no audible change of pitch.
class DecodingAllowance {
 public:
  void note(Duration needed);
  void advance(SwitcherTime now);
  Duration value() const { return value_; }

 private:
  static constexpr Duration kAtFirst = 8ms;

  void aim();

  std::array<Duration, 10> most_needed_{};  // in each of the last seconds, the present one first
  std::optional<SwitcherTime> now_;
  Duration target_ = kAtFirst;
  Duration value_ = kAtFirst;
};

}  // namespace framealign::switcher
