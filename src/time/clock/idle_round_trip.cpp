#include "time/clock/idle_round_trip.h"

namespace framealign::timing {
namespace {

// Above a sharp floor in each direction, the eleventh least is over twice as high as the least 19 times in 20.
constexpr size_t kLeastKept = 11;
constexpr size_t kLeastIdleSeconds = 3;
// These limit `Second::spread`, which is a third of an even jitter.
constexpr double kMostSpread = 3 * kMs;
constexpr double kMostLopsided = 1 * kMs;
constexpr double kMostFloorMove = 1 * kMs;
constexpr double kMostRounding = 1 * kMs;

// Only a queue in one direction makes a clock wrong, and its jitter is as lopsided as its depth.
bool looks_idle(const Second& second) {
  const auto [smoother, rougher] = std::ranges::minmax(second.spread);
  return rougher < std::min(smoother + kMostLopsided, kMostSpread);
}

}  // namespace

double least_delay_of(double idle_round_trip, std::optional<Duration> declared_asymmetry) {
  if (!declared_asymmetry) return 0;
  return std::max(0.0, (idle_round_trip - to_seconds(*declared_asymmetry)) / 2 - kIdleSlack);
}

void IdleRoundTrip::add(double round_trip) {
  least_.insert(std::ranges::upper_bound(least_, round_trip), round_trip);
  if (least_.size() > kLeastKept) least_.pop_back();
  if (doubt_) doubt_ = std::min(*doubt_, least_.back() - least_.front());
}

bool IdleRoundTrip::end_second(const Second& second) {
  if (value()) return false;
  if (!looks_idle(second)) {
    idle_seconds_.clear();
    return std::isfinite(second.round_trip);
  }
  idle_seconds_.push_back(second.least_round_trip);
  if (idle_seconds_.size() > kLeastIdleSeconds) idle_seconds_.pop_front();
  // Another sender's TCP fills a queue smoothly, but keeps changing its depth.
  const auto [lowest, highest] = std::ranges::minmax(idle_seconds_);
  const bool holds_still = highest - lowest < std::max(kMostFloorMove, second.spread[up] + second.spread[down]);
  if (holds_still && idle_seconds_.size() == kLeastIdleSeconds && least_.size() == kLeastKept) {
    doubt_ = least_.back() - least_.front();
  }
  return false;
}

bool IdleRoundTrip::is_declared() const {
  return declared_ && (least_.empty() || least_.front() > to_seconds(*declared_) - kMostRounding);
}

std::optional<double> IdleRoundTrip::value() const {
  if (is_declared()) return std::min(to_seconds(*declared_), least_.empty() ? to_seconds(*declared_) : least_.front());
  if (!doubt_) return {};
  return least_.front() - *doubt_;
}

}  // namespace framealign::timing
