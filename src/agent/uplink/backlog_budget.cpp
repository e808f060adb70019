#include "agent/uplink/backlog_budget.h"

#include <algorithm>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr double kLeastRate = 2e6;
constexpr double kCatchUpFactor = 3;      // while the path has room
constexpr double kKeepingUpFactor = 1.1;  // while it queues
constexpr double kRateDecay = 0.99;
constexpr double kRateRise = 0.5;  // a stall's burst is not the show's rate
constexpr double kBurstSeconds = 0.06;
constexpr double kDebtSeconds = 0.2;
constexpr Duration kQueueingLag = 80ms;
constexpr Duration kUsualLagRise = 5ms;  // a second
constexpr Duration kHopelessLag = 1s;

}  // namespace

double BacklogBudget::show_rate() const { return std::max(input_rate_ * kCopies, kLeastRate); }

void BacklogBudget::spend(size_t bytes) { budget_ -= static_cast<double>(bytes); }

void BacklogBudget::refill(MachineTime now, Duration lag) {
  if (now - second_started_ >= 1s) {
    const double rate = std::exchange(input_this_second_, 0) / to_seconds(now - std::exchange(second_started_, now));
    input_rate_ = rate > input_rate_ ? input_rate_ + kRateRise * (rate - input_rate_) : input_rate_ * kRateDecay;
    usual_lag_ += kUsualLagRise;
  }
  usual_lag_ = std::min(usual_lag_, lag);
  const double rate = show_rate() * (lag < usual_lag_ + kQueueingLag ? kCatchUpFactor : kKeepingUpFactor);
  budget_ = std::clamp(budget_ + rate * to_seconds(now - std::exchange(last_refill_, now)), -rate * kDebtSeconds,
                       lag < kHopelessLag ? rate * kBurstSeconds : 0.0);
}

}  // namespace framealign
