#pragma once

#include <cstdint>
#include <optional>

#include "switcher/lockstep/time.h"

namespace framealign::switcher {

inline constexpr int kSampleRate = 48000;
using Samples = std::chrono::duration<int64_t, std::ratio<1, kSampleRate>>;

// Keeps a track's sound at its time. Mixers count samples and smooth over small steps of the stamps, so drift has to be
// taken up by resampling, and a short hole by silence.
class SoundPacer {
 public:
  struct Plan {
    Samples silence{};   // to put before the block
    Samples skip{};      // to leave out of its start, which may be more than it has
    double stretch = 0;  // 0.001 makes a thousand samples into 1,001
  };

  bool starts_afresh(SwitcherTime wanted) const;  // after a hole that is too long to fill
  Plan plan(SwitcherTime wanted);                 // for a block that should start then
  SwitcherTime give(Samples count);               // the stamp of what came of that

 private:
  SwitcherTime end() const;

  std::optional<SwitcherTime> start_;
  Samples given_{};
};

}  // namespace framealign::switcher
