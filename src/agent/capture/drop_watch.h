#pragma once

#include <optional>

#include "agent/capture/anchor_fit.h"

namespace framealign {

// Stamps that count frames hide one that the source dropped, and every frame after it comes a period later than they
// say. A slow encoder looks the same, until a frame comes quickly again or an anchor tells the two apart.
// The first frame's delay counts as usual, unless the next show that the encoder was catching up. Any longer one does
// only once it has held steady, and an anchor has shown that it hides no drop.
// A hiccup, as a large frame or a busy core makes, is no sign of a drop at either end of a take.
class DropWatch {
 public:
  DropWatch(Duration period, Duration tick) : period_(period), tick_(tick) {}

  // In decode order. Its delay is `measured` from the time of its DTS until its arrival, if the timeline is tied to a
  // clock yet.
  void note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival, std::optional<Duration> measured);
  void note_anchor(TimelineTime stamp);
  void note_jump() { late_.reset(); }  // the stamps no longer mean what they did

  bool may_follow_a_drop(TimelineTime pts, MachineTime arrival) const {
    return late_ && arrival >= late_->since && pts > anchored_through_;
  }
  // Nothing suggests one, perhaps, but only an anchor or a frame that is younger than a period rules it out.
  bool has_room_for_a_drop(TimelineTime pts, Duration age) const {
    return reads_a_clock_for_ == 0ns && pts > anchored_through_ && age >= period_ * 3 / 4;
  }
  bool ends_in_a_hiccup() const { return late_ && late_->is_hiccup; }
  Duration usual_delay() const { return std::min(least_delay_, former_least_delay_); }

 private:
  // Late frames that have not become any quicker.
  struct Level {
    MachineTime since{};
    Duration first_least_delay{};  // in its first half span
    Duration least_delay{};
    std::optional<TimelineTime> steady_at;
  };
  struct LateFrames {
    MachineTime since{};
    std::optional<Level> level;
    bool is_hiccup = true;  // they came together, and none was very late
  };

  struct FirstFrame {
    TimelineTime pts{};
    MachineTime arrival{};
    Duration delay{};
    Duration settled_delay{};  // once any hiccup was over
  };

  bool counts_frames(TimelineTime dts);
  void review_usual_delay(TimelineTime pts, MachineTime arrival, Duration delay);
  void note_timely(MachineTime arrival, Duration delay);
  void note_late(TimelineTime pts, MachineTime arrival, Duration delay);
  void adopt_proven_level();

  Duration period_;
  Duration tick_;
  TimelineTime anchored_through_ = TimelineTime::min();
  std::optional<TimelineTime> last_dts_;
  Duration reads_a_clock_for_{};
  // Of frames that follow no drop, in the present span of time and the one before.
  Duration least_delay_{};
  Duration former_least_delay_{};
  MachineTime span_began_{};
  Duration quickest_ = Duration::max();  // that there has ever been
  bool has_begun_ = false;
  std::optional<FirstFrame> unconfirmed_;
  std::optional<LateFrames> late_;
};

}  // namespace framealign
