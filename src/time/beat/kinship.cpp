#include "time/beat/kinship.h"

#include <cmath>
#include <numbers>

namespace framealign::beat {
namespace {

// How genlocked cameras scatter, against how free-running ones do.
constexpr double kPhaseScatter = 120e-6;
constexpr double kOneClockScatter = 70e-6;  // cameras on one machine share their clock's error
constexpr Duration kBestBound = 1ms;        // an agent with a wider bound may stray by the excess as well
constexpr double kDriftScatter = 1.5e-6;
constexpr double kFreeDriftRange = 200e-6;

// A Cauchy density wrapped around the period, over the uniform one.
double phase_odds(double lateness, double scatter, double period) {
  const double turn = 2 * std::numbers::pi / period;
  const double focus = std::exp(-scatter * turn);
  return (1 - focus * focus) / (1 + focus * focus - 2 * focus * std::cos(lateness * turn));
}

// Student's t with three degrees of freedom, over the uniform density. Its tails are heavy, since clocks misbehave.
double drift_odds(const Line& a, const Line& b) {
  constexpr double kWidthInDeviations = 2.72;
  const double variance = kDriftScatter * kDriftScatter + a.drift_error * a.drift_error + b.drift_error * b.drift_error;
  const double falloff = 1 + (a.drift - b.drift) * (a.drift - b.drift) / (3 * variance);
  return std::max(1.0, kFreeDriftRange / (kWidthInDeviations * std::sqrt(variance))) / (falloff * falloff);
}

}  // namespace

Kinship kinship(const Camera& head, const Camera& other) {
  const double period = common_period(head, other) * (1 + head.line.drift);
  const double apart = to_seconds(other.line.origin - head.line.origin);
  const double lateness = lateness_of(head, other);
  const Duration stray = std::max({head.bound, other.bound, kBestBound}) - kBestBound;
  const double usual = head.agent == other.agent ? kOneClockScatter : kPhaseScatter + to_seconds(stray);
  const double scatter = usual + head.line.drift_error * std::abs(apart);
  return {lateness,
          phase_odds(lateness, scatter, period) * drift_odds(head.line, other.line) * std::min(other.credence, 1.0)};
}

bool surely_keep_step(const Camera& head, const Camera& other) { return kinship(head, other).odds >= kSureOdds; }

bool is_vouched_for(const Camera& camera, std::span<const Camera> family) {
  return camera.credence > 1 || std::ranges::any_of(family, [&](const Camera& other) {
           if (&other == &camera) return false;
           const Kinship kin = kinship(camera, other);
           return kin.odds * std::min(camera.credence, 1.0) >= kSureOdds && std::abs(kin.lateness) < 2 * kPhaseScatter;
         });
}

}  // namespace framealign::beat
