#include "base/core/tcp_steering.h"

#include <algorithm>

namespace framealign {
namespace {

constexpr Duration kReviewInterval = 30ms;
constexpr Duration kNearPath = 3ms;  // on which BBR speeds up soon enough by itself
constexpr Duration kFarPath = 15ms;  // on which a restart costs more than a pause
constexpr size_t kQueueBytes = 8 << 10;
constexpr Duration kFirstPatience = 50ms;
constexpr Duration kLeastSpacing = 200ms;
constexpr int kRoundTripsToSpeedUp = 3;
// After 10 s, BBR would send almost nothing for 200 ms to measure the round trip.
constexpr Duration kLongestRun = 9s;

}  // namespace

bool TcpSteering::wants_restart(const LinkFacts& facts, MachineTime now) {
  next_review_ = now + kReviewInterval;
  if (facts.unsent_bytes < kQueueBytes) {
    queued_since_.reset();
  } else if (!queued_since_) {
    queued_since_ = now;
    patience_ = kFirstPatience;
  }
  const Duration run = restarted_at_ ? now - *restarted_at_ : Duration::max();
  const bool held_back = !facts.speeding_up && facts.least_round_trip >= kNearPath && queued_since_ &&
                         now - *queued_since_ > patience_ &&
                         run > std::max(kLeastSpacing, kRoundTripsToSpeedUp * facts.round_trip);
  if (!held_back && restarted_at_ && (run <= kLongestRun || facts.least_round_trip > kFarPath)) return false;
  // A queue that outlasts a restart is the path's own limit, and further ones would only lose packets.
  if (queued_since_) patience_ = 3 * (now - *queued_since_) + kLeastSpacing;
  restarted_at_ = now;
  return true;
}

}  // namespace framealign
