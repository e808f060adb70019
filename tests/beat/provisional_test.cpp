#include <array>
#include <random>

#include "beat/exact_cameras.h"

namespace framealign::beat {
namespace {

// Each hop can double or skip a timecode in a recording.
int hops_until_settled(uint32_t seed) {
  constexpr FrameRate kRate{30, 1};
  constexpr std::array<Duration, 5> kPhases{0us, 400us, 7000us, 7400us, 20000us};
  std::mt19937 random(seed);
  Fitter fitter;
  View view;
  int hops = 0;
  std::optional<Duration> last_phase;
  for (ClusterTime now = kStart; now < kStart + 14s; now += kSharedPeriod) {
    for (size_t index = 0; index < kPhases.size() && (now - kStart) % 500ms == 0ns; ++index) {
      const ClusterTime exposure = now - kSharedPeriod + kPhases[index] + random() % 400 * 1us;
      fitter.hear({{{index, 1, {kRate, exposure, 800us, Genlock::undeclared}}}}, now);
    }
    fitter.revise(view, now);
    if (now < kStart + 1s) continue;
    const Duration phase = next_tick(view, kRate, now + 3ms) - now;
    if (last_phase && std::chrono::abs(phase - *last_phase) > 2ms) ++hops;
    last_phase = phase;
  }
  return hops;
}

TEST(ProvisionalBeat, DoesNotHopBetweenChancePairs) {
  for (uint32_t seed = 1; seed <= 40; ++seed) EXPECT_LE(hops_until_settled(seed), 1) << seed;
}

}  // namespace
}  // namespace framealign::beat
