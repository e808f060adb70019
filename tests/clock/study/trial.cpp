#include "clock/study/trial.h"

#include <numbers>
#include <queue>

#include "clock/estimator.h"
#include "scenario/random.h"

namespace framealign::study {
namespace {

using namespace timing;

constexpr double kReadingInterval = 0.25;
constexpr double kHandoverAt = 60;
constexpr double kHandoverSilence = 2;
constexpr double kStepAt = 600;

MachineTime machine_time(double time) { return MachineTime(10h) + from_seconds(time); }

// The true offset, as a function of the seconds since the trouble began.
class TrueOffset {
 public:
  TrueOffset(const Condition& condition, Random& random)
      : condition_(condition),
        sign_(random.chance(0.5) ? 1 : -1),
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
    if (time < 0) return delay_ms * kMs;
    if (is_congested(time) && !finds_no_queue) delay_ms += floor_ms(time) + queue_ms_ * queue_share();
    return delay_ms * kMs + time * kPpm * (direction_ == up ? condition_.up_creep_ppm : condition_.down_creep_ppm);
  }

 private:
  double exponential() { return -std::log(1 - random_.fraction()); }

  bool is_congested(double time) const {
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

class Trial {
 public:
  Trial(const Condition& condition, uint64_t seed) : condition_(condition), random_(seed, "clock study") {}

  Score run() {
    const int readings_a_second = static_cast<int>(1 / kReadingInterval);
    for (int index = 1; now_ < condition_.scored_s; ++index) {
      now_ = index * kReadingInterval - condition_.clean_s;
      exchange_probes();
      if (now_ > 0) score_reading();
      if (index % readings_a_second == 0 && estimator_) estimator_->end_second(machine_time(now_));
    }
    score_.on_share_sum = 1 - lapsed_s_ / condition_.scored_s;
    score_.wrong_seeds = score_.wrong_s > 0 ? 1 : 0;
    return score_;
  }

 private:
  struct ReturnsLater {
    bool operator()(const RoundTrip& a, const RoundTrip& b) const { return a.returned > b.returned; }
  };

  void exchange_probes() {
    while (next_probe_ < now_) {
      send_probe(next_probe_);
      next_probe_ += to_seconds(probe_interval(estimator_ && estimator_->calm())) * random_.between(0.5, 1.5);
    }
    for (; !in_flight_.empty() && in_flight_.top().returned <= machine_time(now_); in_flight_.pop()) {
      receive(in_flight_.top());
    }
  }

  void send_probe(double sent) {
    if (sent > 0) score_.probe_rate_sum += 1 / condition_.scored_s;
    const bool finds_no_queue = random_.chance(condition_.clean_share);
    const double answered = sent + legs_[up].draw(sent, finds_no_queue);
    const double returned = answered + legs_[down].draw(sent, finds_no_queue);
    if (sent > 0 && random_.chance(condition_.loss)) return;
    if (condition_.handover && returned >= kHandoverAt && sent < kHandoverAt + kHandoverSilence) return;
    const ClusterTime stamp = truth_.cluster_time(answered);
    in_flight_.push({machine_time(sent), stamp, stamp, machine_time(returned)});
  }

  void receive(const RoundTrip& trip) {
    if (!estimator_) {
      Assumptions assumptions;
      if (condition_.declared_ms) assumptions.declared_asymmetry = from_ms(*condition_.declared_ms);
      estimator_.emplace(assumptions, trip);
      return;
    }
    if (condition_.handover && !heard_of_handover_ && trip.sent >= machine_time(kHandoverAt)) {
      heard_of_handover_ = true;
      estimator_->allow_for_handover(kHandoverAllowance, 30 * kPpm);
    }
    estimator_->add(trip);
  }

  void score_reading() {
    const Estimate estimate = estimator_->at(machine_time(now_));
    const double error_ms = to_ms(abs(estimate.time - truth_.cluster_time(now_)));
    score_.any_error_ms = std::max(score_.any_error_ms, error_ms);
    if (!estimate.certified) {
      lapsed_s_ += kReadingInterval;
      score_.first_lapse_s = std::min(score_.first_lapse_s, now_);
      return;
    }
    const Duration allowance = condition_.handover && !heard_of_handover_ ? kHandoverAllowance : 0ms;
    score_.error_ms = std::max(score_.error_ms, error_ms);
    score_.bound_ms = std::max(score_.bound_ms, to_ms(estimate.bound));
    if (error_ms > to_ms(estimate.bound + allowance)) score_.out_of_bound_seeds = 1;
    if (error_ms > condition_.target.value_or(Target{}).error_ms) score_.wrong_s += kReadingInterval;
  }

  const Condition& condition_;
  Random random_;
  TrueOffset truth_{condition_, random_};
  double round_trip_ms_ = random_.within(condition_.round_trip_ms);
  double asymmetry_ms_ = random_.between(-condition_.asymmetry_ms, condition_.asymmetry_ms);
  std::array<Leg, 2> legs_{Leg(condition_, random_, up, (round_trip_ms_ + asymmetry_ms_) / 2),
                           Leg(condition_, random_, down, (round_trip_ms_ - asymmetry_ms_) / 2)};

  double now_ = -condition_.clean_s;
  double next_probe_ = now_;
  std::priority_queue<RoundTrip, std::vector<RoundTrip>, ReturnsLater> in_flight_;
  std::optional<Estimator> estimator_;
  bool heard_of_handover_ = false;
  double lapsed_s_ = 0;
  Score score_{.seeds = 1};
};

}  // namespace

void Score::add(const Score& other) {
  seeds += other.seeds;
  error_ms = std::max(error_ms, other.error_ms);
  bound_ms = std::max(bound_ms, other.bound_ms);
  any_error_ms = std::max(any_error_ms, other.any_error_ms);
  on_share_sum += other.on_share_sum;
  first_lapse_s = std::min(first_lapse_s, other.first_lapse_s);
  out_of_bound_seeds += other.out_of_bound_seeds;
  wrong_seeds += other.wrong_seeds;
  wrong_s = std::max(wrong_s, other.wrong_s);
  probe_rate_sum += other.probe_rate_sum;
}

bool Score::meets(const Target& target) const {
  return wrong_s <= target.wrong_s && on_share() >= target.on_share && !(target.in_bound && out_of_bound_seeds > 0);
}

Score run_trial(const Condition& condition, uint64_t seed) { return Trial(condition, seed).run(); }

}  // namespace framealign::study
