#pragma once

#include <optional>

#include "agent/capture/era_views.h"
#include "agent/capture/timeline.h"
#include "agent/capture/waking_clock.h"
#include "base/wire/entry.h"
#include "time/beat/instants.h"

namespace framealign {

// A guess that is too late would shut out the well-timed frames after it, since instants never go back. One that is
// too early harms nothing. So guesses err early: by the clock's bound, and by the deepest buffering that we expect.
inline constexpr Duration kLongestBuffering = 2100ms;

// Gives one camera's frames their cluster times, in capture order, and keeps those from running backwards.
class Stamper {
 public:
  Stamper(const WakingClock& clock, const EraViews& views) : clock_(clock), views_(views) {}

  void start_run() {
    last_capture_.reset();
    was_on_tick_ = false;
  }
  // Fills in the kind and the times, except `bundle_time`. The header has its rate, and the clock has a reading.
  void stamp(EntryHeader& header, const CaptureTime& capture, MachineTime arrival, MachineTime now);
  void keep_after(ClusterTime instant) { last_instant_ = std::max(last_instant_, instant); }
  // For an entry that no store has seen, in capture order. It is placed if the clock can now vouch for `capture`, and
  // there is an instant before `ceiling`. Otherwise it takes the better of its two guesses, and keeps its order.
  void stamp_again(EntryHeader& header, const CaptureTime* capture, ClusterTime ceiling);
  void stamp_end(EntryHeader& header, MachineTime opened, MachineTime now) const;

 private:
  MachineTime guess_capture(std::optional<MachineTime> hint, Duration period, MachineTime arrival);
  std::optional<ChosenInstant> instant_by(const ClockReading& reading, FrameRate rate,
                                          const CaptureTime& capture) const;
  // Narrows `reading` if that is what it takes.
  std::optional<ChosenInstant> instant_nearest_tick(ClockReading& reading, FrameRate rate,
                                                    const CaptureTime& capture) const;
  void stamp_by(ClockReading reading, EntryHeader& header, CaptureTime capture) const;

  const WakingClock& clock_;
  const EraViews& views_;
  ClusterTime last_instant_{};  // of any run
  uint32_t last_era_ = 0;
  bool was_on_tick_ = false;  // the last frame of this run
  std::optional<MachineTime> last_capture_;
  Duration known_age_{};  // on arrival, of the last frame whose time was known
  int guesses_in_a_row_ = 0;
};

}  // namespace framealign
