#include "testbed/world/stream.h"

#include <algorithm>
#include <cmath>

#include "testbed/world/world.h"

namespace framealign::sim {
namespace {

constexpr size_t kPacketBytes = 1448;
constexpr size_t kSegmentBytes = size_t{64} << 10;
constexpr double kSegmentBytesPerMbps = 1250;  // 10 ms of a slow lane
constexpr size_t kSendBufferBytes = size_t{256} << 10;
constexpr size_t kWindowBytes = size_t{4} << 20;
constexpr double kFastestFarMbps = 2000;
constexpr size_t kUnacknowledgedBytes = size_t{64} << 10;  // what still gets through once the way back is cut
constexpr Duration kLocalDelay = 20us;
constexpr Duration kLossProbe = 10ms;
constexpr Duration kRetransmitTimeout = 200ms;
constexpr int kMostLossesInARow = 6;

// A stream has one segment at a time in a lane's queue, so streams share a lane evenly.
size_t segment_limit(const LinkDirection& lane) {
  if (!lane.capped()) return kWindowBytes;
  return std::clamp(static_cast<size_t>(lane.mbps * kSegmentBytesPerMbps), kPacketBytes, kSegmentBytes);
}

}  // namespace

Stream::Stream(Computer& from, Computer& to, Reader& reader)
    : scheduler_(from.world().scheduler()),
      from_(from),
      to_(to),
      reader_(reader),
      local_(&from == &to),
      transmit_(scheduler_, *this),
      arrive_(scheduler_, *this) {}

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
}

size_t Stream::queued_bytes() const {
  return written_ - std::min(flushed_, transmitted_ + (started_ ? kSendBufferBytes : 0));
}

LinkFacts Stream::facts() const {
  const Duration round_trip = local_ ? 0ns : from_.up.delay + to_.down.delay + to_.up.delay + from_.down.delay;
  return {.unsent_bytes = written_ - transmitted_,
          .in_flight_bytes = transmitted_ - arrived_,
          .delivered_bytes = arrived_,
          .packets_sent = transmitted_ / kPacketBytes,
          .round_trip = round_trip,
          .least_round_trip = round_trip};
}

void Stream::start() {
  started_ = true;
  transmit();
}

void Stream::close() {
  if (closing_) return;
  closing_ = true;
  open_window();
}

void Stream::truncate(bool kernel_survives) {
  flushed_ = written_ = std::min(flushed_, transmitted_ + (kernel_survives ? kSendBufferBytes : 0));
  // The last bytes may be part of a message, which is then never read.
}

void Stream::stop() {
  started_ = false;
  transmit_.cancel();
  arrive_.cancel();
}

void Stream::open_window() {
  if (!transmit_.scheduled()) transmit();
}

void Stream::transmit() {
  while (started_ && !transmit_.scheduled()) {
    const bool closes = closing_ && !close_sent_ && transmitted_ == written_;
    if (transmitted_ == flushed_ && !closes) return;
    if (!from_.reaches(to_)) {
      retry_later();
      return;
    }
    const size_t bytes = sendable_bytes();
    if (bytes == 0 && !closes) return;
    backoff_ = 0ns;
    launch(bytes, closes);
  }
}

// As tuned kernels do, it grows with the distance, so that a long path is not also a slow one.
uint64_t Stream::window() const {
  const double mbps = from_.up.capped() ? std::min(from_.up.mbps, kFastestFarMbps) : kFastestFarMbps;
  return kWindowBytes + static_cast<uint64_t>(to_seconds(from_.up.delay + to_.down.delay) * mbps * 1e6 / 8);
}

// Like BBR, it keeps about one round trip's worth queued at a far lane that is capped.
uint64_t Stream::congestion_window() const {
  if (local_ || !to_.down.capped()) return UINT64_MAX;
  const Duration one_way = from_.up.delay + from_.up.congestion.floor + from_.up.congestion.queue + to_.down.delay +
                           to_.down.congestion.floor + to_.down.congestion.queue;
  return 3 * segment_limit(to_.down) + static_cast<uint64_t>(3 * to_seconds(one_way) * to_.down.mbps * 1e6 / 8);
}

size_t Stream::sendable_bytes() {
  uint64_t limit = std::clamp(consumed_ + window(), transmitted_, flushed_);  // the window may have shrunk
  if (to_.reaches(from_)) {
    acknowledged_ = transmitted_;
  } else if (acknowledged_ + kUnacknowledgedBytes < limit) {
    limit = std::max(transmitted_, acknowledged_ + kUnacknowledgedBytes);
    if (limit == transmitted_) retry_later();
  }
  if (transmitted_ - arrived_ >= congestion_window()) return 0;
  const size_t bytes = limit - transmitted_;
  return local_ ? bytes : std::min({bytes, segment_limit(from_.up), segment_limit(to_.down)});
}

void Stream::launch(size_t bytes, bool closes) {
  const TrueTime now = scheduler_.now();
  transmitted_ += bytes;
  close_sent_ = closes;
  TrueTime arrives = now + kLocalDelay;
  if (!local_) {
    const TrueTime departs = from_.up.pass(now, bytes);
    if (departs > now) transmit_.schedule(departs);
    arrives = departs + from_.up.draw_delay(scheduler_, false) + to_.down.draw_delay(scheduler_, false) +
              retransmission_delay(bytes);
    from_.sent.bytes += bytes;
  }
  last_arrival_ = std::max(last_arrival_, arrives);
  in_flight_.push({transmitted_, last_arrival_, closes});
  if (!arrive_.scheduled()) arrive_.schedule(in_flight_.front().arrives);
}

// One loss is noticed within a few round trips. Losing the same packet again costs a timeout, which doubles.
Duration Stream::retransmission_delay(size_t bytes) {
  const double kept = (1 - from_.up.congestion.loss) * (1 - to_.down.congestion.loss);
  if (kept >= 1) return 0ns;
  const size_t packets = bytes / kPacketBytes + 1;
  if (scheduler_.chance(std::pow(kept, static_cast<double>(packets)))) return 0ns;
  Duration delay = kLossProbe;
  for (const LinkDirection* lane : {&from_.up, &to_.down, &to_.up, &from_.down})
    delay += lane->draw_delay(scheduler_, false);
  for (int losses = 0; losses < kMostLossesInARow && !scheduler_.chance(kept); ++losses) {
    delay += kRetransmitTimeout * (1 << losses);
  }
  return delay;
}

void Stream::retry_later() {
  backoff_ = std::clamp(2 * backoff_, kRetransmitTimeout, from_.world().longest_retransmit_wait);
  transmit_.schedule(scheduler_.now() + backoff_);
}

void Stream::arrive() {
  const Segment segment = in_flight_.front();
  const size_t bytes = segment.end - arrived_;
  if (!local_ && to_.down.capped() && !in_far_queue_) {
    in_far_queue_ = true;
    arrive_.schedule(to_.down.pass(scheduler_.now(), bytes));
    return;
  }
  in_far_queue_ = false;
  in_flight_.pop();
  if (!in_flight_.empty()) arrive_.schedule(in_flight_.front().arrives);
  arrived_ = segment.end;
  close_arrived_ = segment.closes;
  if (!local_) to_.received.bytes += bytes;
  if (transmitted_ < flushed_) open_window();
  reader_.on_readable();
}

bool Stream::read(Message& message) {
  if (next_envelope_ == reading_.envelopes.size()) {
    reading_.envelopes.clear();
    reading_.bodies.clear();
    if (!writing_.envelopes.empty()) std::swap(reading_, writing_);
    next_envelope_ = next_body_ = 0;
  }
  if (next_envelope_ == reading_.envelopes.size() || reading_.envelopes[next_envelope_].end > arrived_) {
    consumed_ = arrived_;
    if (transmitted_ < flushed_) open_window();
    return false;
  }
  Envelope& envelope = reading_.envelopes[next_envelope_++];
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
