#include "node/sending/wire_estimate.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/core/recent_rate.h"

namespace framealign {
namespace {

constexpr double kShortfall = 0.93;   // a wire that delivers this much of its allowance is not what makes links queue
constexpr double kAfterQueue = 0.88;  // of what it delivered: low enough to drain the queue
constexpr Duration kTimeToDrain = 500ms;  // a queue that outlasts it is not of our making
constexpr int kReviewsAveraged = 8;
constexpr int kReviewsToForget = 200;  // such a queue
constexpr double kWeightOfAReview = 0.25;
constexpr double kCarefulGrowth = 1.006;
constexpr Duration kCarefulTime = 1s;  // long enough to find the same limit again
constexpr double kQuickGrowth = 1.07;
constexpr double kLeastRate = 1e6;

constexpr Duration kStandingQueue = 70ms;       // outlasts the burst that answers a round of credits
constexpr double kQueuedShareOfLive = 0.25;     // a fair wire squeezes only its widest links
constexpr double kQueuedShareNearLimit = 0.03;  // and at first just one
constexpr double kQueuedShareOfAll = 0.5;

}  // namespace

bool WireEstimate::Traffic::live_is_behind() const {
  return near != NearLinks::clear && common_wait > kCommonQueue && live.queued > kQueuedShareNearLimit * live.all;
}

// On so many links that their common wire may be the cause.
bool WireEstimate::is_queued(const Traffic& traffic, MachineTime now) {
  // Behind a switch or a shaper the queue is not in the sockets, but then nearly every link waits in it.
  const Duration lately = others_wait_swings_ ? foreign_.recent_peak() : traffic.common_wait;
  if (lately < others_wait_) others_wait_ -= (others_wait_ - lately) / kReviewsToForget;
  others_wait_swings_ &= lately > kCommonQueue;
  if (!clear_at_ || traffic.common_wait <= others_wait_ + kCommonQueue) clear_at_ = now;
  // One that stays, though live frames fit and the rest have given way, is others' traffic or a longer path.
  usual_wait_ += (traffic.common_wait - usual_wait_) / kReviewsAveraged;
  const bool has_moved = std::chrono::abs(usual_wait_ - moved_to_) > std::max(kCommonQueue, usual_wait_ / 8);
  if (has_moved) moved_to_ = usual_wait_;
  if (traffic.live.queued > 0 || has_moved) unsettled_at_ = now;
  if (now > std::max(*clear_at_, unsettled_at_) + 2 * kTimeToDrain) others_wait_ = traffic.common_wait;
  const bool is_unexplained = *clear_at_ != now && traffic.live.queued == 0 && full_lately(now);
  if (const std::optional<Duration> peak = foreign_.note(traffic.common_wait, is_unexplained, now))
    std::tie(others_wait_, others_wait_swings_) = std::pair(*peak, true);
  if (traffic.near == NearLinks::clear) return false;
  const double share_of_live = traffic.limited ? kQueuedShareNearLimit : kQueuedShareOfLive;
  return traffic.live.queued > share_of_live * traffic.live.all ||
         traffic.links.queued > kQueuedShareOfAll * traffic.links.all || now > *clear_at_ + kStandingQueue;
}

// What it measured may have been the path of a reader that has left, of far readers, or of one that was alone.
bool WireEstimate::is_outdated(const Traffic& traffic, MachineTime now) const {
  if (traffic.queue_is_elsewhere && (full_lately(now) || std::isfinite(rate_))) return true;
  if (lowered_for_far_links_ && traffic.near != NearLinks::none) return true;
  return std::isfinite(rate_) && now > std::max(queued_at_, limited_at_) + kCarefulTime;
}

void WireEstimate::review(const Traffic& traffic, MachineTime now) {
  if (traffic.limited) limited_at_ = now;
  if (is_outdated(traffic, now)) {
    const WireEstimate old = std::exchange(*this, {});
    std::tie(others_wait_, others_wait_swings_, foreign_) =
        std::tie(old.others_wait_, old.others_wait_swings_, old.foreign_);
  }
  const bool queued = is_queued(traffic, now);
  const bool measured_afresh = now > lowered_at_ + RecentRate::kWindow;
  const bool draining = queued && now < lowered_at_ + kTimeToDrain;
  if (queued) {
    queued_at_ = now;
    busy_rate_ += (busy_rate_ == 0 ? 1 : kWeightOfAReview) * (traffic.latest_rate - busy_rate_);
  } else {
    busy_rate_ = 0;
  }
  // A burst fills a wire only briefly, so an average would take the wire for smaller than it is.
  const double when_busy = std::max(traffic.links.all, busy_rate_);
  if (busy_rate_ > 0 && measured_afresh && when_busy < kShortfall * rate_) {
    rate_ = std::max(kAfterQueue * when_busy, kLeastRate);
    lowered_at_ = now;
    lowered_for_far_links_ = traffic.near == NearLinks::none;
  } else if (traffic.limited && !draining) {
    rate_ *= now < lowered_at_ + kCarefulTime ? kCarefulGrowth : kQuickGrowth;
  }
  if (measured_afresh && !queued) rate_ = std::max(rate_, traffic.links.all);
}

bool WireEstimate::full_lately(MachineTime now) const { return now < queued_at_ + kCarefulTime; }

}  // namespace framealign
