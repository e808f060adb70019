#pragma once

#include <array>
#include <deque>
#include <optional>

#include "media/framing/packet.h"

namespace framealign::media {

// Looks for proof that stamps read a clock, and neither count frames nor are rounded to them, at whatever rate. A
// clock's readings jitter by more than their own rounding, or else keep to a rate that nobody would have typed.
class ClockEvidence {
 public:
  void add(TimelineTime pts, Duration period);  // in capture order
  void skip() { last_.reset(); }                // the next stamp does not follow from the last
  bool found() const { return found_; }

 private:
  // Frames with no burst among them. Around one, ffmpeg moves rounded stamps apart by a tick each.
  struct Stretch {
    int frames = 0;
    int64_t ticks = 0;
    int64_t periods = 0;
    int64_t rounding = 0;                    // what divides every interval
    std::array<int64_t, 8> last_interval{};  // by how many periods it spans
    int jitters = 0;
    int drifted_in_a_row = 0;
  };

  bool has_drifted() const;

  std::optional<TimelineTime> last_;
  Stretch stretch_;
  bool found_ = false;
};

// How long an encoder must have kept a frame for later frames to fill it, as MP3's do.
struct Holding {
  Duration least{};
  Duration most{};
};

class ReservoirWatch {
 public:
  Holding add(const Packet& frame);

 private:
  struct Earlier {
    size_t room = 0;
    TimelineTime pts{};
    MachineTime arrival{};
  };

  std::deque<Earlier> earlier_;  // the newest first
  Duration most_{};              // so far: ffmpeg never makes up for it
};

// For stamps that rightly count, as sound's do, or a test source's. They must not fall behind their own arrival.
class AgeWatch {
 public:
  void add(MachineTime capture, MachineTime arrival, Holding held = {});
  bool falling_behind() const;

 private:
  struct Age {
    MachineTime arrival{};
    Duration age{};
  };

  std::deque<Age> least_lately_;  // rising
  Duration least_ = Duration::max();
};

}  // namespace framealign::media
