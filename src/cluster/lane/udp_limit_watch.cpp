#include "cluster/lane/udp_limit_watch.h"

#include <algorithm>

namespace framealign::lane {
namespace {

constexpr uint64_t kPacketsToJudge = 64;
constexpr double kSuspectLoss = 0.08;
constexpr Duration kLongestWatch = 2s;
constexpr uint64_t kPacketsPerSample = 6;
constexpr Duration kSampleInterval = 10ms;  // on a slow lane
constexpr uint64_t kMostSamples = 400;
// If TCP shared the lane's losses, it would lose so many samples. It loses at most one of them once in 10,000 tries.
constexpr double kTellingLosses = 12;
constexpr uint64_t kLossesByChance = 1;
constexpr Duration kTimeToKeepUp = 3s;
constexpr Duration kLeastRest = 1s;
constexpr Duration kMostRest = 1min;

}  // namespace

void UdpLimitWatch::begin(State state, const LinkFacts& lane, const LinkFacts& tcp, MachineTime now) {
  state_ = state;
  began_ = sampled_at_ = now;
  sent_before_ = sent_at_sample_ = lane.packets_sent;
  lost_before_ = lane.packets_resent;
  tcp_lost_before_ = tcp.packets_resent;
  samples_ = 0;
}

void UdpLimitWatch::rest(MachineTime now) {
  state_ = State::watching;
  began_ = MachineTime::min();
  rest_ = std::clamp(2 * rest_, kLeastRest, kMostRest);
  rests_until_ = now + rest_;
}

bool UdpLimitWatch::wants_sample(const LinkFacts& lane, const LinkFacts& tcp, MachineTime now) {
  // Until then, reports tell of packets that had no sample beside them.
  if (is_comparing() && now < began_ + lane.round_trip + kSampleInterval) lost_before_ = lane.packets_resent;
  const uint64_t sent = lane.packets_sent - sent_before_;
  const double loss = static_cast<double>(lane.packets_resent - lost_before_) / static_cast<double>(sent + 1);
  if (state_ == State::watching) {
    const bool is_fresh = now < began_ + kLongestWatch;
    if (!is_fresh || sent >= kPacketsToJudge)
      begin(is_fresh && loss > kSuspectLoss ? State::comparing : State::watching, lane, tcp, now);
  } else if (tcp.packets_resent > tcp_lost_before_ + kLossesByChance || samples_ == kMostSamples) {
    rest(now);
  } else if (state_ == State::settling) {
    if (tcp.unsent_bytes + tcp.unacknowledged_bytes == 0) state_ = State::limited;
    tcp_kept_up_at_ = now;
  } else if (loss * static_cast<double>(samples_) >= kTellingLosses) {
    state_ = State::settling;
  } else if (lane.packets_sent >= sent_at_sample_ + (now < sampled_at_ + kSampleInterval ? kPacketsPerSample : 1)) {
    ++samples_;
    sent_at_sample_ = lane.packets_sent;
    sampled_at_ = now;
    return true;
  }
  return false;
}

// Where neither has room, the lane makes more of what there is.
void UdpLimitWatch::review_limit(const LinkFacts& tcp, MachineTime now) {
  if (tcp.unsent_bytes == 0) tcp_kept_up_at_ = now;
  if (now > tcp_kept_up_at_ + kTimeToKeepUp) rest(now);
}

}  // namespace framealign::lane
