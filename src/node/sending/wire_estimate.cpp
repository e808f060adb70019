#include "node/sending/wire_estimate.h"

#include <algorithm>

#include "base/core/recent_rate.h"

namespace framealign {
namespace {

constexpr double kShortfall = 0.93;   // a wire that delivers this much of its allowance is not what makes links queue
constexpr double kAfterQueue = 0.88;  // of what it delivered: low enough to drain the queue
constexpr double kCarefulGrowth = 1.006;
constexpr Duration kCarefulTime = 1s;  // long enough to find the same limit again
constexpr double kQuickGrowth = 1.07;
constexpr double kLeastRate = 1e6;

}  // namespace

void WireEstimate::review(const Traffic& traffic, MachineTime now) {
  const bool measured_afresh = now > lowered_at_ + RecentRate::kWindow;
  // A burst fills a wire only briefly, so an average would take the wire for smaller than it is.
  const double when_busy = std::max(traffic.rate, traffic.latest_rate);
  if (traffic.queued) queued_at_ = now;
  if (traffic.queued && traffic.latest_rate > 0 && measured_afresh && when_busy < kShortfall * rate_) {
    rate_ = std::max(kAfterQueue * when_busy, kLeastRate);
    lowered_at_ = now;
  } else if (traffic.limited) {
    rate_ *= now < lowered_at_ + kCarefulTime ? kCarefulGrowth : kQuickGrowth;
  }
  if (measured_afresh && !traffic.queued) rate_ = std::max(rate_, traffic.rate);
}

bool WireEstimate::full_lately(MachineTime now) const { return now < queued_at_ + kCarefulTime; }

}  // namespace framealign
