#pragma once

#include <vector>

#include "base/core/time.h"

namespace framealign {

// How one computer's clocks differ from true time. The default is a perfect clock.
struct ClockPlan {
  Duration offset{};  // the machine time at the model's origin
  double drift_ppm = 0;
  double wander_ppm = 0;
  Duration wander_period = 10min;
  double wander_phase = 0;  // in periods
  Duration wall_offset{};   // the time of day at the model's origin
};

// One computer's clocks as functions of true time. Two copies that are told the same changes agree to the nanosecond,
// so an agent and its generator can each have their own. Announce a change no later than it starts.
class ClockModel {
 public:
  ClockModel(const ClockPlan& plan, TrueTime origin) : plan_(plan), origin_(origin) {}

  MachineTime machine_time(TrueTime time) const;  // never decreases
  TrueTime true_time(MachineTime time) const;     // the first moment at which the machine's clock has reached `time`
  WallTime wall_time(TrueTime time) const;

  void change_drift(TrueTime from, Duration over, double ppm);
  void step_wall(TrueTime at, Duration by);

 private:
  struct DriftChange {
    TrueTime from;
    Duration over;
    double ppm;
  };
  struct WallStep {
    TrueTime at;
    Duration by;
  };

  ClockPlan plan_;
  TrueTime origin_;
  std::vector<DriftChange> changes_;
  std::vector<WallStep> steps_;
};

}  // namespace framealign
