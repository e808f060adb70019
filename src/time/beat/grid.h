#pragma once

#include <cstdint>

#include "base/wire/view.h"

// The arithmetic of beats. It uses integers only, so every machine turns one tick into the same nanosecond.
namespace framealign::beat {

inline constexpr int kPeriodFractionBits = 32;
// Level 0 is a family's base period. Each level above it halves the spacing, and each one below doubles it.
inline constexpr int kFinestLevel = 12;
inline constexpr int kCoarsestLevel = -20;

// A frame rate as a family and a level: 120 fps is level 1 of the family of 60, and 30 fps is level -1.
struct Tempo {
  uint64_t family = 0;
  int level = 0;
};
Tempo tempo_of(FrameRate rate);

// Counts steps of the finest level from a segment's origin.
using Step = int64_t;
constexpr Step steps_at(int level) { return Step{1} << (kFinestLevel - level); }
constexpr Step round_down(Step step, int level) { return step & -steps_at(level); }

ClusterTime time_at(const BeatSegment& segment, Step step);
Step step_at(const BeatSegment& segment, ClusterTime time);  // the last step at or before `time`
Step nearest_step(const BeatSegment& segment, ClusterTime time, int level);
Duration spacing_at(uint64_t period, int level);
double period_in_seconds(uint64_t family, int level);
double drift_of(const BeatSegment& segment, uint64_t family);

// The grid that a family has without a beat.
BeatSegment nominal_segment(uint64_t family);

// Null if the view has none for the family.
const Beat* find_beat(const View& view, uint64_t family);

inline bool is_settled(const Beat& beat) { return !beat.segments.empty() && beat.segments.back().settled; }

// A segment, and the times [from, until) that it governs.
struct Stretch {
  BeatSegment segment;
  ClusterTime from = ClusterTime::min();
  ClusterTime until = ClusterTime::max();
  bool fitted = false;  // otherwise it is the nominal grid

  bool governs(ClusterTime time) const { return time >= from && time < until; }
};
Stretch stretch_at(const Beat* beat, uint64_t family, ClusterTime time);

}  // namespace framealign::beat
