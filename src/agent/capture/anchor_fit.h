#pragma once

#include <cstddef>
#include <deque>
#include <optional>

#include "base/core/time.h"

namespace framealign {

using TimelineTime = TimeOn<struct TimelineTag>;  // an encoder's PTS or DTS, unwrapped, from an arbitrary origin

// A moment on this machine's clock, and the most that it is off.
struct Moment {
  MachineTime time{};
  Duration error{};
};

// Maps an encoder's timeline to the machine's clock: from the nearest anchor, along the slope of the last few seconds.
class AnchorFit {
 public:
  static constexpr double kMaxDrift = 1000e-6;  // of a timeline against the machine's clock
  static constexpr double kMaxWander = 100e-6;  // of that drift against its recent mean

  void add(TimelineTime stamp, Moment moment);
  // From now on, the distance between any two stamps may be off by this much.
  void allow_for_rounding(Duration tick) { rounding_ = tick; }
  std::optional<Moment> at(TimelineTime stamp) const;
  bool empty() const { return points_.empty(); }
  // No later call asks about anything before `stamp`.
  void forget_before(TimelineTime stamp);

 private:
  struct Point {
    TimelineTime stamp{};
    Moment moment;
    double drift = 0;
    double drift_error = kMaxDrift;
    Duration jump{};  // how far it contradicts the anchor before it; either may be the wrong one
    bool confirmed = true;

    Moment project(TimelineTime to) const;
  };

  void fit_drift(Point& point) const;

  std::deque<Point> points_;  // by stamp
  Duration rounding_{};
};

}  // namespace framealign
