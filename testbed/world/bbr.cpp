#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "testbed/world/congestion_control.h"

// The first version of BBR, which is the one in Linux, without its detection of policers.
namespace framealign::sim {
namespace {

constexpr double kStartupGain = 2.885;
constexpr double kWindowGain = 2;
constexpr auto kGainCycle = std::to_array<double>({1.25, 0.75, 1, 1, 1, 1, 1, 1});
constexpr double kPacingMargin = 0.99;
constexpr double kLeastWindow = 4;
constexpr size_t kRoundsRemembered = 10;
constexpr int kFlatRoundsToEndStartup = 3;
constexpr double kGrowthInStartup = 1.25;
constexpr Duration kRoundTripRemembered = 10s;
constexpr Duration kRoundTripProbe = 200ms;
constexpr double kMostAggregationSeconds = 0.1;
constexpr double kBurstSeconds = 0.001;
constexpr double kMostBurstPackets = 45;
constexpr double kBurstsInHosts = 3;

// The greatest value of the last few rounds.
class RecentMost {
 public:
  void note(double value) { values_.front() = std::max(values_.front(), value); }
  void next_round() {
    std::ranges::rotate(values_, values_.end() - 1);
    values_.front() = 0;
  }
  double get() const { return std::ranges::max(values_); }

 private:
  std::array<double, kRoundsRemembered> values_{};
};

class Bbr final : public CongestionControl {
 public:
  Bbr(Scheduler& scheduler, Random& random, TcpState& tcp)
      : scheduler_(scheduler),
        random_(random),
        tcp_(tcp),
        least_round_trip_(tcp.least_round_trip),
        least_seen_at_(scheduler.now()),
        round_ends_(tcp.delivered),
        pacing_rate_(kStartupGain * tcp.window / to_seconds(tcp.round_trip)) {
    if (tcp.recovering) conserve();  // it takes the recovery for a new one, but has no earlier window to return to
  }

  void on_ack(const AckSample& sample) override {
    const bool new_round = sample.delivered_when_sent >= round_ends_;
    if (new_round) {
      round_ends_ = tcp_.delivered;
      conserving_ = false;
      ++rounds_unmeasured_;
      aggregation_.next_round();
    }
    measure_rate(sample);
    measure_aggregation(sample);
    if (mode_ == Mode::cruising) turn_cycle(sample);
    if (new_round && !sample.app_limited && !path_full_) check_growth();
    if (mode_ == Mode::draining && tcp_.in_flight <= window_for(1)) cruise();
    measure_round_trip(sample);
    from_idle_ = false;
    pace(pacing_gain());
    set_window(sample);
  }

  void on_recovery_began() override {
    window_before_ = mode_ == Mode::probing_round_trip ? std::max(window_before_, tcp_.window) : tcp_.window;
    conserve();
  }

  void on_recovery_ended(bool /*needless*/) override {
    conserving_ = false;
    tcp_.window = std::max(tcp_.window, window_before_);
  }

  void on_recovery_renewed() override { window_before_ = std::max(window_before_, tcp_.window); }

  void on_timeout() override {
    conserving_ = false;
    rate_before_flat_ = 0;
    tcp_.window = 1;
  }

  void on_idle_ended(Duration /*idle*/, Duration /*retransmit_wait*/) override {
    from_idle_ = true;
    acks_since_ = scheduler_.now();
    acked_since_ = 0;
    if (mode_ == Mode::cruising) pace(1);
  }

  bool starting_up() const override { return mode_ == Mode::starting; }
  double pacing_rate() const override { return pacing_rate_; }

 private:
  enum class Mode : uint8_t { starting, draining, cruising, probing_round_trip };

  void conserve() {
    conserving_ = true;
    round_ends_ = tcp_.delivered;
    tcp_.window = std::max(tcp_.in_flight, 1.0);
  }

  // Rounds in which the sender had too little to say do not age the estimate until a better sample comes.
  void measure_rate(const AckSample& sample) {
    if (sample.rate == 0 || (sample.app_limited && sample.rate < rate_)) return;
    for (size_t left = std::min(std::exchange(rounds_unmeasured_, 0), kRoundsRemembered); left > 0; --left) {
      rates_.next_round();
    }
    rates_.note(sample.rate);
    rate_ = rates_.get();
  }

  void measure_aggregation(const AckSample& sample) {
    double expected = rate_ * to_seconds(scheduler_.now() - acks_since_);
    if (acked_since_ <= expected) {
      acks_since_ = scheduler_.now();
      acked_since_ = expected = 0;
    }
    acked_since_ += sample.acked;
    aggregation_.note(std::min(acked_since_ - expected, tcp_.window));
  }

  void turn_cycle(const AckSample& sample) {
    const double gain = kGainCycle.at(phase_);
    bool over = scheduler_.now() - phase_began_ > least_round_trip_;
    if (gain > 1) over = over && (sample.lost > 0 || sample.in_flight_before >= window_for(gain));
    if (gain < 1) over = over || sample.in_flight_before <= window_for(1);
    if (!over) return;
    phase_ = (phase_ + 1) % kGainCycle.size();
    phase_began_ = scheduler_.now();
  }

  void check_growth() {
    if (rate_ >= kGrowthInStartup * rate_before_flat_) {
      rate_before_flat_ = rate_;
      flat_rounds_ = 0;
    } else if (++flat_rounds_ == kFlatRoundsToEndStartup) {
      path_full_ = true;
      if (mode_ == Mode::starting) mode_ = Mode::draining;
    }
  }

  // It begins anywhere in the cycle but at the low gain.
  void cruise() {
    mode_ = Mode::cruising;
    phase_ = (2 + random_.below(kGainCycle.size() - 1)) % kGainCycle.size();
    phase_began_ = scheduler_.now();
  }

  void measure_round_trip(const AckSample& sample) {
    const TrueTime now = scheduler_.now();
    const bool stale = now - least_seen_at_ > kRoundTripRemembered;
    if (stale || sample.round_trip < least_round_trip_) {
      least_round_trip_ = sample.round_trip;
      least_seen_at_ = now;
    }
    if (stale && !from_idle_ && mode_ != Mode::probing_round_trip) {
      mode_ = Mode::probing_round_trip;
      window_before_ = tcp_.recovering ? std::max(window_before_, tcp_.window) : tcp_.window;
      probe_ends_.reset();
    }
    if (mode_ != Mode::probing_round_trip) return;
    rounds_unmeasured_ = 0;
    if (!probe_ends_ && tcp_.in_flight <= kLeastWindow)
      probe_ends_ = now + std::max(kRoundTripProbe, least_round_trip_);
    if (!probe_ends_ || now < *probe_ends_) return;
    least_seen_at_ = now;
    tcp_.window = std::max(tcp_.window, window_before_);
    mode_ = Mode::starting;
    if (path_full_) cruise();
  }

  double pacing_gain() const {
    if (mode_ == Mode::starting) return kStartupGain;
    if (mode_ == Mode::draining) return 1 / kStartupGain;
    return mode_ == Mode::cruising ? kGainCycle.at(phase_) : 1;
  }

  void pace(double gain) {
    const double rate = gain * rate_ * kPacingMargin;
    if (path_full_ || rate > pacing_rate_) pacing_rate_ = rate;
  }

  double window_for(double gain) const {
    const double burst = std::clamp(pacing_rate_ * kBurstSeconds, 2.0, kMostBurstPackets);
    return (gain * rate_ * to_seconds(least_round_trip_)) + (kBurstsInHosts * burst);
  }

  void set_window(const AckSample& sample) {
    double& window = tcp_.window;
    if (conserving_) {
      window = std::max({window - sample.lost, tcp_.in_flight + sample.acked, 1.0});
      return;
    }
    window = std::max(window - sample.lost, 1.0);
    const double target = window_for(mode_ == Mode::cruising ? kWindowGain : kStartupGain);
    if (path_full_) {
      window = std::min(window + sample.acked, target + std::min(aggregation_.get(), rate_ * kMostAggregationSeconds));
    } else if (window < target) {
      window += sample.acked;
    }
    window = mode_ == Mode::probing_round_trip ? kLeastWindow : std::max(window, kLeastWindow);
  }

  Scheduler& scheduler_;
  Random& random_;
  TcpState& tcp_;
  Mode mode_ = Mode::starting;
  Duration least_round_trip_;
  TrueTime least_seen_at_;
  double round_ends_;  // in packets delivered
  double pacing_rate_;

  RecentMost rates_;
  double rate_ = 0;
  size_t rounds_unmeasured_ = 0;
  double rate_before_flat_ = 0;
  int flat_rounds_ = 0;
  bool path_full_ = false;

  RecentMost aggregation_;  // packets acknowledged ahead of the rate
  TrueTime acks_since_{};
  double acked_since_ = 0;

  size_t phase_ = 0;
  TrueTime phase_began_{};
  std::optional<TrueTime> probe_ends_;
  double window_before_ = 0;  // the recovery or the probe
  bool conserving_ = false;   // one packet out for each that arrives, in a recovery's first round
  bool from_idle_ = false;
};

}  // namespace

std::unique_ptr<CongestionControl> make_bbr(Scheduler& scheduler, Random& random, TcpState& tcp) {
  return std::make_unique<Bbr>(scheduler, random, tcp);
}

}  // namespace framealign::sim
