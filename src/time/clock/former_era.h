#pragma once

#include <memory>
#include <optional>

#include "time/clock/cluster_clock.h"
#include "time/clock/estimator.h"

namespace framealign::timing {

// Far more than lies between a capture and its instant, and far less than an era jumps unless it is a branch.
inline constexpr Duration kNearBranch = 100ms;

ClockReading reading_of(const Estimate& estimate, uint32_t era, Duration allowance);

// A clock as it was just before a handover, as if it had been cut off then. Allowances cover such a clock anyway, so it
// may stand in while the handover's doubt has not been measured away.
struct FormerLine {
  // No allowance covers a branch, so the line then adds all that the new conductor announced.
  struct Branch {
    MachineTime at{};
    Duration jump{};
    double rate_jump = 0;
  };

  Estimator estimator;
  Duration allowance{};
  Duration out_of_touch_allowance{};
  MachineTime in_touch_from{};
  MachineTime in_touch_until{};
  std::optional<Branch> branch;

  // What its own reading and the later line's say together.
  ClockReading sharpen(const ClockReading& later, Duration later_allowance, MachineTime time) const;
};

// The era that the present one took over from. It hears no more answers, and coasts up to the change.
struct FormerEra {
  Estimator estimator;
  Duration allowance{};
  Duration out_of_touch_allowance{};
  EraChange change;
  MachineTime ends{};
  MachineTime out_of_touch_until = MachineTime::max();
  std::shared_ptr<const FormerEra> earlier;  // slow encoders may still hold frames from two eras ago

  ClockReading at(MachineTime time) const;
  MachineTime earlier_ends() const { return earlier ? earlier->ends : MachineTime::min(); }
  FormerEra without_earlier() const {
    return {estimator, allowance, out_of_touch_allowance, change, ends, out_of_touch_until};
  }
  // The later era's reading, with the change noted. Near a branch it is widened to hold in both eras.
  ClockReading amend(ClockReading later, MachineTime time) const;
};

}  // namespace framealign::timing
