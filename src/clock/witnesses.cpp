#include "clock/witnesses.h"

namespace framealign::timing {
namespace {

constexpr int kLeastQuietSeconds = 3;
constexpr double kLongestQuietGap = 10;
constexpr double kQuietStep = 500 * kUs;
constexpr double kQuietSlack = 100 * kUs;

constexpr double kCrossCheckSeconds = 120;
constexpr double kRestlessFloor = 1 * kMs;
constexpr double kHiddenCreep = 10 * kPpm;  // by an error in the old course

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

std::optional<Testimony> QuietWitness::observe(const Second& second, const std::optional<Floors>& floors,
                                               const OffsetRange& measured) {
  if (!second.quiet[direction_]) return {};
  const Point leg = second.lowest[direction_];
  const Point reading{leg.time, sign_of(direction_) * leg.value};
  const auto lead_given = [&](const Span& offset) {
    const double age = second.known.time - reading.time;
    const Span then = offset.shifted(-second.known.rate.middle() * age).widened(second.known.rate.half_width() * age);
    return then.shifted(-reading.value).widened(second.node_bound);
  };
  if (continues(reading, second.known.rate)) {
    const Span lead = lead_given(measured.offset());
    if (lead.half_width() + kQuietSlack < lead_.half_width()) lead_ = lead;
  } else {
    const double inherited = std::max(0.0, doubt() - kRestlessFloor / 2);
    *this = QuietWitness(direction_);
    inherited_doubt_ = inherited;
    began_ = second.known.time;
    course_ = OffsetRange(reading.time);
    lead_ = lead_given(second.known.offset);
    reference_rate_ = second.known.best_rate;
  }
  last_ = reading;
  if (!follow(course_, reading, kQuietStep / 2 + second.node_bound)) course_ = OffsetRange(reading.time);
  if (floors && floors->earliest >= began_) cross_check(*floors, second.known.best_rate);
  if (++seconds_ < kLeastQuietSeconds) return {};
  return Testimony{reading.time, lead_.shifted(reading.value).widened(kQuietSlack + second.node_bound),
                   course_.rate().widened(kHiddenCreep)};
}

bool QuietWitness::continues(Point reading, const Span& rate) const {
  const double gap = reading.time - last_.time;
  const double surprise = std::abs(reading.value - last_.value - rate.middle() * gap);
  return seconds_ > 0 && gap < kLongestQuietGap && surprise < kQuietStep + rate.half_width() * gap;
}

// A change in the floors' sum counts against this direction, as fast as its own level leaves the clock's old course.
// It is forgiven if the other floor is seen to move by itself.
void QuietWitness::cross_check(const Floors& floors, double rate) {
  const double least_move = std::max(kRestlessFloor, doubt_ / 2);
  bool other_is_restless = false;
  double doubt = std::abs(floors.sum() - reference_sum_);
  for (const Check& earlier : checks_) {
    const double elapsed = floors.time - earlier.floors.time;
    const auto departure = [&](Direction direction) {
      const double drift = sign_of(direction) * reference_rate_ * elapsed;
      return std::abs(floors.level[direction] - earlier.floors.level[direction] - drift);
    };
    doubt = std::min(doubt, earlier.doubt + departure(direction_) + kHiddenCreep * elapsed);
    other_is_restless |=
        std::min(departure(opposite(direction_)), std::abs(floors.sum() - earlier.floors.sum())) > least_move;
  }
  if (other_is_restless && doubt_ < kRestlessFloor / 2) reference_rate_ = rate;
  if (other_is_restless || checks_.empty()) {
    checks_.clear();
    reference_sum_ = floors.sum();
    doubt = 0;
  }
  doubt_ = doubt;
  checks_.push_back({floors, doubt});
  while (checks_.front().floors.time < floors.time - kCrossCheckSeconds) checks_.pop_front();
}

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
  const auto noise_of = [&](const Floors& some) { return (some.sum() - least_sum_) / 2 + some.node_bound; };
  if (!follow(midway_, {floors.time, midway(floors)}, noise_of(floors) + kFloorSlack)) base_.reset();
  if (!base_ || floors.time - base_->time < kLeastSteadySeconds) return {};

  OffsetRange reading = midway_;
  reading.advance(now);
  const Span lead = base_->offset.shifted(-midway(*base_)).widened(noise_of(*base_));
  return Testimony{now, lead.shifted(reading.offset().middle()).widened(reading.offset().half_width()), reading.rate()};
}

bool FloorWitness::proven() const { return base_ && midway_.now() - base_->time >= kProvenSeconds; }

}  // namespace framealign::timing
