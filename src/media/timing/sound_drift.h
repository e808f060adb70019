#pragma once

#include <deque>

#include "media/timing/clock_evidence.h"

namespace framealign::media {

// Says whether one track's stamps have fallen behind their arrival. A muxer holds sound for its pictures, so sound that
// is late only because they are shows nothing.
class SoundDrift {
 public:
  enum class Ports : uint8_t { one, one_for_each_track };

  void add(const Packet& frame, MachineTime capture, Holding held, bool alone);
  void note_picture(TimelineTime dts, MachineTime arrival, Ports ports = Ports::one);
  bool has_fallen_behind() const { return behind_; }

 private:
  struct Seen {
    TimelineTime pts{};
    MachineTime arrival{};
    bool was_held = false;  // it came at once with a later picture
  };

  bool comes_by_itself() const;
  bool waits_for_pictures() const;  // during a still, neither holds

  AgeWatch ages_;
  std::deque<Seen> lately_;
  MachineTime last_picture_{};
  TimelineTime freed_until_ = TimelineTime::min();  // the sound that may have waited for that picture, and follow it
  bool has_large_frames_ = false;
  bool behind_ = false;
};

}  // namespace framealign::media
