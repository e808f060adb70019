#include "agent/uplink/backlog_budget.h"

#include <algorithm>
#include <cmath>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

constexpr double kLeastRate = 2e6;
constexpr double kCatchUpFactor = 3;      // while the path has room
constexpr double kKeepingUpFactor = 1.1;  // while it queues
constexpr double kBurstSeconds = 0.06;
constexpr double kDebtSeconds = 0.2;
constexpr double kInputSeconds = 10;
constexpr double kUsualUnevenness = 1.25;  // of the input, as after an encoder's stall
constexpr Duration kQueueingLag = 80ms;
constexpr int kUsualLagRise = 200;  // by one part in this of the time that passes
constexpr Duration kHopelessLag = 1s;

}  // namespace

void BacklogBudget::refill(MachineTime now, double input_rate, Duration lag) {
  const Duration elapsed = now - std::exchange(last_refill_, now);
  usual_lag_ = std::min(usual_lag_ + elapsed / kUsualLagRise, lag);
  const double factor = lag < usual_lag_ + kQueueingLag ? kCatchUpFactor : kKeepingUpFactor;
  // A camera may send many more frames than it declared.
  recent_input_ *= std::exp(-to_seconds(elapsed) / kInputSeconds);
  input_rate = std::max(input_rate, recent_input_ / kInputSeconds / kUsualUnevenness);
  const double rate = std::max(input_rate * kCopies, kLeastRate) * factor;
  budget_ = std::clamp(budget_ + rate * to_seconds(elapsed), -rate * kDebtSeconds,
                       lag < kHopelessLag ? rate * kBurstSeconds : 0.0);
}

}  // namespace framealign
