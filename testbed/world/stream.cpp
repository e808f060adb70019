#include "testbed/world/stream.h"

#include <algorithm>

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

constexpr size_t kPacketBytes = 1448;
constexpr size_t kSendBufferBytes = size_t{256} << 10;
constexpr size_t kLargeMessageBytes = size_t{192} << 10;
constexpr size_t kWindowBytes = size_t{4} << 20;
constexpr double kFastestFarMbps = 2000;
constexpr Duration kLocalDelay = 20us;
// Up to this, slow start is over within a frame.
constexpr Duration kLongestCleanRoundTrip = 3ms;

}  // namespace

Stream::Stream(Computer& from, Computer& to, Reader& reader, const Random& random)
    : scheduler_(from.world().scheduler()),
      from_(from),
      to_(to),
      reader_(reader),
      random_(random),
      local_(&from == &to),
      transmit_(scheduler_, *this),
      arrive_(scheduler_, *this) {}

void Stream::pair_with(Stream& reverse) {
  reverse_ = &reverse;
  reverse.reverse_ = this;
}

void Stream::write(uint8_t type, ByteView body, Bytes payload) {
  if (written_ == flushed_) from_.world().flush_after_turn(*this);
  const size_t size = kEnvelopeBytes + body.size() + payload.size();
  written_ += size;
  writing_.envelopes.push_back({written_, static_cast<uint32_t>(body.size()), type, std::move(payload)});
  writing_.bodies.insert(writing_.bodies.end(), body.begin(), body.end());
  ++from_.world().messages_by_type[type];
  if (!local_) ++from_.sent.messages;
}

void Stream::flush() {
  flushed_ = written_;
  open_window();
  if (!flow_ || !from_.world().tcp.bbr) return;
  const MachineTime now = from_.clock.now();
  if (!steering_.review_due(now)) return;
  const TcpSteering::Order order = steering_.review(facts(), now);
  if (order != TcpSteering::Order::none) flow_->restart_congestion_control(order == TcpSteering::Order::restart_bbr);
}

size_t Stream::queued_bytes() const {
  return written_ - std::min(flushed_, transmitted_ + (started_ ? kSendBufferBytes : 0));
}

LinkFacts Stream::facts() const {
  LinkFacts facts{.unsent_bytes = written_ - std::min(written_, transmitted_),
                  .in_flight_bytes = transmitted_ - arrived_,
                  .unacknowledged_bytes = transmitted_ - arrived_,
                  .delivered_bytes = arrived_,
                  .packets_sent = packets_sent_,
                  .packets_resent = packets_resent_};
  if (local_ || !started_) return facts;
  facts.round_trip = TcpFlow::idle_round_trip(from_, to_);
  facts.least_round_trip = std::min(least_round_trip_, facts.round_trip);
  facts.silence = scheduler_.now() - reverse_->last_heard_;
  if (flow_) flow_->add_to(facts);
  return facts;
}

void Stream::limit_rate(std::optional<double> bytes_per_second) {
  if (flow_) flow_->limit_pacing(bytes_per_second);
}

void Stream::start(Duration handshake_wait) {
  started_ = true;
  least_round_trip_ = TcpFlow::idle_round_trip(from_, to_) + handshake_wait;
  last_heard_ = scheduler_.now();
  transmit();
}

void Stream::close() {
  if (closing_) return;
  closing_ = true;
  open_window();
}

// The last bytes may be part of a message, which is then never read.
void Stream::truncate(bool kernel_survives) {
  if (!kernel_survives && flow_) {
    drop_flow();
    transmitted_ = arrived_;
  }
  flushed_ = written_ = std::min(flushed_, transmitted_ + (kernel_survives ? kSendBufferBytes : 0));
  if (!kernel_survives && transmitted_ == written_) closing_ = false;
}

void Stream::stop() {
  started_ = false;
  transmit_.cancel();
  arrive_.cancel();
  if (flow_) drop_flow();
}

// It may be calling us, so it goes only after the turn.
void Stream::drop_flow() {
  const LinkFacts last = facts();
  packets_sent_ = last.packets_sent;
  packets_resent_ = last.packets_resent;
  from_.world().release_after_turn(std::move(flow_));
}

void Stream::open_window() {
  if (!transmit_.scheduled()) transmit();
}

bool Stream::path_is_clean() const {
  if (local_) return true;
  if (!from_.reaches(to_) || !to_.reaches(from_)) return false;
  Duration round_trip{};
  for (const LinkDirection* lane :
       {&from_.up_to(to_), &to_.down_from(from_), &to_.up_to(from_), &from_.down_from(to_)}) {
    if (lane->capped() || lane->lossy()) return false;
    round_trip += lane->delay + lane->congestion.floor + lane->congestion.queue;
  }
  return round_trip <= kLongestCleanRoundTrip;
}

void Stream::transmit() {
  if (!started_) return;
  const bool clean = path_is_clean();
  if (flow_ && clean && flow_->idle()) {
    drop_flow();
  } else if (!flow_ && !clean) {
    if (!in_flight_.empty()) return transmit_.schedule(last_arrival_);
    flow_ = std::make_unique<TcpFlow>(from_, to_, static_cast<TcpFlow::Ends&>(*this), random_, transmitted_,
                                      least_round_trip_);
  }
  if (flow_) {
    flow_->send();
  } else {
    transmit_cleanly();
  }
}

// As tuned kernels do, it grows with the distance, so that a long path is not also a slow one.
uint64_t Stream::window() const {
  const double mbps = from_.up_to(to_).capped() ? std::min(from_.up_to(to_).mbps, kFastestFarMbps) : kFastestFarMbps;
  return kWindowBytes +
         static_cast<uint64_t>(
             to_seconds(from_.up_to(to_).delay + from_.distance_to(to_) + to_.down_from(from_).delay) * mbps * 1e6 / 8);
}

uint64_t Stream::sendable_end() const {
  if (!started_) return transmitted_;
  const uint64_t end = closing_ && flushed_ == written_ ? written_ + 1 : flushed_;
  return std::max(transmitted_, std::min(end, consumed_ + window()));  // the window may have shrunk
}

void Stream::on_sent(uint64_t end) {
  transmitted_ = end;
  if (reverse_->flow_) reverse_->flow_->acknowledge();
}

void Stream::transmit_cleanly() {
  const uint64_t end = sendable_end();
  if (end == transmitted_) return;
  Duration delay = kLocalDelay;
  if (!local_) {
    delay = from_.draw_delay_to(to_, random_);
    from_.sent.bytes += end - transmitted_;
    packets_sent_ += (end - transmitted_ + kPacketBytes - 1) / kPacketBytes;
  }
  on_sent(end);
  last_arrival_ = std::max(last_arrival_, scheduler_.now() + delay);
  in_flight_.push({end, last_arrival_});
  if (!arrive_.scheduled()) arrive_.schedule(in_flight_.front().arrives);
}

void Stream::arrive() {
  const uint64_t end = in_flight_.front().end;
  in_flight_.pop();
  if (!in_flight_.empty()) arrive_.schedule(in_flight_.front().arrives);
  if (!local_) to_.received.bytes += end - arrived_;
  on_packets(end);
}

void Stream::on_packets(uint64_t in_order_end) {
  last_heard_ = scheduler_.now();
  if (std::exchange(arrived_, in_order_end) < in_order_end) reader_.on_readable();
}

// The reader may have slept through the first window of it.
bool Stream::is_amid_a_large_message() const { return arrived_ >= last_message_end_ + kLargeMessageBytes; }

bool Stream::read(Message& message) {
  if (next_envelope_ == reading_.envelopes.size()) {
    reading_.envelopes.clear();
    reading_.bodies.clear();
    if (!writing_.envelopes.empty()) std::swap(reading_, writing_);
    next_envelope_ = next_body_ = 0;
  }
  if (next_envelope_ == reading_.envelopes.size() ||
      reading_.envelopes[next_envelope_].end > std::min(arrived_, written_)) {
    consumed_ = arrived_;
    if (flow_) flow_->on_read();
    if (transmitted_ < flushed_ + (closing_ ? 1 : 0)) open_window();
    return false;
  }
  Envelope& envelope = reading_.envelopes[next_envelope_++];
  last_message_end_ = envelope.end;
  message.type = envelope.type;
  message.body = ByteView(reading_.bodies).subspan(next_body_, envelope.body_size);
  message.payload = std::move(envelope.payload);
  next_body_ += envelope.body_size;
  if (!local_) ++to_.received.messages;
  return true;
}

void Stream::discard() {
  for (Message message; read(message);) message.payload = {};
}

}  // namespace framealign::sim
