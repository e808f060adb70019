#pragma once

#include <optional>

#include "agent/capture/anchor_fit.h"

namespace framealign {

// Stamps that count frames hide one that the source dropped, and every frame after it comes a period later than they
// say. A slow encoder looks the same, until a frame comes quickly again or an anchor tells the two apart.
class DropWatch {
 public:
  DropWatch(Duration period, Duration tick) : period_(period), tick_(tick) {}

  void note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival);  // in decode order
  void note_anchor(TimelineTime stamp);
  void forget_arrivals();  // the stamps no longer mean what they did

  bool may_follow_a_drop(TimelineTime pts, MachineTime arrival) const {
    return late_ && arrival >= late_->since && pts > anchored_through_;
  }
  // How late such frames come. Zero unless several have come at their usual pace, which a hiccup does not explain.
  Duration steady_lateness() const;

 private:
  struct LateFrames {
    TimelineTime first{};
    MachineTime since{};
    MachineTime until{};
    Duration least_lag = Duration::max();
    int64_t count = 0;
  };

  bool counts_frames(TimelineTime dts);
  Duration least_lag() const { return std::min(least_lag_, former_least_lag_); }

  Duration period_;
  Duration tick_;
  TimelineTime anchored_through_ = TimelineTime::min();
  std::optional<TimelineTime> last_dts_;
  Duration reads_a_clock_for_{};
  // Of arrivals behind their stamps, in the present span of time and the one before.
  Duration least_lag_ = Duration::max();
  Duration former_least_lag_ = Duration::max();
  MachineTime span_began_{};
  std::optional<LateFrames> late_;
};

}  // namespace framealign
