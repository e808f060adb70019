#include "time/beat/camera.h"

#include <cmath>
#include <numeric>
#include <ranges>

namespace framealign::beat {
namespace {

constexpr double kSameHouseDrift = 3e-6;
constexpr double kTroubledClockDrift = 25e-6;
constexpr double kSureDeviations = 4;
constexpr double kLikelyDeviations = 3;
constexpr Duration kStampNoise = 600us;  // between two cameras on short paths: their anchors, clocks and young fits

bool drifts_are_within(const Line& a, const Line& b, double slack, double deviations = kSureDeviations) {
  return std::abs(a.drift - b.drift) <= slack + deviations * std::hypot(a.drift_error, b.drift_error);
}

bool agree_in_phase(const Camera& head, const Camera& other) {
  const double carried = head.line.drift_error * std::abs(to_seconds(other.line.origin - head.line.origin));
  const Duration paths = head.agent == other.agent ? 0ns : path_doubt_of(head.bound) + path_doubt_of(other.bound);
  return std::abs(lateness_of(head, other)) <= to_seconds(kStampNoise + paths) + carried;
}

}  // namespace

double common_period(const Camera& a, const Camera& b) {
  if (a.tempo.family == b.tempo.family) {
    return period_in_seconds(a.tempo.family, std::max({0, a.tempo.level, b.tempo.level}));
  }
  const uint64_t common = std::gcd(uint64_t{a.rate.seconds} * b.rate.frames, uint64_t{b.rate.seconds} * a.rate.frames);
  return static_cast<double>(common) / a.rate.frames / b.rate.frames;
}

double lateness_of(const Camera& head, const Camera& other) {
  return std::remainder(to_seconds(other.line.origin - head.line.origin),
                        common_period(head, other) * (1 + head.line.drift));
}

bool agree_in_rate(const Line& a, const Line& b) { return drifts_are_within(a, b, kSameHouseDrift); }

bool are_in_step(const Camera& head, const Camera& other) {
  return drifts_are_within(head.line, other.line, kSameHouseDrift, kLikelyDeviations) && agree_in_phase(head, other);
}

bool may_be_in_step(const Camera& head, const Camera& other) {
  return drifts_are_within(head.line, other.line, kTroubledClockDrift) && agree_in_phase(head, other);
}

void believe_declarations(std::span<Camera> family) {
  for (Camera& camera : family) {
    if (!is_declared_genlocked(camera)) continue;
    auto siblings = family | std::views::filter([&](const Camera& other) {
                      return &other != &camera && other.agent == camera.agent && is_declared_genlocked(other);
                    });
    camera.believed = siblings.empty() ||
                      std::ranges::any_of(siblings, [&](const Camera& other) { return may_be_in_step(camera, other); });
  }
}

}  // namespace framealign::beat
