#pragma once

#include <array>

#include "base/core/host.h"
#include "media/framing/packet.h"
#include "media/timing/clock_history.h"
#include "media/timing/stamp_smoother.h"

namespace framealign::media {

// Turns what a sender says about one frame's capture time into this machine's time, or says why it cannot be believed.
class StampReader {
 public:
  StampReader(Host& host, bool on_this_machine);

  void watch_clocks();  // many times a second
  void start_timeline() { distrust_until_ = {}; }
  Captured read(const Packet& packet, bool is_picture);

  // Then software took the stamp, on whatever machine, and may have been late.
  static bool reads_time_of_day(const Stamp& stamp);

 private:
  Host& host_;
  bool on_this_machine_;
  std::array<ClockHistory, 2> clocks_;  // by SenderClock
  Duration last_age_{};
  MachineTime distrust_until_{};
};

}  // namespace framealign::media
