#include "clock/witnesses.h"

namespace framealign::timing {
namespace {

constexpr int kLeastQuietSeconds = 3;
constexpr double kLongestQuietGap = 10;
constexpr double kQuietStep = 500 * kUs;
constexpr double kQuietSlack = 100 * kUs;

constexpr double kCrossCheckSeconds = 120;
constexpr double kRestlessFloor = 1 * kMs;

constexpr double kSteadySum = 1.3 * kMs;
constexpr double kLeastSteadySeconds = 9;
constexpr double kProvenSeconds = 120;
constexpr double kFloorSlack = 150 * kUs;

double midway(const Floors& floors) { return (floors.level[up] - floors.level[down]) / 2; }

}  // namespace

std::optional<Testimony> QuietWitness::observe(const Second& second, const std::optional<Floors>& floors,
                                               const OffsetRange& measured) {
  if (!second.quiet[direction_]) return {};
  const Point leg = second.lowest[direction_];
  const Point reading{leg.time, sign_of(direction_) * leg.value};
  const auto lead_given = [&](const Span& offset) {
    const double age = second.end - reading.time;
    const Span then = offset.shifted(-second.rate.middle() * age).widened(second.rate.half_width() * age);
    return then.shifted(-reading.value).widened(second.node_bound);
  };
  if (continues(reading, second.rate)) {
    lead_ = lead_.overlap(lead_given(measured.offset()).widened(kQuietSlack + doubt_));
  } else {
    *this = QuietWitness(direction_);
    began_ = second.end;
    lead_ = lead_given(second.offset);
    reference_rate_ = second.best_rate;
  }
  last_ = reading;
  if (floors && floors->earliest >= began_) cross_check(*floors, second.best_rate);
  if (seconds_ < kLeastQuietSeconds && ++seconds_ < kLeastQuietSeconds) return {};
  return Testimony{reading.time, lead_.shifted(reading.value).widened(kQuietSlack + second.node_bound)};
}

bool QuietWitness::continues(Point reading, const Span& rate) const {
  const double gap = reading.time - last_.time;
  const double surprise = std::abs(reading.value - last_.value - rate.middle() * gap);
  return seconds_ > 0 && gap < kLongestQuietGap && surprise < kQuietStep + rate.half_width() * gap;
}

// A change in the floors' sum counts against this direction, unless the other floor is seen to move by itself.
void QuietWitness::cross_check(const Floors& floors, double rate) {
  const Direction other = opposite(direction_);
  const double least_move = std::max(kRestlessFloor, doubt_ / 2);
  const bool other_is_restless = std::ranges::any_of(recent_floors_, [&](const Floors& earlier) {
    const double drift = sign_of(other) * reference_rate_ * (floors.time - earlier.time);
    return std::abs(floors.sum() - earlier.sum()) > least_move &&
           std::abs(floors.level[other] - earlier.level[other] - drift) > least_move;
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

bool FloorWitness::is_refuted_by(const Floors& floors) const {
  return base_ && std::max(most_sum_, floors.sum()) - std::min(least_sum_, floors.sum()) > kSteadySum;
}

std::optional<Testimony> FloorWitness::observe(const Floors& floors, double now) {
  if (!base_) {
    base_ = floors;
    midway_ = OffsetRange(floors.time);
    least_sum_ = most_sum_ = floors.sum();
  }
  least_sum_ = std::min(least_sum_, floors.sum());
  most_sum_ = std::max(most_sum_, floors.sum());

  // Whatever the sum is above its least may belong to either floor. The lead cancels out of the reading's own rate.
  const auto noise_of = [&](const Floors& some) { return (some.sum() - least_sum_) / 2 + some.node_bound; };
  midway_.advance(floors.time);
  for (const Direction direction : kDirections) {
    const Point limit{floors.time, sign_of(direction) * midway(floors) + noise_of(floors) + kFloorSlack};
    if (midway_.narrow(direction, limit) == OffsetRange::Outcome::contradiction) base_.reset();
  }
  if (!base_ || floors.time - base_->time < kLeastSteadySeconds) return {};

  OffsetRange reading = midway_;
  reading.advance(now);
  const Span lead = base_->offset.shifted(-midway(*base_)).widened(noise_of(*base_));
  return Testimony{now, lead.shifted(reading.offset().middle()).widened(reading.offset().half_width()), reading.rate()};
}

bool FloorWitness::proven() const { return base_ && midway_.now() - base_->time >= kProvenSeconds; }

}  // namespace framealign::timing
