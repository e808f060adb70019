#include "testbed/world/tcp_flow.h"

#include <algorithm>
#include <cmath>

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

constexpr uint64_t kPacketBytes = 1448;
constexpr double kMostBurstPackets = 45;                      // 64 KiB
constexpr double kWarmWindowPackets = 3 * kMostBurstPackets;  // what BBR settles on where round trips take no time
constexpr double kLeastBurstPackets = 2;
constexpr double kBurstSeconds = 0.001;
constexpr Duration kRoundTripThatHalvesBursts = 512us;
constexpr double kLanePacketsPerMbps = 0.172;  // 2 ms of a slow lane, so that streams share it evenly
constexpr Duration kLeastRoundTrip = 10us;
constexpr Duration kProbeMargin = 2ms;
constexpr double kThinPackets = 4;  // links ask that so few in flight be resent without backing off,
constexpr int kThinTimeouts = 6;    // which Linux grants this many times
constexpr int kMostDoublings = 10;

uint64_t packets_for(uint64_t bytes) { return (bytes / kPacketBytes) + (bytes % kPacketBytes > 0 ? 1 : 0); }
double packets_in(ByteRange range) { return static_cast<double>(packets_for(range.size())); }

}  // namespace

TcpFlow::TcpFlow(Computer& from, Computer& to, Ends& ends, Random& random, uint64_t position, Duration least_round_trip)
    : scheduler_(from.world().scheduler()),
      from_(from),
      to_(to),
      ends_(ends),
      random_(random),
      state_{.window = std::clamp(packets_in({0, position}), TcpState().window, kWarmWindowPackets),
             .round_trip = least_round_trip,
             .least_round_trip = least_round_trip},
      round_trip_spread_(state_.round_trip / 2),
      sent_end_(position),
      last_ack_{.in_order_end = position},
      last_sent_(scheduler_.now()),
      in_order_end_(position),
      pace_(scheduler_, *this),
      timer_(scheduler_, *this),
      arrive_(scheduler_, *this),
      delayed_ack_(scheduler_, *this),
      take_ack_(scheduler_, *this) {
  restart_congestion_control(from.world().tcp.bbr);
}

Duration TcpFlow::idle_round_trip(const Computer& one, const Computer& other) {
  Duration sum{};
  for (const LinkDirection* lane : {&one.up_to(other), &other.down_from(one), &other.up_to(one), &one.down_from(other)})
    sum += lane->delay + lane->congestion.floor;
  return std::max(sum, kLeastRoundTrip);
}

void TcpFlow::restart_congestion_control(bool bbr) {
  control_ = bbr ? make_bbr(scheduler_, random_, state_) : make_cubic(scheduler_, state_);
}

void TcpFlow::add_to(LinkFacts& facts) const {
  facts.delivered_bytes = last_ack_.in_order_end + last_ack_.past_holes;
  facts.in_flight_bytes = sent_end_ - facts.delivered_bytes;
  facts.unacknowledged_bytes = sent_end_ - last_ack_.in_order_end;
  facts.window_bytes = static_cast<size_t>(state_.window) * kPacketBytes;
  facts.repairing = state_.recovering;
  facts.kernel_silence = std::min(facts.silence, scheduler_.now() - last_ack_at_);
  facts.packets_sent += packets_sent_;
  facts.packets_resent += packets_lost_;
  facts.speeding_up = facts.unsent_bytes > 0 && control_->starting_up();
  facts.round_trip = state_.round_trip;
  facts.least_round_trip = state_.least_round_trip;
}

void TcpFlow::send() {
  invariant(state_.window >= 1);
  const TrueTime now = scheduler_.now();
  while (!pace_.scheduled()) {
    ByteRange bytes = next_to_send();
    if (bytes.size() == 0) return;
    if (bursts_.empty()) control_->on_idle_ended(now - std::exchange(last_sent_, now), retransmit_wait());
    const double room = std::floor(state_.window) - state_.in_flight;
    if (room <= packets_in(bytes)) window_limited_until_ = state_.delivered + (2 * state_.window);
    if (room < 1) return;
    if (now < next_send_) return pace_.schedule(next_send_);
    bytes.end =
        std::min(bytes.end, bytes.begin + (std::min(static_cast<uint64_t>(room), burst_limit()) * kPacketBytes));
    const uint64_t size = bytes.size();
    while (bytes.size() > 0) {
      bytes.begin = launch(bytes);
      if (!lost_.empty()) lost_.drop_before(bytes.begin);
    }
    if (const double rate = pacing_rate() * kPacketBytes; rate > 0) {
      next_send_ = std::max(next_send_, now + from_seconds(static_cast<double>(size) / rate));
    }
    if (!timer_.scheduled() || may_probe()) set_timer();
  }
}

ByteRange TcpFlow::next_to_send() {
  if (!lost_.empty()) return lost_.front();
  const ByteRange fresh{sent_end_, std::max(sent_end_, ends_.sendable_end())};
  const bool was_dry = std::exchange(ran_dry_, fresh.size() == 0);
  if (was_dry && state_.in_flight < state_.window) app_limited_until_ = state_.delivered + state_.in_flight + 1;
  return fresh;
}

// In packets a second.
double TcpFlow::pacing_rate() const {
  const double own = control_->pacing_rate();
  if (!pacing_limit_) return own;
  return own > 0 ? std::min(own, *pacing_limit_ / kPacketBytes) : *pacing_limit_ / kPacketBytes;
}

// In packets.
uint64_t TcpFlow::burst_limit() const {
  double packets = kMostBurstPackets;
  if (const double rate = pacing_rate(); rate > 0) {
    const double nearby =
        packets / std::exp2(static_cast<double>(state_.least_round_trip / kRoundTripThatHalvesBursts));
    packets = std::clamp((rate * kBurstSeconds) + nearby, kLeastBurstPackets, packets);
  }
  for (const LinkDirection* lane : {&from_.up_to(to_), &to_.down_from(from_)}) {
    if (lane->capped()) packets = std::clamp(lane->mbps * kLanePacketsPerMbps, 1.0, packets);
  }
  return static_cast<uint64_t>(packets);
}

// Sends as far as the first packet that is lost by chance, and gives that position.
uint64_t TcpFlow::launch(ByteRange bytes) {
  const TrueTime now = last_sent_ = scheduler_.now();
  if (bursts_.empty()) delivered_at_ = last_delivered_left_ = now;
  Burst& burst = bursts_.emplace_back(Burst{.bytes = bytes,
                                            .sent = now,
                                            .delivered = state_.delivered,
                                            .delivered_at = delivered_at_,
                                            .last_delivered_left = last_delivered_left_,
                                            .app_limited = state_.delivered < app_limited_until_});
  cross_path(burst);
  bytes = burst.bytes;
  state_.in_flight += packets_in(bytes);
  packets_sent_ += packets_for(bytes.size());
  from_.sent.bytes += bytes.size();
  if (bytes.begin < sent_end_) packets_resent_ += packets_for(bytes.size());
  packets_lost_ = std::max(packets_lost_, packets_resent_ - last_ack_.duplicates);
  sent_end_ = std::max(sent_end_, bytes.end);
  if (!arrive_.scheduled()) await_arrival();
  ends_.on_sent(sent_end_);
  return bytes.end;
}

// Both ends' queues are joined at once, which spares an event and moves only where the wait happens.
void TcpFlow::cross_path(Burst& burst) {
  const TrueTime now = scheduler_.now();
  ByteRange& bytes = burst.bytes;
  burst.kept_end = bytes.begin;
  const double spared = (1 - from_.up_to(to_).congestion.loss) * (1 - to_.down_from(from_).congestion.loss);
  if (spared == 0 || !from_.reaches(to_) || from_.up_to(to_).in_burst(now) || to_.down_from(from_).in_burst(now))
    return;
  uint64_t kept = packets_for(std::min({bytes.size(), from_.up_to(to_).room(now), to_.down_from(from_).room(now)}));
  if (spared < 1) {
    const double until_loss = std::floor(std::log1p(-random_.fraction()) / std::log(spared));
    if (until_loss < static_cast<double>(kept)) {
      kept = static_cast<uint64_t>(until_loss);
      bytes.end = std::min(bytes.end, bytes.begin + ((kept + 1) * kPacketBytes));
    }
  }
  const uint64_t size = std::min(bytes.size(), kept * kPacketBytes);
  if (size == 0) return;
  burst.kept_end += size;
  const TrueTime departs = from_.up_to(to_).pass(now, size);
  // The kernel keeps two bursts in its own card's queue.
  if (!from_.up_to(to_).queue_limit) next_send_ = std::max(next_send_, std::exchange(last_departure_, departs));
  const Duration delay = from_.draw_delay_to(to_, random_);
  burst.passage = {departs, to_.down_from(from_).pass(now, size), delay};
  burst.arrives = last_arrival_ = std::max(last_arrival_, burst.passage.end());
}

void TcpFlow::hasten(const SpeedUp& change) {
  if (change.lane == &to_.up_to(from_) || change.lane == &from_.down_from(to_)) {
    for (Ack& ack : acks_) {
      change.hasten(to_.up_to(from_), ack.passage.through_up);
      change.hasten(from_.down_from(to_), ack.passage.through_down);
    }
    if (!acks_.empty()) take_ack_.schedule(acks_.front().passage.end());
  }
  if (change.lane != &from_.up_to(to_) && change.lane != &to_.down_from(from_)) return;
  last_arrival_ = change.at;
  for (uint64_t number = next_to_arrive_; number < first_burst_ + bursts_.size(); ++number) {
    Burst& burst = bursts_[number - first_burst_];
    change.hasten(from_.up_to(to_), burst.passage.through_up);
    change.hasten(to_.down_from(from_), burst.passage.through_down);
    burst.arrives = last_arrival_ = std::max(last_arrival_, burst.passage.end());
  }
  await_arrival();
  if (from_.up_to(to_).queue_limit) return;
  change.hasten(from_.up_to(to_), last_departure_);
  change.hasten(from_.up_to(to_), next_send_);
  if (pace_.scheduled()) pace_.schedule(next_send_);
}

void TcpFlow::await_arrival() {
  for (; next_to_arrive_ < first_burst_ + bursts_.size(); ++next_to_arrive_) {
    const Burst& burst = bursts_[next_to_arrive_ - first_burst_];
    if (burst.kept_end > burst.bytes.begin) return arrive_.schedule(burst.arrives);
  }
}

// A lone packet's acknowledgement waits for company, and any waits while the reader leaves data in the socket.
void TcpFlow::arrive() {
  last_arrived_ = next_to_arrive_++;
  const Burst& burst = bursts_[last_arrived_ - first_burst_];
  const ByteRange bytes{burst.bytes.begin, burst.kept_end};
  await_arrival();
  to_.received.bytes += bytes.size();
  unacknowledged_bytes_ += bytes.size();
  if (bytes.end <= in_order_end_) duplicates_ += packets_for(bytes.size());
  const bool in_order = bytes.begin == in_order_end_ && past_holes_.empty();
  if (in_order) {
    in_order_end_ = bytes.end;
  } else {
    past_holes_.add(bytes);
    past_holes_.drop_before(in_order_end_);
    if (!past_holes_.empty() && past_holes_.front().begin == in_order_end_) in_order_end_ = past_holes_.front().end;
    past_holes_.drop_before(in_order_end_);
  }
  const TrueTime now = last_arrived_at_ = scheduler_.now();
  if (!delayed_ack_.scheduled()) ack_due_ = now + from_.world().tcp.longest_ack_delay;
  if (unacknowledged_bytes_ > kPacketBytes && !ends_.has_unread()) {
    const bool sleeps =
        to_.whole().read_gap > 0ns && to_.whole().prompt_readers.use_count() == 1 && !ends_.is_amid_a_large_message();
    ack_due_ = std::min(ack_due_, sleeps ? next_multiple(now, to_.whole().read_gap) : now);
  }
  if (!in_order || ack_due_ <= now) {
    acknowledge();
  } else {
    delayed_ack_.schedule(ack_due_);
  }
  ends_.on_packets(in_order_end_);
}

void TcpFlow::on_read() {
  if (scheduler_.now() == last_arrived_at_) return;  // arrive() has allowed for a reader that does not wait
  if (unacknowledged_bytes_ > kPacketBytes) acknowledge();
}

void TcpFlow::acknowledge() {
  const uint64_t bytes = std::exchange(unacknowledged_bytes_, 0);
  if (bytes == 0) return;
  delayed_ack_.cancel();
  const TrueTime now = scheduler_.now();
  if (!to_.reaches(from_) || to_.up_to(from_).room(now) == 0 || from_.down_from(to_).room(now) == 0) return;
  // It stands for one acknowledgement of every second packet, and is lost only if they all are.
  for (uint64_t left = std::max<uint64_t>(packets_for(bytes) / 2, 1);
       to_.up_to(from_).loses_packet(now, random_) || from_.down_from(to_).loses_packet(now, random_);) {
    if (--left == 0) return;
  }
  const Passage passage{to_.up_to(from_).pass(now, 0), from_.down_from(to_).pass(now, 0),
                        to_.draw_delay_to(from_, random_)};
  acks_.push_back({last_arrived_, in_order_end_, past_holes_.bytes(), duplicates_, passage});
  if (!take_ack_.scheduled()) take_ack_.schedule(acks_.front().passage.end());
}

void TcpFlow::take_ack() {
  const bool advanced = acks_.front().in_order_end > last_ack_.in_order_end;
  last_ack_ = acks_.front();
  last_ack_at_ = scheduler_.now();
  acks_.pop_front();
  if (!acks_.empty()) take_ack_.schedule(acks_.front().passage.end());
  const AckSample sample = settle_up_to(last_ack_.burst);
  lost_.drop_before(last_ack_.in_order_end);
  note_round_trip(sample.round_trip);
  follow_recovery(sample);
  control_->on_ack(sample);
  timeouts_ = 0;
  probed_ = false;
  if (advanced || sample.lost > 0 || bursts_.empty()) set_timer();
  send();
}

// What the newest burst lost shows only when a later one is acknowledged.
AckSample TcpFlow::settle_up_to(uint64_t number) {
  const TrueTime now = scheduler_.now();
  const Burst newest = bursts_[number - first_burst_];
  AckSample sample{.in_flight_before = state_.in_flight,
                   .delivered_when_sent = newest.delivered,
                   .round_trip = std::max(now - newest.sent, kLeastRoundTrip),
                   .app_limited = newest.app_limited,
                   .window_limited = state_.delivered < window_limited_until_};
  for (; first_burst_ <= number; ++first_burst_, bursts_.pop_front()) {
    Burst& burst = bursts_.front();
    sample.acked += packets_in({std::exchange(burst.bytes.begin, burst.kept_end), burst.kept_end});
    if (burst.bytes.size() == 0) continue;
    if (first_burst_ == number) break;
    sample.lost += packets_in(burst.bytes);
    lost_.add(burst.bytes);
  }
  state_.in_flight -= sample.acked + sample.lost;
  state_.delivered += sample.acked;
  const Duration interval = std::max(newest.sent - newest.last_delivered_left, now - newest.delivered_at);
  if (interval >= state_.least_round_trip) sample.rate = (state_.delivered - newest.delivered) / to_seconds(interval);
  delivered_at_ = now;
  last_delivered_left_ = newest.sent;
  return sample;
}

// RFC 6298.
void TcpFlow::note_round_trip(Duration sample) {
  round_trip_spread_ += (std::chrono::abs(sample - state_.round_trip) - round_trip_spread_) / 4;
  state_.round_trip += (sample - state_.round_trip) / 8;
  state_.least_round_trip = std::min(state_.least_round_trip, sample);
}

void TcpFlow::follow_recovery(const AckSample& sample) {
  lost_in_recovery_ |= sample.lost > 0;
  if (state_.recovering && last_ack_.in_order_end >= recovery_end_ && last_ack_.past_holes > 0) {
    control_->on_recovery_renewed();
    recovery_end_ = sent_end_;
  } else if (state_.recovering && last_ack_.in_order_end >= recovery_end_) {
    state_.recovering = false;
    control_->on_recovery_ended(!std::exchange(lost_in_recovery_, false));
  }
  if (state_.recovering || sample.lost == 0) return;
  control_->on_recovery_began();
  state_.recovering = lost_in_recovery_ = true;
  recovery_end_ = sent_end_;
}

Duration TcpFlow::retransmit_wait() const {
  return state_.round_trip + std::max(4 * round_trip_spread_, from_.world().tcp.least_retransmit_wait);
}

// A probe for a lost tail comes first. After a lone packet it must outwait a delayed acknowledgement.
void TcpFlow::set_timer() {
  if (bursts_.empty()) return timer_.cancel();
  const World& world = from_.world();
  const bool thin = sent_end_ - last_ack_.in_order_end < static_cast<uint64_t>(kThinPackets) * kPacketBytes &&
                    state_.in_flight - timeouts_ < kThinPackets;
  const int doublings = std::clamp(thin ? timeouts_ - kThinTimeouts : timeouts_, 0, kMostDoublings);
  Duration wait =
      std::max(retransmit_wait(), std::min(retransmit_wait() * (1 << doublings), world.longest_retransmit_wait));
  if (may_probe()) {
    wait =
        std::min(wait, 2 * state_.round_trip + (state_.in_flight > 1 ? kProbeMargin : world.tcp.least_retransmit_wait));
  }
  timer_.schedule(scheduler_.now() + wait);
}

// Either way one packet goes, and its acknowledgement tells what else must.
void TcpFlow::on_timer() {
  uint64_t begin = sent_end_ - std::clamp<uint64_t>(sent_end_ - last_ack_.in_order_end, 1, kPacketBytes);
  if (may_probe()) {
    probed_ = true;
  } else {
    if (!state_.recovering) control_->on_recovery_began();
    control_->on_timeout();
    state_.recovering = true;
    recovery_end_ = sent_end_;
    ++timeouts_;
    begin = std::min(begin, last_ack_.in_order_end);
  }
  launch({begin, std::min(sent_end_, begin + kPacketBytes)});
  set_timer();
}

}  // namespace framealign::sim
