#include "clock/study/network.h"

#include <numbers>

#include "testbed/scenario/random.h"

namespace framealign::study {
namespace {

using namespace timing;

constexpr double kHandoverSilence = 2;
constexpr double kStepAt = 600;

// The true offset, as a function of the seconds since the trouble began.
class TrueOffset {
 public:
  TrueOffset(const Condition& condition, Random& random, double sign)
      : condition_(condition),
        sign_(sign),
        rate_((random.between(-200, 200) - random.between(-200, 200)) * kPpm),
        jump_(random.between(-200, 200) * kUs),
        rate_jump_(random.between(-1, 1) * kPpm),
        step_at_(kStepAt + random.fraction()) {
    for (Wander& wander : wanders_) wander = {2 * std::numbers::pi / random.between(300, 1200), random.between(0, 7)};
  }

  ClusterTime cluster_time(double time) const { return ClusterTime(500h) + from_seconds(time + at(time)); }

 private:
  struct Wander {
    double speed;
    double phase;
  };

  double at(double time) const {
    double offset = rate_ * time;
    for (const Wander& wander : wanders_) offset += kPpm * std::sin(wander.speed * time + wander.phase) / wander.speed;
    const double changing = std::max(0.0, time - condition_.change_at_s);
    const double ramp = std::min(changing, condition_.change_for_s);
    offset += sign_ * condition_.change_ppm * kPpm * (ramp * ramp / 2 / condition_.change_for_s + changing - ramp);
    if (condition_.handover && time >= kHandoverAt) offset += jump_ + rate_jump_ * (time - kHandoverAt);
    return time > step_at_ ? offset + sign_ * condition_.step_ms * kMs : offset;
  }

  const Condition& condition_;
  double sign_;
  double rate_;
  double jump_;
  double rate_jump_;
  double step_at_;
  std::array<Wander, 2> wanders_{};
};

// One direction's delay.
class Leg {
 public:
  Leg(const Condition& condition, Random& random, Direction direction, double idle_ms)
      : condition_(condition),
        random_(random),
        direction_(direction),
        idle_ms_(idle_ms),
        queue_ms_(random.within(condition.queue_ms)),
        from_{0, random.within(condition.floor_ms)},
        to_(from_) {}

  double draw(double time, bool finds_no_queue) {
    double delay_ms = idle_ms_ + condition_.noise_ms * exponential();
    if (random_.chance(0.02)) delay_ms += random_.between(0, 3);
    if (condition_.handover && time >= kHandoverAt) delay_ms += 0.1;
    if (const double jitter_ms = condition_.jitter_ms[direction_]; jitter_ms > 0) delay_ms += jitter_ms * queue_share();
    if (time < condition_.trouble_from_s || time > condition_.trouble_until_s) return delay_ms * kMs;
    if (is_congested(time) && !finds_no_queue) delay_ms += floor_ms(time) + queue_ms_ * queue_share();
    return delay_ms * kMs + time * kPpm * (direction_ == up ? condition_.up_creep_ppm : condition_.down_creep_ppm);
  }

 private:
  double exponential() { return -std::log(1 - random_.fraction()); }

  bool is_congested(double time) const {
    if (direction_ == down && (time < condition_.down_during_s.low || time > condition_.down_during_s.high))
      return false;
    if (condition_.congested == Congested::alternating) return static_cast<int>(time / 120) % 2 == direction_;
    return condition_.congested == Congested::both ||
           condition_.congested == (direction_ == up ? Congested::up : Congested::down);
  }

  double floor_ms(double time) {
    const double walk = condition_.walk_ms;
    if (condition_.floor_moves_s.high > 0 && time >= to_.time) {
      from_ = {time, to_.value};
      to_ = {time + random_.within(condition_.floor_moves_s),
             walk > 0 ? std::clamp(to_.value + random_.between(-walk, walk), 3.0, 40.0)
                      : random_.within(condition_.floor_ms)};
    }
    return walk > 0 ? std::lerp(from_.value, to_.value, (time - from_.time) / (to_.time - from_.time)) : to_.value;
  }

  double queue_share() {
    switch (condition_.shape) {
      case QueueShape::exponential:
        return exponential() / 2;
      case QueueShape::pareto:
        return (std::pow(1 - random_.fraction(), -1 / 1.5) - 1) / 4;
      case QueueShape::bell:
        return (random_.fraction() + random_.fraction() + random_.fraction() + random_.fraction()) / 4;
      case QueueShape::uniform:
        break;
    }
    return random_.fraction();
  }

  const Condition& condition_;
  Random& random_;
  Direction direction_;
  double idle_ms_;
  double queue_ms_;
  Point from_;
  Point to_;
};

class DrawnNetwork final : public Network {
 public:
  DrawnNetwork(const Condition& condition, uint64_t seed)
      : condition_(condition), random_(seed, "network"), truth_(condition, random_, seed % 2 == 0 ? 1 : -1) {}

  std::optional<RoundTrip> probe(double sent) override {
    const bool finds_no_queue = random_.chance(condition_.clean_share);
    const double answered = sent + legs_[up].draw(sent, finds_no_queue);
    const double returned = answered + legs_[down].draw(sent, finds_no_queue);
    if (sent > 0 && random_.chance(condition_.loss)) return {};
    if (condition_.handover && returned >= kHandoverAt && sent < kHandoverAt + kHandoverSilence) return {};
    const ClusterTime stamp = truth_.cluster_time(answered);
    return RoundTrip{machine_time(sent), stamp, stamp, machine_time(returned)};
  }

  ClusterTime true_time(double time) const override { return truth_.cluster_time(time); }

 private:
  const Condition& condition_;
  Random random_;
  TrueOffset truth_;
  double round_trip_ms_ = random_.within(condition_.round_trip_ms);
  double asymmetry_ms_ = random_.between(-condition_.asymmetry_ms, condition_.asymmetry_ms);
  std::array<Leg, 2> legs_{Leg(condition_, random_, up, (round_trip_ms_ + asymmetry_ms_) / 2),
                           Leg(condition_, random_, down, (round_trip_ms_ - asymmetry_ms_) / 2)};
};

}  // namespace

std::unique_ptr<Network> Network::draw(const Condition& condition, uint64_t seed) {
  return std::make_unique<DrawnNetwork>(condition, seed);
}

}  // namespace framealign::study
