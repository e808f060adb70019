#include "base/core/tcp_steering.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 30ms;
constexpr Duration kNearPath = 3ms;  // on which BBR speeds up soon enough by itself
constexpr size_t kQueueBytes = 8 << 10;
constexpr Duration kFirstPatience = 50ms;  // a gateway's client has only a tenth of a second to spare
constexpr Duration kLeastSpacing = 200ms;
constexpr int kRoundTripsToSpeedUp = 3;
// After 10 s, BBR would send almost nothing for 200 ms to measure the round trip. A restart during a repair cuts its
// window to what is in flight, so it waits a while for a better moment.
constexpr Duration kUsualRun = 8s;
constexpr Duration kLongestRun = 9500ms;
constexpr Duration kUsualWaits = 8ms;  // a reader's sleep adds this to a round trip
constexpr double kShareOfLimit = 0.8;
constexpr Duration kRenoSpacing = 5s;
constexpr Duration kUsualTimer = 200ms;
constexpr Duration kShortTimer = 5ms;
constexpr Duration kShortTimerKept = 500ms;  // outlasts a usual one that is already running

bool path_has_grown(const LinkFacts& facts) { return facts.round_trip > 2 * facts.least_round_trip + kUsualWaits; }

}  // namespace

bool TcpSteering::falls_short_of_limit(const LinkFacts& facts, MachineTime now) {
  const uint64_t before = std::exchange(delivered_bytes_, facts.delivered_bytes);
  if (!limit_ || !queued_since_ || facts.unsent_bytes < kQueueBytes) return false;
  const double allowed = *limit_ * to_seconds(now - (next_review_ - kReviewInterval));
  return static_cast<double>(facts.delivered_bytes - std::min(before, facts.delivered_bytes)) < kShareOfLimit * allowed;
}

TcpSteering::Order TcpSteering::review(const LinkFacts& facts, MachineTime now) {
  const bool under_limit = falls_short_of_limit(facts, now);
  next_review_ = now + kReviewInterval;
  if (facts.unsent_bytes < kQueueBytes) {
    queued_since_.reset();
  } else if (!queued_since_) {
    queued_since_ = now;
    patience_ = kFirstPatience;
  }
  if (!restarted_at_) {
    restarted_at_ = now;
    return Order::restart_bbr;
  }
  if (reno_round_trip_) return reno_still_suits(facts, now) ? Order::none : restart(now);

  const Duration queued_for = now - queued_since_.value_or(now);
  if (path_has_grown(facts) && queued_for > patience_ && !facts.repairing && now >= next_reno_) {
    reno_round_trip_ = facts.round_trip;
    restarted_at_ = now;
    return Order::use_reno;
  }
  const Duration run = now - *restarted_at_;
  const bool held_back = !facts.speeding_up && !path_has_grown(facts) &&
                         (under_limit || (facts.least_round_trip >= kNearPath && queued_for > patience_)) &&
                         run > std::max(kLeastSpacing, kRoundTripsToSpeedUp * facts.round_trip);
  return held_back || run > (facts.repairing ? kLongestRun : kUsualRun) ? restart(now) : Order::none;
}

// On a near path a repair leaves a packet or two in flight, so only the timer finds a second loss. Without a queue, a
// short one would resend each lone packet whose acknowledgement is merely delayed.
std::optional<Duration> TcpSteering::review_timer(const LinkFacts& facts, MachineTime now) {
  const bool near = facts.least_round_trip < kNearPath && !path_has_grown(facts);
  if (near && facts.repairing && facts.unsent_bytes >= kQueueBytes) short_timer_until_ = now + kShortTimerKept;
  const bool is_short = now < short_timer_until_;
  if (std::exchange(timer_is_short_, is_short) == is_short) return std::nullopt;
  return is_short ? kShortTimer : kUsualTimer;
}

TcpSteering::Order TcpSteering::restart(MachineTime now) {
  // A queue that outlasts a restart is the path's own limit, and further ones would only lose packets.
  if (queued_since_) patience_ = 3 * (now - *queued_since_) + kLeastSpacing;
  reno_round_trip_.reset();
  restarted_at_ = now;
  return Order::restart_bbr;
}

// If Reno's larger window only lengthens the round trip, the queue on the path is this link's own, and BBR was right.
bool TcpSteering::reno_still_suits(const LinkFacts& facts, MachineTime now) {
  // The smoothed round trip takes a while to reach the path's new one.
  if (now < *restarted_at_ + kLeastSpacing + 2 * facts.round_trip) reno_round_trip_ = facts.round_trip;
  if (facts.round_trip >= 2 * *reno_round_trip_) next_reno_ = now + kRenoSpacing;
  return now >= next_reno_ && !facts.repairing && path_has_grown(facts);
}

}  // namespace framealign
