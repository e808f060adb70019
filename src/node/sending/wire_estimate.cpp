#include "node/sending/wire_estimate.h"

#include <algorithm>

#include "base/core/recent_rate.h"

namespace framealign {
namespace {

constexpr double kShortfall = 0.93;   // a wire that delivers this much of its allowance is not what makes links queue
constexpr double kAfterQueue = 0.88;  // of what it delivered: low enough to drain the queue
constexpr Duration kTimeToDrain = 500ms;  // a queue that outlasts it is not of our making
constexpr double kWeightOfAReview = 0.25;
constexpr double kCarefulGrowth = 1.006;
constexpr Duration kCarefulTime = 1s;  // long enough to find the same limit again
constexpr double kQuickGrowth = 1.07;
constexpr double kLeastRate = 1e6;

}  // namespace

void WireEstimate::review(const Traffic& traffic, MachineTime now) {
  const bool measured_afresh = now > lowered_at_ + RecentRate::kWindow;
  const bool draining = traffic.queued && now < lowered_at_ + kTimeToDrain;
  if (traffic.queued) {
    queued_at_ = now;
    busy_rate_ += (busy_rate_ == 0 ? 1 : kWeightOfAReview) * (traffic.latest_rate - busy_rate_);
  } else {
    busy_rate_ = 0;
  }
  // A burst fills a wire only briefly, so an average would take the wire for smaller than it is.
  const double when_busy = std::max(traffic.rate, busy_rate_);
  if (busy_rate_ > 0 && measured_afresh && when_busy < kShortfall * rate_) {
    rate_ = std::max(kAfterQueue * when_busy, kLeastRate);
    lowered_at_ = now;
  } else if (traffic.limited && !draining) {
    rate_ *= now < lowered_at_ + kCarefulTime ? kCarefulGrowth : kQuickGrowth;
  }
  if (measured_afresh && !traffic.queued) rate_ = std::max(rate_, traffic.rate);
}

bool WireEstimate::full_lately(MachineTime now) const { return now < queued_at_ + kCarefulTime; }

}  // namespace framealign
