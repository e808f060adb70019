#include "time/clock/witnesses.h"

namespace framealign::timing {
namespace {

constexpr double kLeastSum = 2 * kMs;  // lower floors are only the odd clean probe, which needs no witness
constexpr double kSteadySum = 1.3 * kMs;
constexpr double kSumStep = 500 * kUs;  // from one second to the next
constexpr double kLeastSteadySeconds = 9;
constexpr double kProvenSeconds = 120;
constexpr double kFloorSlack = 150 * kUs;

// Takes in a reading that is good to within `slack`. False if it contradicts the earlier ones.
bool follow(OffsetRange& course, Point reading, double slack) {
  course.advance(reading.time);
  return std::ranges::none_of(kDirections, [&](Direction direction) {
    const Point limit{reading.time, sign_of(direction) * reading.value + slack};
    return course.narrow(direction, limit) == OffsetRange::Outcome::contradiction;
  });
}

double midway(const Floors& floors) { return (floors.level[up] - floors.level[down]) / 2; }

}  // namespace

FloorWitness::Change FloorWitness::change_in(const Floors& floors) const {
  if (!base_ || std::max(most_sum_, floors.sum()) - std::min(least_sum_, floors.sum()) <= kSteadySum)
    return Change::none;
  return std::abs(floors.sum() - last_sum_) > kSumStep ? Change::stepped : Change::wandered;
}

std::optional<Testimony> FloorWitness::observe(const Floors& floors, double now) {
  if (floors.earliest < not_before_ || (!base_ && floors.sum() < kLeastSum)) return {};
  if (!base_) {
    base_ = floors;
    midway_ = OffsetRange(floors.time);
    least_sum_ = most_sum_ = floors.sum();
  }
  last_sum_ = floors.sum();
  least_sum_ = std::min(least_sum_, floors.sum());
  most_sum_ = std::max(most_sum_, floors.sum());

  // Whatever the sum is above its least may belong to either floor. The lead cancels out of the reading's own rate.
  const auto noise_of = [&](const Floors& some) { return (some.sum() - least_sum_ + some.blur) / 2 + some.node_bound; };
  if (!follow(midway_, {floors.time, midway(floors)}, noise_of(floors) + kFloorSlack)) base_.reset();
  if (!base_ || floors.time - base_->time < kLeastSteadySeconds) return {};

  OffsetRange reading = midway_;
  reading.advance(now);
  const Span lead = base_->offset.shifted(-midway(*base_)).widened(noise_of(*base_));
  return Testimony{now, lead.shifted(reading.offset().middle()).widened(reading.offset().half_width()), reading.rate()};
}

bool FloorWitness::proven() const { return base_ && midway_.now() - base_->time >= kProvenSeconds; }

}  // namespace framealign::timing
