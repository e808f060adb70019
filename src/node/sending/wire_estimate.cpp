#include "node/sending/wire_estimate.h"

#include <algorithm>

#include "base/core/recent_rate.h"

namespace framealign {
namespace {

constexpr double kShortfall = 0.9;   // a wire that delivers this much of its allowance is not what makes links queue
constexpr double kAfterQueue = 0.8;  // of what it delivered: low enough to drain the queue
constexpr double kCarefulGrowth = 1.02;
constexpr Duration kCarefulTime = 1s;  // long enough to find the same limit again
constexpr double kQuickGrowth = 1.15;
constexpr double kLeastRate = 1e6;

}  // namespace

void WireEstimate::review(const Traffic& traffic, MachineTime now) {
  const bool measured_afresh = now > lowered_at_ + RecentRate::kWindow;
  if (traffic.queued && measured_afresh && traffic.rate < kShortfall * rate_) {
    rate_ = std::max(kAfterQueue * traffic.rate, kLeastRate);
    lowered_at_ = now;
  } else if (traffic.limited) {
    rate_ *= now < lowered_at_ + kCarefulTime ? kCarefulGrowth : kQuickGrowth;
  }
  if (measured_afresh && !traffic.queued) rate_ = std::max(rate_, traffic.rate);
}

}  // namespace framealign
