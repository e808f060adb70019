#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "media/framing/packet.h"

namespace framealign::media {

// Says when one SRT connection's messages reached this machine.
//
// That is the latency before they fall due. But libsrt times them all by one handshake, which may have been held up,
// and corrects that only after 10 s or more. Until its times prove right, its buffer is watched as well.
// It also moves its times earlier by half of any queue on the way back, so a declared delay needs watching for good.
class SrtArrivals {
 public:
  enum class Watch : uint8_t { at_first, for_good };

  explicit SrtArrivals(Duration latency, Watch watch = Watch::at_first) : latency_(latency), watch_(watch) {}

  Duration pause() const;  // until the next look
  void look(size_t messages_buffered, MachineTime now);
  void note_round_trip(Duration round_trip) { spell_.round_trip = std::min(spell_.round_trip, round_trip); }
  void note_missed(int64_t packets_so_far) { spell_.missed += packets_so_far - std::exchange(missed_, packets_so_far); }
  Arrival take(MachineTime due);  // for each message that is read
  // How early those may be, where repairs have held up so many messages that the buffer tells nothing.
  Duration doubt() const { return std::max(unseen_queue_.length - may_be_early_by_.length, 0ns); }

 private:
  struct Spell {
    MachineTime until{};
    Duration round_trip = 1h;  // the least
    Duration waited = -1h;     // the longest
    int64_t missed = 0;
  };
  // The most by which a queue may move libsrt's times, which it can do long after it has gone.
  struct Shift {
    Duration length{};
    MachineTime lasts_until{};

    void note(Duration latest, MachineTime now);
  };

  void end_spell(MachineTime now);

  Duration latency_;
  Watch watch_;
  std::deque<MachineTime> seen_;
  bool watching_ = true;
  std::optional<MachineTime> verdict_at_;
  int64_t votes_for_late_ = 0;
  Spell spell_;
  Duration least_round_trip_ = 1h;
  int64_t missed_ = 0;
  Shift may_be_early_by_;
  Shift unseen_queue_;
};

}  // namespace framealign::media
