#pragma once

#include <array>
#include <deque>

#include "media/timing/retimer.h"
#include "media/timing/sound_drift.h"

namespace framealign::media {

// Finds the capture times of a camera's sound. It shares the picture's timeline, and so the picture's verdict. Sound
// alone shares that of its first track. Each track must also keep up with its own arrival.
class SoundTimer {
 public:
  struct Timed {
    size_t track = 0;
    Packet frame;
    Captured time;
  };

  SoundTimer(StampReader& stamps, const TimingOptions& options) : stamps_(stamps), options_(options) {}

  void add(size_t track, Packet frame, bool alone);
  void note_picture(TimelineTime dts, MachineTime arrival, SoundDrift::Ports ports = SoundDrift::Ports::one);
  void follow(const Tie& pictures);
  // Whatever has a verdict, or has waited long enough for one. MachineTime::max() gives all.
  std::vector<Timed> take(MachineTime now);

 private:
  struct Waiting {
    Timed timed;
    bool alone = false;
    MachineTime since{};  // when its track's stamps last jumped
  };
  struct Track {
    std::optional<Packet> last;  // without its payload
    MachineTime since{};
    std::deque<Waiting> waiting;
    std::optional<MachineTime> last_placed;  // by a declared delay
    ReservoirWatch reservoir;
    Holding held;
    SoundDrift drift;
  };

  Captured read_stamp(const Packet& frame);
  bool goes_by_tie() const { return options_.declared_delay || options_.reads_sei(); }  // it has no stamps of its own
  void watch_drift(Track& track);
  void lead(const Waiting& frame, bool jumped);
  void take_fitted();
  bool has_verdict(const Waiting& frame, MachineTime now) const;
  Captured time_of(const Waiting& frame, Track& track) const;

  StampReader& stamps_;
  TimingOptions options_;
  std::array<Track, kMaxTracks> tracks_;
  std::optional<Tie> tie_;

  bool has_pictures_ = false;         // on this timeline
  std::optional<Tie> before_still_;   // the pictures' last, if it was vouched for
  std::optional<Duration> held_for_;  // by the muxer, in this still

  std::optional<size_t> leader_;
  EncoderClockWatch clock_watch_{options_.clock_error};  // while there is no picture
  ArrivalFit fit_{options_.hidden_drops};
  std::deque<Tie> fitting_;
  std::deque<Captured> fitted_;
};

// Whether two frames of one track, in decode order, are from different timelines.
bool stamps_jumped(const Packet& earlier, const Packet& later, Duration may_step_back);

}  // namespace framealign::media
