#include "time/clock/witnesses.h"

#include <utility>

namespace framealign::timing {
namespace {

constexpr int kLeastQuietSeconds = 3;
constexpr int kSeasonedSeconds = 20;
constexpr double kLongestQuietGap = 10;
constexpr double kQuietStep = 500 * kUs;
constexpr double kQuietSlack = 100 * kUs;

constexpr double kCrossCheckSeconds = 120;
constexpr double kRestlessFloor = 1 * kMs;
constexpr double kOnsetSeconds = 2.5;  // of a queue, in which some probes still get through clean
constexpr double kWellKnownRate = 20 * kPpm;
constexpr double kUsualWander = 2.2 * kPpm;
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

void Straying::note_reading(Point reading) {
  const double elapsed = reading.time - start_.time;
  const double departure = std::abs(reading.value - start_.value - rate_ * elapsed);
  // Past what two crystals' wander explains, all of it soon counts: the wander may have been the other way.
  constexpr double kSteepness = 6;
  beyond_wander_ = std::clamp(kSteepness * (departure - kUsualWander * elapsed), 0.0, departure);
  // A young clock has no course to speak of, and a queue that grows evenly could pass for one.
  beyond_wander_ += std::max(0.0, rate_bound_ - kWellKnownRate) * elapsed;
}

// Floors that have moved vouch for nothing: they may have been cancelling each other before.
double Straying::doubt() const {
  if (!sums_ || 2 * sums_->half_width() > kSteadySum) return beyond_wander_;
  return std::min(beyond_wander_, before_floors_ + 2 * sums_->half_width());
}

void Straying::note_floors(const Floors& floors) {
  if (floors.earliest < start_.time + kOnsetSeconds) return;
  const Span sum = Span{}.shifted(floors.sum());
  if (!sums_) before_floors_ = beyond_wander_;
  sums_ = sum.hull(sums_.value_or(sum));
}

std::optional<Testimony> QuietWitness::observe(const Second& second, const std::optional<Floors>& floors,
                                               const Span& measured) {
  if (!second.quiet[direction_]) {
    if (doubt() > kQuietSlack && measured.half_width() < lead_.half_width() + doubt()) *this = QuietWitness(direction_);
    return {};
  }
  const Point leg = second.lowest[direction_];
  const Point reading{leg.time, sign_of(direction_) * leg.value};
  if (!continues(reading, second.known.rate)) begin_run(reading, second);
  last_ = reading;
  ++seconds_;
  straying_->note_reading(reading);
  if (!follow(course_, reading, kQuietStep / 2 + second.node_bound)) course_ = OffsetRange(reading.time);
  if (floors && floors->earliest >= began_) cross_check(*floors);
  settle_doubt(lead_given(measured, reading, second), second.known);
  if (seconds_ < kLeastQuietSeconds) return {};
  // Over a few seconds, one small step in the delay looks like a rate that is 100 ppm out.
  const Span rate = seasoned() ? course_.rate().widened(kHiddenCreep) : Span{}.widened(kMaxRate);
  return Testimony{reading.time, lead_.shifted(reading.value).widened(kQuietSlack + second.node_bound), rate};
}

// Where round trips limit the lead better than it was known with its doubt, they replace the doubt.
void QuietWitness::settle_doubt(const Span& measured_lead, const Known& known) {
  const double excess = measured_lead.reach_from(lead_.middle()) - lead_.half_width() - kQuietSlack;
  if (measured_lead.half_width() + kQuietSlack < lead_.half_width()) {
    lead_ = measured_lead;
  } else if (excess <= doubt()) {
    lead_ = lead_.widened(std::max(excess, 0.0));
  } else {
    return;
  }
  inherited_doubt_ = doubt_ = 0;
  checks_.clear();
  straying_ = Straying(last_, known);
}

// What is known may rest on the last run, so this one takes on its doubt, and is held to the same course.
void QuietWitness::begin_run(Point reading, const Second& second) {
  inherited_doubt_ = doubt();
  doubt_ = 0;
  checks_.clear();
  straying_ = straying_.value_or(Straying(reading, second.known));
  straying_->restart(reading);
  seconds_ = 0;
  began_ = second.known.time;
  course_ = OffsetRange(reading.time);
  lead_ = lead_given(second.known.offset, reading, second);
}

double QuietWitness::doubt() const {
  const bool has_spoken = seconds_ >= kLeastQuietSeconds && straying_;
  return inherited_doubt_ + (has_spoken ? std::max(doubt_, straying_->doubt()) : 0);
}

bool QuietWitness::seasoned() const { return seconds_ >= kSeasonedSeconds; }

Span QuietWitness::lead_given(const Span& offset, Point reading, const Second& second) {
  const double age = second.known.time - reading.time;
  const Span then = offset.shifted(-second.known.rate.middle() * age).widened(second.known.rate.half_width() * age);
  return then.shifted(-reading.value).widened(second.node_bound);
}

bool QuietWitness::continues(Point reading, const Span& rate) const {
  const double gap = reading.time - last_.time;
  const double surprise = std::abs(reading.value - last_.value - rate.middle() * gap);
  return seconds_ > 0 && gap < kLongestQuietGap && surprise < kQuietStep + rate.half_width() * gap;
}

// A change in the floors' sum counts against this direction, as fast as its own level leaves the clock's old course.
// It is forgiven if the other floor is seen to move by itself.
void QuietWitness::cross_check(const Floors& floors) {
  const double least_move = std::max(kRestlessFloor, doubt_ / 2);
  bool other_is_restless = false;
  double doubt = std::abs(floors.sum() - reference_sum_);
  for (const Check& earlier : checks_) {
    const double elapsed = floors.time - earlier.floors.time;
    const auto departure = [&](Direction direction) {
      const double drift = sign_of(direction) * straying_->rate() * elapsed;
      return std::abs(floors.level[direction] - earlier.floors.level[direction] - drift);
    };
    doubt = std::min(doubt, earlier.doubt + departure(direction_) + kHiddenCreep * elapsed);
    other_is_restless |=
        std::min(departure(opposite(direction_)), std::abs(floors.sum() - earlier.floors.sum())) > least_move;
  }
  if (other_is_restless || checks_.empty()) {
    checks_.clear();
    reference_sum_ = floors.sum();
    doubt = 0;
  }
  doubt_ = doubt;
  checks_.push_back({floors, doubt});
  while (checks_.front().floors.time < floors.time - kCrossCheckSeconds) checks_.pop_front();
  straying_->note_floors(floors);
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
