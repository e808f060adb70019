#pragma once

#include <deque>
#include <optional>
#include <string_view>

#include "base/core/time.h"

namespace framealign::media {

// A frame's capture time on this machine's clock. If there is a doubt, it is a guess, or zero for none.
struct Captured {
  MachineTime time{};
  std::string_view doubt;  // a literal
  Duration error{};        // how far off it may be, beyond any stamp's error
  std::string_view
      assumption;  // a literal; if there is one, the time is good for streams and files, but not for groups

  // Once the error is too much for a group, the time is only assumed.
  void widen_to(Duration least, std::string_view why);
};

inline constexpr std::string_view kRoughEncoderClock =
    "the encoder's clock is not known closely enough for a group, which allows 3 ms with --clock-error-ms and all "
    "drift "
    "since the stream last gave its time";

// Takes the scheduling delay out of the stamps of a camera with a fixed rate. A stamp can be late but never early, so a
// frame was captured at its stamp or a period after the frame before it, whichever is sooner.
//
// A late stamp and a dropped frame look alike at first. So a late frame is held until the stamps catch up, which means
// that nothing was dropped, or until they have kept their new distance for a while.
class StampSmoother {
 public:
  explicit StampSmoother(Duration period);

  // In capture order. Each frame comes out once, in the same order.
  void add(Captured frame, std::deque<Captured>& out);
  void pause(Duration so_far, std::deque<Captured>& out);  // no frame has come for so long
  void flush(std::deque<Captured>& out);
  void assume_holes_are_b_frames(std::deque<Captured>& out);  // before a flush, if the stream reorders
  Duration period() const { return period_; }

 private:
  bool release_caught_up(std::deque<Captured>& out);
  bool release_steady(std::deque<Captured>& out);
  bool shows_its_phase(size_t first, MachineTime start) const;
  bool give_up_on_first(MachineTime start, std::deque<Captured>& out);
  bool release_sparse(std::deque<Captured>& out);
  void start_phase(bool by_prompt_stamps);
  Duration error_of(MachineTime time, MachineTime stamp);
  size_t proof_needed(MachineTime start) const;
  void measure_period();

  Duration period_;
  Duration likely_period_;   // as measured, or else as declared
  Duration longest_period_;  // a little more than the camera's own, so that the times keep up with it
  std::optional<MachineTime> last_;
  std::optional<MachineTime> earliest_;  // that the last frame may have been captured, if the latest stamps are late
  size_t prompt_stamps_ = 0;             // in a row
  MachineTime measured_from_{};
  int64_t measured_frames_ = 0;
  std::deque<MachineTime> held_;
};

}  // namespace framealign::media
