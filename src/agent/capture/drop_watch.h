#pragma once

#include <optional>

#include "agent/capture/anchor_fit.h"

namespace framealign {

// Stamps that count frames hide one that the source dropped, and every frame after it comes a period later than they
// say. A slow encoder looks the same, until a frame comes quickly again or an anchor tells the two apart. Where
// frames usually vary by most of a period, lateness shows nothing.
class DropWatch {
 public:
  DropWatch(Duration period, Duration tick) : period_(period), tick_(tick) {}

  void note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival);  // in decode order
  void note_anchor(TimelineTime stamp, bool shows_a_jump);
  void forget_arrivals();  // the stamps no longer mean what they did

  bool may_follow_a_drop(TimelineTime pts, MachineTime arrival) const {
    return late_ && late_->is_suspect && arrival >= late_->since && pts > anchored_through_;
  }
  // How late such frames come. Zero unless several have come at their usual pace, which a hiccup does not explain.
  Duration steady_lateness() const;

 private:
  struct LateFrames {
    TimelineTime first{};
    MachineTime since{};
    bool is_suspect = false;
    MachineTime until{};
    Duration least_lag = Duration::max();
    int64_t count = 0;
  };

  bool counts_frames(TimelineTime dts);
  void count_lateness(bool is_late, MachineTime arrival);
  bool is_usually_steady(MachineTime now) const;
  void clear_late_frames();
  Duration least_lag() const { return std::min(least_lag_, former_least_lag_); }

  Duration period_;
  Duration tick_;
  TimelineTime anchored_through_ = TimelineTime::min();
  std::optional<TimelineTime> last_dts_;
  Duration reads_a_clock_for_{};
  MachineTime last_arrival_{};
  bool last_was_late_ = false;
  int bursts_ = 0;
  double late_share_ = 0;  // of those
  MachineTime last_false_alarm_ = MachineTime::min();
  MachineTime unsteady_until_ = MachineTime::min();
  // Of arrivals behind their stamps, in the present span of time and the one before.
  Duration least_lag_ = Duration::max();
  Duration former_least_lag_ = Duration::max();
  MachineTime span_began_{};
  std::optional<LateFrames> late_;
};

}  // namespace framealign
