#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "agent/capture/anchor_fit.h"
#include "agent/capture/drop_watch.h"
#include "agent/capture/jump_watch.h"
#include "agent/capture/slowdown_watch.h"
#include "agent/capture/tick_counter.h"
#include "base/core/result.h"
#include "base/wire/encoder_messages.h"

namespace framealign {

// When a frame was captured, or why that is not known.
struct CaptureTime {
  Moment moment;
  std::string_view problem;            // a literal; empty if `moment` holds
  std::optional<MachineTime> roughly;  // too loose to align, but better than a guess from the arrival
  std::optional<MachineTime> hint;     // with a problem: the encoder's own guess
  Basis basis = Basis::none;           // of `moment`
  Duration assumed_away{};             // how much further off it may be, if the assumption is false
  Duration encoders_error{};           // the part of `moment`'s that its encoder stated for this frame

  bool known() const { return problem.empty(); }
};

// One encoder timeline, and its tie to the machine's clock: anchors, or else a declared delay.
class Timeline {
 public:
  // `opened`: the earliest that the encoder can have done so.
  Timeline(const OpenCamera& camera, MachineTime opened);

  // Frames of the timeline that this one restarts may still be inside the encoder.
  void follow(const Timeline& restarted);

  TimelineTime unwrap(uint64_t ticks);
  TimelineTime unwrap_exposure(uint64_t ticks);  // a PTS
  void add_anchor(const Anchor& anchor, MachineTime now);
  void believe_old_anchors() { has_timely_anchor_ |= !fit_.empty(); }
  // In decode order. After a jump back, frames that came earlier can no longer be timed from the stamp that it gives.
  std::optional<TimelineTime> note_arrival(TimelineTime pts, TimelineTime dts, MachineTime arrival);
  const JumpWatch& jumps() const { return jumps_; }
  const DropWatch& drops() const { return drops_; }

  MachineTime opened() const { return opened_; }
  bool tied() const;
  CaptureTime capture_of(TimelineTime pts, MachineTime arrival) const;
  CaptureTime latest_exposure(MachineTime now) const;
  void forget_before(TimelineTime pts) { fit_.forget_before(pts); }

 private:
  // The quickest hand-over seen lately, which is the one that a declared delay describes.
  struct Quickest {
    TimelineTime pts{};
    TimelineTime dts{};
    MachineTime arrival{};

    Moment hand_over_of(TimelineTime frame) const;
  };

  bool declared() const { return declared_delay_ >= 0ns; }
  std::optional<Duration> delay_of(TimelineTime dts, MachineTime arrival) const;
  void note_hand_over(TimelineTime pts, TimelineTime dts, MachineTime arrival);
  Duration drift_since_quickest(TimelineTime pts) const;
  Moment by_declared_delay(TimelineTime pts) const;

  TickCounter counter_;
  std::optional<TickCounter> former_counter_;  // until the first stamp
  Duration period_;
  int64_t ticks_per_frame_;  // or 0, if that is no whole number
  Duration rounding_{};
  Duration offset_;
  Duration declared_delay_;

  MachineTime earliest_capture_;  // a stamp from before this is on some other clock
  MachineTime opened_;
  bool has_timely_anchor_ = false;  // until then, old ones may be on a clock that is behind

  AnchorFit fit_;
  JumpWatch jumps_;
  DropWatch drops_;
  SlowdownWatch slowdown_;
  bool foreign_anchors_ = false;
  std::optional<Quickest> quickest_;
  std::optional<Quickest> before_silence_;  // until the frames that waited through it have come
  MachineTime last_gain_{};
  MachineTime first_arrival_{};
  MachineTime last_arrival_{};
  TimelineTime latest_exposure_{};
};

}  // namespace framealign
