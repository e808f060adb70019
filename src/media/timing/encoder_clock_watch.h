#pragma once

#include <deque>
#include <optional>

#include "media/framing/packet.h"
#include "media/timing/stamp_smoother.h"

namespace framealign::media {

// Checks the times that another host's clock gives its frames against their arrivals. A path may slow or speed up at
// any time, so a change of the frames' age counts against the clock only if the times broke step just then, or if it
// goes on steadily. Nothing shows which side of such a change was right. So the doubt lasts until the change is undone,
// unless the clock was plainly wrong before it.
class EncoderClockWatch {
 public:
  // `error` is how far the clock may be off. A time may also have been rounded up, by as much as `rounding`.
  explicit EncoderClockWatch(Duration error, Duration rounding = {}) : error_(error), rounding_(rounding) {}

  // In capture order. It sets the frame's error and any doubt. The arrival is that of its place in decode order, if
  // that `is_its_turn`, and otherwise its own.
  void judge(Captured& frame, Arrival arrival, bool is_its_turn, Duration period);
  bool is_in_doubt() const;  // for a fault that no later frame would show by itself

 private:
  // From a frame that was not a period after the last, until enough have come to show why.
  struct Break {
    MachineTime since{};
    Duration step{};
    Duration least_age = Duration::max();
  };
  struct Trend {
    Duration from{};
    Duration change{};
  };

  void follow(const Captured& frame, Arrival arrival, bool is_its_turn, Duration period);
  Duration most_change() const;
  Duration jump_so_far() const;
  void end_break();
  void note_age(Duration age, MachineTime now);
  void end_second();
  std::optional<Trend> trend() const;
  std::string_view plain_fault(Duration age) const;

  Duration error_;
  Duration rounding_;
  std::optional<MachineTime> last_;
  std::optional<Break> break_;
  // Ages are as they would be without the clock's jumps.
  Duration jumps_{};
  std::deque<Duration> least_ages_;  // of each second that had frames
  MachineTime second_ends_{};
  Duration best_age_ = Duration::max();  // while there was no doubt
  Duration drifted_{};
  std::optional<Duration> age_before_drift_;
  bool was_plausible_ = false;
  bool was_ahead_ = false;
};

}  // namespace framealign::media
