#include "switcher/lockstep/sound_pacer.h"

#include <algorithm>

namespace framealign::switcher {
namespace {
constexpr Duration kMostToResample = 9ms;
constexpr Duration kMostToFill = 100ms;  // OBS believes a step of 70 ms, and GStreamer one of 40 ms
constexpr Duration kTimeToMend = 1s;
constexpr double kMostStretch = 0.005;
}  // namespace

SwitcherTime SoundPacer::end() const { return *start_ + std::chrono::round<Duration>(given_); }

bool SoundPacer::starts_afresh(SwitcherTime wanted) const { return !start_ || wanted - end() > kMostToFill; }

SoundPacer::Plan SoundPacer::plan(SwitcherTime wanted) {
  if (starts_afresh(wanted)) {
    start_ = wanted;
    given_ = {};
  }
  const Duration hole = wanted - end();
  if (hole > kMostToResample) return {.silence = std::chrono::round<Samples>(hole)};
  if (hole < -kMostToResample) return {.skip = std::chrono::round<Samples>(-hole)};
  return {.stretch = std::clamp(to_seconds(hole) / to_seconds(kTimeToMend), -kMostStretch, kMostStretch)};
}

SwitcherTime SoundPacer::give(Samples count) {
  const SwitcherTime stamp = end();
  given_ += count;
  return stamp;
}

}  // namespace framealign::switcher
