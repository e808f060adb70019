#include "clock/study/trial.h"

#include <queue>

#include "clock/study/network.h"
#include "testbed/scenario/random.h"

namespace framealign::study {
namespace {

using namespace timing;

constexpr double kReadingInterval = 0.25;

class Trial {
 public:
  Trial(const Condition& condition, uint64_t seed)
      : condition_(condition), random_(seed, "probes"), network_(Network::draw(condition, seed)) {}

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
    if (const auto trip = network_->probe(sent)) in_flight_.push(*trip);
  }

  void receive(const RoundTrip& trip) {
    if (!estimator_) {
      std::optional<Duration> declared_asymmetry;
      if (condition_.declared_ms) declared_asymmetry = from_ms(*condition_.declared_ms);
      estimator_.emplace(declared_asymmetry, trip);
      return;
    }
    if (condition_.handover && !heard_of_handover_ && trip.sent >= machine_time(kHandoverAt)) {
      heard_of_handover_ = true;
      estimator_->allow_for_handover(kHandoverAllowance, 30 * kPpm, 30 * kPpm);
    }
    estimator_->add(trip);
  }

  void score_reading() {
    const Estimate estimate = estimator_->at(machine_time(now_));
    const double error_ms = to_ms(abs(estimate.time - network_->true_time(now_)));
    score_.any_error_ms = std::max(score_.any_error_ms, error_ms);
    if (!estimate.certified) {
      lapsed_s_ += kReadingInterval;
      score_.first_lapse_s = std::min(score_.first_lapse_s, now_);
      return;
    }
    const Duration allowance = condition_.handover && !heard_of_handover_ ? kHandoverAllowance : 0ms;
    score_.error_ms = std::max(score_.error_ms, error_ms);
    score_.bound_ms = std::max(score_.bound_ms, to_ms(estimate.bound));
    score_.out_by_ms = std::max(score_.out_by_ms, error_ms - to_ms(estimate.bound + allowance));
    if (score_.out_by_ms > 0) score_.out_of_bound_seeds = 1;
    if (error_ms > condition_.target.value_or(Target{}).error_ms) score_.wrong_s += kReadingInterval;
  }

  const Condition& condition_;
  Random random_;
  std::unique_ptr<Network> network_;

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
  out_by_ms = std::max(out_by_ms, other.out_by_ms);
  wrong_seeds += other.wrong_seeds;
  wrong_s = std::max(wrong_s, other.wrong_s);
  probe_rate_sum += other.probe_rate_sum;
}

bool Score::meets(const Target& target) const {
  return wrong_s <= target.wrong_s && on_share() >= target.on_share && !(target.in_bound && out_of_bound_seeds > 0);
}

Score run_trial(const Condition& condition, uint64_t seed) { return Trial(condition, seed).run(); }

}  // namespace framealign::study
