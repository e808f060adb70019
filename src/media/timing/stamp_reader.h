#pragma once

#include <array>

#include "base/core/host.h"
#include "base/wire/encoder_messages.h"
#include "media/framing/packet.h"
#include "media/timing/clock_history.h"
#include "media/timing/stamp_smoother.h"

namespace framealign::media {

// Turns what a sender says about one frame's capture time into this machine's time, or says why it cannot be believed.
class StampReader {
 public:
  StampReader(Host& host, bool on_this_machine);

  void watch_clocks();                       // many times a second
  void start_timeline();                     // of the pictures
  void note_backlog(Duration longest_wait);  // the stream's first bytes were waiting when it was opened
  Captured read(const Packet& packet, bool is_picture);
  // For an encoder whose clock follows this machine's, or the one that its agent serves. Nothing is checked here.
  Captured read_remote(const Stamp& stamp, TimeSource wanted, MachineTime arrival) const;
  void follow(const HouseTime& house);
  WallTime rough_time_of_day_at(MachineTime time) const;

  // Then software took the stamp, on whatever machine, and may have been late.
  static bool reads_time_of_day(const Stamp& stamp);

 private:
  struct Believed {
    MachineTime capture{};
    MachineTime arrival{};

    bool leads_to(MachineTime next) const;
  };

  Host& host_;
  bool on_this_machine_;
  std::array<ClockHistory, 2> clocks_;  // by SenderClock
  bool is_served_ = false;
  std::optional<ClockHistory> served_;
  MachineTime served_at_{};
  Duration day_lead_{};  // of the encoder's time of day over this machine's raw clock
  Believed last_picture_;
  Believed last_sound_;
  Believed backlog_;  // it leads to any stamp from that wait
  MachineTime distrust_until_{};
};

}  // namespace framealign::media
