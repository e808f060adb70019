#pragma once

#include <deque>
#include <optional>

#include "base/core/time.h"

namespace framealign::media {

// How another of this machine's clocks has lately stood against its raw clock. A frame's stamp is as old as the
// encoder's buffer, and the clock may have slewed or stepped since.
class ClockHistory {
 public:
  static constexpr Duration kLength = 20min;  // an encoder holds frames through a still

  void add(MachineTime time, Duration reading);
  // When the clock read this. After a step back there can be two answers, and it gives the one nearer `expected`. Empty
  // for a reading from right around a step. Needs one add() first.
  std::optional<MachineTime> when(Duration reading, MachineTime expected) const;
  bool has_stepped_since(MachineTime time) const {
    return stretches_.size() > 1 && stretches_.back().front().time > time;
  }

 private:
  struct Sample {
    MachineTime time{};
    Duration reading{};

    Duration gain_since(const Sample& earlier) const { return (reading - earlier.reading) - (time - earlier.time); }
  };
  using Stretch = std::deque<Sample>;  // between two steps

  bool follows_last(const Sample& next) const;
  void measure_slew(const Sample& next);
  static MachineTime time_between(const Sample& before, const Sample& after, Duration reading);

  std::deque<Stretch> stretches_;
  Sample slew_measured_at_;
  double slew_ = 0;  // as a share of the time that passes
};

}  // namespace framealign::media
