#include "time/beat/grid.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace framealign::beat {
namespace {

using Wide = __int128;

constexpr int kStepBits = kPeriodFractionBits + kFinestLevel;
constexpr uint64_t kNanosPerSecond = 1'000'000'000;
constexpr uint64_t kShortestBasePeriod = (kNanosPerSecond << kPeriodFractionBits) / 64;
constexpr int kFastestTempo = kFinestLevel - 2;  // leaves room for a camera's halves and quarters

bool plausible(uint64_t period) { return period >= kShortestBasePeriod / 2 && period <= kShortestBasePeriod * 4; }

}  // namespace

Tempo tempo_of(FrameRate rate) {
  if (!rate.valid()) rate = FrameRate{};
  constexpr int kHeadroom = 3;  // keeps the shift positive for the slowest rates
  // Start from a level whose period is too long, and halve it.
  int level = static_cast<int>(std::bit_width(rate.frames)) - static_cast<int>(std::bit_width(rate.seconds)) - 4;
  Wide period =
      (static_cast<Wide>(rate.seconds * kNanosPerSecond) << (kPeriodFractionBits + kHeadroom + level)) / rate.frames;
  period >>= kHeadroom;
  for (; period >= Wide{2} * kShortestBasePeriod; --level) period >>= 1;
  return {static_cast<uint64_t>(period), std::clamp(level, kCoarsestLevel, kFastestTempo)};
}

ClusterTime time_at(const BeatSegment& segment, Step step) {
  const Wide offset = (static_cast<Wide>(step) * segment.period) >> kStepBits;
  return ClusterTime(Duration(static_cast<int64_t>(to_ns(segment.origin) + offset)));
}

Step step_at(const BeatSegment& segment, ClusterTime time) {
  const Wide elapsed = static_cast<Wide>(to_ns(time)) - to_ns(segment.origin);
  const Wide scaled = (elapsed + 1) * (Wide{1} << kStepBits) - 1;
  const Wide period = segment.period;
  return static_cast<Step>((scaled < 0 ? scaled - period + 1 : scaled) / period);
}

Step nearest_step(const BeatSegment& segment, ClusterTime time, int level) {
  return round_down(step_at(segment, time) + steps_at(level) / 2, level);
}

Duration spacing_at(uint64_t period, int level) {
  return Duration(static_cast<int64_t>(period >> (kPeriodFractionBits + level)));
}

double period_in_seconds(uint64_t family, int level) {
  return std::ldexp(static_cast<double>(family), -kPeriodFractionBits - level) * 1e-9;
}

double drift_of(const BeatSegment& segment, uint64_t family) {
  return static_cast<double>(static_cast<int64_t>(segment.period - family)) / static_cast<double>(family);
}

BeatSegment nominal_segment(uint64_t family) { return {.period = family, .settled = false}; }

const Beat* find_beat(const View& view, uint64_t family) {
  const auto found = std::ranges::find(view.beats, family, &Beat::family);
  return found == view.beats.end() ? nullptr : &*found;
}

Stretch stretch_at(const Beat* beat, uint64_t family, ClusterTime time) {
  Stretch stretch{nominal_segment(family)};
  if (beat == nullptr || beat->segments.empty()) return stretch;
  if (time < beat->since) {
    stretch.until = beat->since;
    return stretch;
  }
  const auto& segments = beat->segments;
  size_t index = segments.size() - 1;
  for (; index > 0 && segments[index].start > time; --index) stretch.until = segments[index].start;
  stretch.from = index > 0 ? segments[index].start : beat->since;
  stretch.fitted = plausible(segments[index].period);
  if (stretch.fitted) stretch.segment = segments[index];
  return stretch;
}

}  // namespace framealign::beat
