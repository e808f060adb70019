#pragma once

#include <array>
#include <optional>

#include "agent/capture/timeline.h"
#include "media/in/clock_history.h"
#include "media/in/frame_grid.h"
#include "media/in/input.h"
#include "media/in/stamp_smoother.h"

namespace framealign::media {

// Turns what a sender says about capture time into this machine's time, or says why it cannot be believed.
class StampReader {
 public:
  struct Options {
    FrameRate rate;
    bool on_this_machine = true;
    std::optional<Duration> declared_delay;  // replaces the stamps
  };

  StampReader(Host& host, const Options& options);

  void watch_clocks();  // many times a second
  void start_timeline();
  void note_picture(const Packet& picture);  // as it arrives
  Captured read(const Packet& packet, Duration into_packet = {});

  // Of the faults that show only over many pictures.
  std::string_view timeline_fault() const;

 private:
  Captured read_stamp(const Packet& packet, Duration into_packet);

  Host& host_;
  Options options_;
  std::array<ClockHistory, 2> clocks_;  // by SenderClock

  std::optional<Timeline> declared_;
  FrameGrid grid_;
  bool by_time_of_day_ = true;
  Duration last_age_{};
  MachineTime distrust_until_{};
};

}  // namespace framealign::media
