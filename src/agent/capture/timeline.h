#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "agent/capture/anchor_fit.h"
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

  bool known() const { return problem.empty(); }
};

// One encoder timeline, and its tie to the machine's clock: anchors, or else a declared delay.
class Timeline {
 public:
  explicit Timeline(const OpenCamera& camera);

  TimelineTime unwrap(uint64_t ticks) { return counter_.unwrap(ticks); }
  void add_anchor(const Anchor& anchor, MachineTime now);
  void note_arrival(TimelineTime pts, MachineTime arrival);

  bool tied() const;
  CaptureTime capture_of(TimelineTime pts, MachineTime arrival) const;
  CaptureTime latest_exposure(MachineTime now) const;
  void forget_before(TimelineTime pts) { fit_.forget_before(pts); }

 private:
  // The quickest hand-over seen lately, which is the one that a declared delay describes.
  struct Quickest {
    TimelineTime pts{};
    MachineTime arrival{};
  };

  bool declared() const { return declared_delay_ >= 0ns; }
  Moment by_declared_delay(TimelineTime pts) const;

  TickCounter counter_;
  Duration offset_;
  Duration declared_delay_;

  AnchorFit fit_;
  bool foreign_anchors_ = false;
  std::optional<Quickest> quickest_;
  MachineTime first_arrival_{};
  MachineTime last_arrival_{};
  TimelineTime latest_exposure_{};
};

}  // namespace framealign
