#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>

#include "testbed/world/congestion_control.h"

// The constants and the curve are RFC 9438's.
namespace framealign::sim {
namespace {

constexpr double kDecrease = 0.7;
constexpr double kCurve = 0.4;
constexpr double kRenoIncrease = 3 * (1 - kDecrease) / (1 + kDecrease);
constexpr double kLeastWindow = 2;
constexpr double kMostGrowth = 1.5;  // in one round trip

class Cubic final : public CongestionControl {
 public:
  Cubic(Scheduler& scheduler, TcpState& tcp) : scheduler_(scheduler), tcp_(tcp) {}

  void on_ack(const AckSample& sample) override {
    window_limited_ = sample.window_limited;
    if (!window_limited_) return;
    if (tcp_.window < threshold_) {
      tcp_.window = std::min(tcp_.window + sample.acked, threshold_);
    } else if (!tcp_.recovering) {
      follow_curve(sample.acked);
    }
  }

  void on_recovery_began() override {
    before_loss_ = {tcp_.window, threshold_};
    peak_ = tcp_.window < peak_ ? tcp_.window * (1 + kDecrease) / 2 : tcp_.window;
    tcp_.window = threshold_ = std::max(tcp_.window * kDecrease, kLeastWindow);
    epoch_.reset();
  }

  void on_recovery_ended(bool needless) override {
    if (needless) std::tie(tcp_.window, threshold_) = before_loss_;
  }

  void on_timeout() override {
    tcp_.window = 1;
    peak_ = 0;
    epoch_.reset();
  }

  void on_idle_ended(Duration idle, Duration retransmit_wait) override {
    if (epoch_) epoch_ = std::min(*epoch_ + idle, scheduler_.now());
    const double least = std::min(tcp_.window, TcpState().window);
    tcp_.window = std::max(least, tcp_.window / std::exp2(static_cast<double>(idle / retransmit_wait)));
  }

  bool starting_up() const override { return std::isinf(threshold_) && window_limited_; }
  double pacing_rate() const override { return 0; }

 private:
  void follow_curve(double acked) {
    if (!epoch_) {
      epoch_ = scheduler_.now();
      peak_ = std::max(peak_, tcp_.window);
      seconds_to_peak_ = std::cbrt((peak_ - tcp_.window) / kCurve);
      reno_window_ = tcp_.window;
    }
    const double past_peak = to_seconds(scheduler_.now() - *epoch_ + tcp_.least_round_trip) - seconds_to_peak_;
    const double target = std::clamp(peak_ + (kCurve * std::pow(past_peak, 3)), tcp_.window, kMostGrowth * tcp_.window);
    reno_window_ += kRenoIncrease * acked / tcp_.window;
    tcp_.window = std::max(reno_window_, tcp_.window + ((target - tcp_.window) * acked / tcp_.window));
  }

  Scheduler& scheduler_;
  TcpState& tcp_;
  double threshold_ = std::numeric_limits<double>::infinity();      // of slow start
  std::pair<double, double> before_loss_{tcp_.window, threshold_};  // it may take over in the middle of a recovery
  bool window_limited_ = true;
  double peak_ = 0;
  double seconds_to_peak_ = 0;
  double reno_window_ = 0;
  std::optional<TrueTime> epoch_;
};

}  // namespace

std::unique_ptr<CongestionControl> make_cubic(Scheduler& scheduler, TcpState& tcp) {
  return std::make_unique<Cubic>(scheduler, tcp);
}

}  // namespace framealign::sim
