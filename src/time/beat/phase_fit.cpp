#include "time/beat/phase_fit.h"

#include <algorithm>
#include <cmath>

namespace framealign::beat {
namespace {

constexpr double kMemorySeconds = 12;
constexpr double kShortMemorySeconds = 1.5;
constexpr double kBiasSeconds = 3;
constexpr double kTellingBias = 120e-6;
constexpr double kLeastWeightToJudge = 2;
// Exposures closer than this rest on the same anchors, and would count one error several times.
constexpr Duration kLeastGap = 450ms;
constexpr Duration kUsualBoundRise = 5us;  // with each sample
constexpr double kSampleError = 70e-6;
constexpr double kDriftPrior = 300e-6;
constexpr double kMaxDrift = 2000e-6;

}  // namespace

BeatSegment Line::segment(uint64_t family) const {
  return {.origin = origin,
          .period = family + static_cast<uint64_t>(std::llround(static_cast<double>(family) * drift))};
}

PhaseFit::PhaseFit(const PhaseSample& first, ClusterTime now)
    : first_(first.phase.exposure), latest_(first), heard_(now), usual_bound_(first.phase.bound) {}

void PhaseFit::add(const PhaseSample& sample, ClusterTime now) {
  heard_ = now;
  const CameraPhase& phase = sample.phase;
  if (phase.exposure < first_ - kLeastGap) *this = PhaseFit(sample, now);  // a node tells a longer story from its start
  if (phase.exposure - latest_.phase.exposure < kLeastGap) return;
  const Line expected = line();
  const double gap = to_seconds(phase.exposure - latest_.phase.exposure);
  const double from_origin = to_seconds(phase.exposure - expected.origin);
  const double nominal_period = static_cast<double>(phase.rate.seconds) / phase.rate.frames;
  const double period = nominal_period * (1 + expected.drift);
  const double periods = std::round(from_origin / period);
  const double surprise = from_origin - periods * period;
  if (std::abs(surprise) > to_seconds(phase.bound) + 3 * expected.drift_error * gap) {
    *this = PhaseFit(sample, now);
    return;
  }

  const double x = periods * nominal_period;
  mean_x_ -= x;
  mean_y_ -= gap - x;
  // Surprises that keep to one side mean that the rate has changed, and that old samples now mislead.
  if (weight_ > kLeastWeightToJudge) bias_ += (surprise - bias_) * std::min(gap / kBiasSeconds, 0.5);
  const double kept = std::exp(-gap / (std::abs(bias_) > kTellingBias ? kShortMemorySeconds : kMemorySeconds));
  const double old_weight = weight_ * kept;
  weight_ = old_weight + 1;
  const double old_share = old_weight / weight_;
  spread_xx_ = spread_xx_ * kept + old_share * mean_x_ * mean_x_;
  spread_xy_ = spread_xy_ * kept + old_share * mean_x_ * mean_y_;
  mean_x_ *= old_share;
  mean_y_ *= old_share;
  latest_ = sample;
  usual_bound_ = std::min(usual_bound_ + kUsualBoundRise, phase.bound);
}

Line PhaseFit::line() const {
  // The prior only fills in for missing samples: pulling the drift toward zero would bias every camera alike.
  const bool measured = spread_xx_ > 0;
  const double drift = measured ? std::clamp(spread_xy_ / spread_xx_, -kMaxDrift, kMaxDrift) : 0;
  return {.origin = latest_.phase.exposure + from_seconds(mean_y_ - drift * mean_x_),
          .drift = drift,
          .drift_error = measured ? kSampleError / std::sqrt(spread_xx_) : kDriftPrior};
}

}  // namespace framealign::beat
