#pragma once

#include <deque>
#include <optional>
#include <span>

#include "agent/capture/anchor_fit.h"

namespace framealign::media {

// Whether a span is a whole number of periods, give or take a stamp's usual delay.
bool is_whole_periods(Duration span, Duration period);
int64_t nearest_periods(Duration span, Duration period);
// Frames whose stamps are this close were waiting for the encoder to run.
bool is_burst(Duration interval, Duration period);

inline constexpr double kMostCrystalError = 400e-6;  // the camera's and this machine's together
inline constexpr double kNtsc = 1000e-6;             // either form of a rate may be stated for the other
// By what share a healthy camera's period can be longer than this one, which its stream states or its stamps count.
// A rate that the user has `given` is exact.
double most_slowness(Duration period, std::optional<FrameRate> given = {});

// Measures a camera's frame rate from its stamps.
class Cadence {
 public:
  struct Reading {
    Duration period{};    // if it is not steady, a short one
    bool steady = false;  // most frames come a whole number of periods after the last
    bool full = false;    // it had as many stamps as were asked for
    Duration doubt{};     // how far uneven stamps may have put the period out
  };

  // In capture order. `captured`, if it is known, shows when the clock that the stamps read has been set.
  void add(TimelineTime pts, std::optional<MachineTime> captured = {});
  // Over the latest stamps: at least so many, spanning at least so long.
  std::optional<Reading> read(size_t frames, Duration span) const;
  // However late most stamps are, the earliest show whether the camera has this period.
  bool keeps_to(Duration period, size_t frames) const { return floor_at(period, frames).level; }
  bool comes_in_bursts(Duration period, size_t frames) const;  // so its intervals say nothing of the camera
  // If the stamps so far come in such bursts, their mean interval.
  std::optional<Duration> period_despite_bursts() const;
  // So many are as early as those that a rate which varies about this period is ruled out too.
  bool proves(Duration period, size_t frames) const { return floor_at(period, frames).firm; }
  // Uneven stamps take many seconds to tell 30 from 29.97. If they have ruled this form out, the other.
  std::optional<FrameRate> other_form_than(FrameRate rate) const;

 private:
  struct Floor {
    bool level = false;
    bool firm = false;
  };

  void take_out_step(Duration step, TimelineTime next);
  Floor floor_at(Duration period, size_t frames) const;

  std::deque<TimelineTime> stamps_;  // as that clock would have given them, had it always been set as it is now
  std::optional<Duration> lead_;     // of the stamps over the capture times
  size_t undated_ = 0;               // the latest stamps, in a row
};

// The rate that a camera is known by: the first of the stated ones that agrees with the reading, or else a usual one.
FrameRate nominal_rate(std::optional<Cadence::Reading> reading, std::span<const std::optional<FrameRate>> stated);

}  // namespace framealign::media
