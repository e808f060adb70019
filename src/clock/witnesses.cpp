#include "clock/witnesses.h"

namespace framealign::timing {
namespace {

constexpr int kLeastQuietSeconds = 3;
constexpr double kLongestQuietGap = 10;
constexpr double kQuietStep = 200 * kUs;
constexpr double kQuietSlack = 100 * kUs;

constexpr double kCrossCheckSeconds = 60;
constexpr double kRestlessFloor = 1 * kMs;

constexpr double kSteadySum = 1.3 * kMs;
constexpr double kLeastSteadySeconds = 9;
constexpr double kProvenSeconds = 120;
constexpr double kFloorSlack = 150 * kUs;

Span shifted(const Span& span, double amount) { return {{span.most[up] + amount, span.most[down] - amount}}; }

double midway(const Floors& floors) { return (floors.level[up] - floors.level[down]) / 2; }

}  // namespace

std::optional<Testimony> QuietWitness::observe(const Second& second, const std::optional<Floors>& floors,
                                               const Span& rate) {
  if (!second.quiet[direction_]) return {};
  const Point leg = second.lowest[direction_];
  const Point reading{leg.time, sign_of(direction_) * leg.value};
  if (!continues(reading, rate)) {
    *this = QuietWitness(direction_);
    const double age = second.end - reading.time;
    lead_ = shifted(second.offset, -reading.value - rate.middle() * age);
    lead_.widen(rate.half_width() * age + second.node_bound);
    reference_rate_ = rate.middle();
  }
  last_ = reading;
  if (floors) cross_check(*floors, rate.middle());
  if (seconds_ < kLeastQuietSeconds && ++seconds_ < kLeastQuietSeconds) return {};

  Testimony testimony{reading.time, shifted(lead_, reading.value)};
  testimony.offset.widen(kQuietSlack + second.node_bound + doubt_);
  return testimony;
}

bool QuietWitness::continues(Point reading, const Span& rate) const {
  const double gap = reading.time - last_.time;
  const double surprise = std::abs(reading.value - last_.value - rate.middle() * gap);
  return seconds_ > 0 && gap < kLongestQuietGap && surprise < kQuietStep + rate.half_width() * gap;
}

// A change in the floors' sum counts against this direction, unless the other floor is seen to move by itself.
void QuietWitness::cross_check(const Floors& floors, double rate) {
  const Direction other = opposite(direction_);
  const bool other_is_restless = std::ranges::any_of(recent_floors_, [&](const Floors& earlier) {
    const double drift = sign_of(other) * reference_rate_ * (floors.time - earlier.time);
    return std::abs(floors.sum() - earlier.sum()) > kRestlessFloor &&
           std::abs(floors.level[other] - earlier.level[other] - drift) > kRestlessFloor;
  });
  if (other_is_restless) {
    recent_floors_.clear();
    if (doubt_ < kRestlessFloor / 2) reference_rate_ = rate;
  }
  if (recent_floors_.empty()) reference_sum_ = floors.sum();
  recent_floors_.push_back(floors);
  while (recent_floors_.front().time < floors.time - kCrossCheckSeconds) recent_floors_.pop_front();
  doubt_ = std::abs(floors.sum() - reference_sum_);
}

std::optional<Testimony> FloorWitness::observe(const std::optional<Floors>& floors) {
  if (!floors) return {};
  newest_ = floors->time;
  least_sum_ = std::min(least_sum_, floors->sum());
  most_sum_ = std::max(most_sum_, floors->sum());
  if (!base_ || most_sum_ - least_sum_ > kSteadySum) {
    base_ = floors;
    least_sum_ = most_sum_ = floors->sum();
  }
  if (newest_ - base_->time < kLeastSteadySeconds) return {};

  Testimony testimony{floors->time, shifted(base_->offset, midway(*floors) - midway(*base_))};
  const double unexplained = (floors->sum() + base_->sum()) / 2 - least_sum_;
  testimony.offset.widen(kFloorSlack + unexplained + base_->node_bound + floors->node_bound);
  return testimony;
}

bool FloorWitness::proven() const { return base_ && newest_ - base_->time >= kProvenSeconds; }

}  // namespace framealign::timing
