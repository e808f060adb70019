#pragma once

#include <deque>
#include <optional>

#include "agent/capture/anchor_fit.h"

namespace framealign {

// When an encoder's stamps jump, its anchors and its frames do so at different moments: anchors are taken before its
// buffer, and may be a second apart. In between, a stamp means one time to the frames and another to the anchors.
class JumpWatch {
 public:
  JumpWatch(Duration period, Duration tick) : period_(period), tick_(tick) {}

  // The encoder has said that its stamps may have jumped.
  void note_restart();
  void move_origin(Duration by);

  void note_anchor(TimelineTime stamp, Moment moment);
  // In decode order. Says whether the frames' stamps have just been seen to go back.
  bool note_frame(TimelineTime pts, TimelineTime dts, MachineTime arrival);

  bool doubts_last_frame() const;
  bool may_precede_jump(TimelineTime pts) const;

 private:
  struct Tie {
    TimelineTime stamp{};
    Moment moment;

    bool agrees_with(const Tie& later) const;
  };
  // The anchors have jumped, and frames from before that may still come with these stamps.
  struct Overlap {
    TimelineTime from{};
    TimelineTime through{};
  };
  struct LastFrame {
    TimelineTime pts{};
    TimelineTime dts{};  // not counting one that fell behind
    MachineTime arrival{};
    bool fell_behind = false;
    bool repeats = false;
  };

  void note_overlap(const Tie& former, const Tie& jumped);
  bool begins_restarted_timeline(const LastFrame& frame, const std::optional<LastFrame>& before) const;
  void note_step_back(MachineTime arrival);

  Duration period_;
  Duration tick_;
  std::optional<Tie> latest_;
  std::optional<Tie> trusted_;    // the latest that agreed with the one before it
  Duration spacing_{};            // of those two
  TimelineTime trusted_since_{};  // the first anchor since they last jumped
  std::deque<Overlap> overlaps_;
  Duration last_jump_{};                         // of the anchors, backwards
  std::optional<MachineTime> frames_jumped_at_;  // until an anchor has followed them
  std::optional<LastFrame> last_;
  bool just_restarted_ = false;  // until the next anchor
  bool expects_jump_ = false;    // until the frames have made one
};

}  // namespace framealign
