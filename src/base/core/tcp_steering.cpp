#include "base/core/tcp_steering.h"

#include <algorithm>
#include <utility>

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 30ms;
constexpr Duration kNearPath = 3ms;  // on which BBR speeds up soon enough by itself
constexpr size_t kQueueBytes = 8 << 10;
constexpr Duration kFirstPatience = 50ms;
constexpr Duration kLeastSpacing = 200ms;
constexpr int kRoundTripsToSpeedUp = 3;
// After 10 s, BBR would send almost nothing for 200 ms to measure the round trip.
constexpr Duration kLongestRun = 9s;
constexpr Duration kUsualWaits = 20ms;  // a reader's sleep and the link's own queue add this to a round trip
constexpr Duration kRenoSpacing = 5s;

}  // namespace

TcpSteering::Order TcpSteering::review(const LinkFacts& facts, MachineTime now) {
  next_review_ = now + kReviewInterval;
  if (facts.unsent_bytes < kQueueBytes) {
    queued_since_.reset();
  } else if (!queued_since_) {
    queued_since_ = now;
    patience_ = kFirstPatience;
  }
  const bool longer_path = facts.round_trip > 3 * facts.least_round_trip + kUsualWaits;
  if (longer_path && restarted_at_) return review_longer_path(facts, now);
  if (std::exchange(reno_round_trip_, std::nullopt)) restarted_at_.reset();
  const Duration run = restarted_at_ ? now - *restarted_at_ : Duration::max();
  const bool held_back = !facts.speeding_up && facts.least_round_trip >= kNearPath && queued_since_ &&
                         now - *queued_since_ > patience_ &&
                         run > std::max(kLeastSpacing, kRoundTripsToSpeedUp * facts.round_trip);
  if (!held_back && restarted_at_ && run <= kLongestRun) return Order::none;
  // A queue that outlasts a restart is the path's own limit, and further ones would only lose packets.
  if (queued_since_) patience_ = 3 * (now - *queued_since_) + kLeastSpacing;
  restarted_at_ = now;
  return Order::restart_bbr;
}

// If Reno's larger window only lengthens the round trip, the queue on the path is this link's own, and BBR was right.
TcpSteering::Order TcpSteering::review_longer_path(const LinkFacts& facts, MachineTime now) {
  if (reno_round_trip_) {
    // The smoothed round trip takes a while to reach the path's new one.
    if (now < reno_since_ + kLeastSpacing) reno_round_trip_ = facts.round_trip;
    if (facts.round_trip < 2 * *reno_round_trip_) return Order::none;
    reno_round_trip_.reset();
    next_reno_ = now + kRenoSpacing;
    restarted_at_ = now;
    return Order::restart_bbr;
  }
  // A gateway's client has only a tenth of a second to spare, so a queue may not last.
  if (!queued_since_ || now - *queued_since_ <= kFirstPatience || now < next_reno_) return Order::none;
  reno_round_trip_ = facts.round_trip;
  reno_since_ = now;
  return Order::use_reno;
}

}  // namespace framealign
