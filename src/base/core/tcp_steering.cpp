#include "base/core/tcp_steering.h"

#include <algorithm>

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
constexpr Duration kRenoSpacing = 5s;

bool path_has_grown(const LinkFacts& facts) { return facts.round_trip > 2 * facts.least_round_trip + kUsualWaits; }

}  // namespace

TcpSteering::Order TcpSteering::review(const LinkFacts& facts, MachineTime now) {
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
  const bool held_back = !facts.speeding_up && !path_has_grown(facts) && facts.least_round_trip >= kNearPath &&
                         queued_for > patience_ &&
                         run > std::max(kLeastSpacing, kRoundTripsToSpeedUp * facts.round_trip);
  return held_back || run > (facts.repairing ? kLongestRun : kUsualRun) ? restart(now) : Order::none;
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
