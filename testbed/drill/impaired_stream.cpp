#include "testbed/drill/impaired_stream.h"

#include <algorithm>

#include "base/wire/codec.h"
#include "testbed/drill/impaired_port.h"

namespace framealign::drill {
namespace {

// Linux's timeouts.
constexpr Duration kFirstRetransmit = 200ms;
constexpr Duration kFirstSynRetry = 1s;
constexpr int kMostDoublings = 9;
constexpr Duration kLinger = 10s;
constexpr size_t kWindowBytes = 64 << 10;  // what still gets through once acknowledgements stop

// A stream keeps two bursts on a busy link, so streams share it evenly and its queue grows with their number.
constexpr Duration kBurstTime = 1ms;
constexpr size_t kLeastBurstBytes = 1500;
constexpr size_t kMostBurstBytes = 64 << 10;
// Below this backlog a stream sends freely. A kernel keeps a link full while the sender sleeps, so this must outlast a
// turn of its loop, or the link would idle and carry less than its rate.
constexpr Duration kShortBacklog = 16ms;

const Identity kNobody;

// The first message of a connection between two of the drill's processes. The product never sees it.
struct Introduction {
  static constexpr uint8_t kType = 255;
  StationId station = 0;
  uint32_t power_losses = 0;
  FRAMEALIGN_FIELDS(station, power_losses)
};

size_t burst_bytes(const Path& path) {
  if (path.bits_per_second() == 0) return kMostBurstBytes;
  const auto bytes = static_cast<size_t>(path.bits_per_second() / 8 * to_seconds(kBurstTime));
  return std::clamp(bytes, kLeastBurstBytes, kMostBurstBytes);
}

std::optional<Duration> sooner(std::optional<Duration> one, std::optional<Duration> other) {
  if (one && other) return std::min(one, other);
  return one ? one : other;
}

}  // namespace

ImpairedStream::ImpairedStream(Vantage& vantage, Address to, StationId peer)
    : vantage_(vantage), to_(std::move(to)), peer_(peer), timer_(vantage.host.make_timer([this] { pump(); })) {
  if (const auto next = advance(raw_now())) vantage_.set(*timer_, *next);
}

ImpairedStream::ImpairedStream(Vantage& vantage, std::unique_ptr<Link> accepted)
    : vantage_(vantage), timer_(vantage.host.make_timer([this] { pump(); })), socket_(std::move(accepted)) {}

std::unique_ptr<PacketPort> ImpairedStream::open_lane(uint64_t id, PacketPort::Handler& handler) {
  if (!socket_) return nullptr;
  return peer_ ? open_impaired_lane(vantage_, *peer_, *socket_, id, handler) : socket_->open_lane(id, handler);
}

void ImpairedStream::send(uint8_t type, ByteView body, Bytes payload) {
  if (over_) return;
  const bool nothing_held = socket_ && !closed_ && !holding();
  if (nothing_held && (!peer_ || vantage_.path_is_clear(*peer_, clear_at_version_))) {
    socket_->send(type, body, std::move(payload));
    return;
  }
  const size_t size = kEnvelopeBytes + body.size() + payload.size();
  waiting_.push_back({type, {body.begin(), body.end()}, std::move(payload), size});
  waiting_bytes_ += size;
  if (waiting_.size() == 1 && !std::exchange(pump_due_, true)) timer_->set(vantage_.host.now());
}

size_t ImpairedStream::queued_bytes() const { return waiting_bytes_ + (socket_ ? socket_->queued_bytes() : 0); }

LinkFacts ImpairedStream::facts() const {
  LinkFacts facts = socket_ ? socket_->facts() : LinkFacts{};
  facts.unsent_bytes += waiting_bytes_;
  if (peer_) facts.round_trip = facts.least_round_trip = vantage_.path_to(*peer_).round_trip();
  return facts;
}

const Identity& ImpairedStream::peer() const { return socket_ ? socket_->peer() : kNobody; }

std::string ImpairedStream::peer_address() const { return socket_ ? socket_->peer_address() : to_.text(); }

void ImpairedStream::linger(std::function<void()> finished) {
  handler_ = nullptr;
  if (over_ || !socket_ || !holding()) {
    finished();
    return;
  }
  finished_ = std::move(finished);
  linger_until_ = raw_now() + kLinger;
}

void ImpairedStream::on_message(Message& message) {
  if (message.type == Introduction::kType && !peer_) {
    const auto introduction = wire::decode<Introduction>(message.body);
    if (introduction && introduction->station < vantage_.stations.size()) {
      peer_ = introduction->station;
      peer_power_losses_ = introduction->power_losses;
      return;
    }
  }
  if (handler_ != nullptr) handler_->on_message(message);
}

void ImpairedStream::on_closed(const std::string& reason) {
  closed_ = reason;
  pump();
}

void ImpairedStream::pump() {
  pump_due_ = false;
  const Duration now = raw_now();
  const auto next = advance(now);
  if (next) vantage_.set(*timer_, finished_ ? std::min(*next, linger_until_) : *next);
  // Either call may destroy this object.
  if (finished_ && (!next || now >= linger_until_)) {
    std::exchange(finished_, nullptr)();
  } else if (over_ && handler_ != nullptr) {
    std::exchange(handler_, nullptr)->on_closed(std::string(*closed_));
  }
}

std::optional<Duration> ImpairedStream::advance(Duration now) {
  if (over_) return std::nullopt;
  if (now < quiet_until_) return quiet_until_;
  if (closed_) return hear_close(now);
  if (socket_ && !holding()) return std::nullopt;
  const Path path = vantage_.path_to(*peer_);
  if (path.open_back()) unacknowledged_bytes_ = 0;
  const bool stalled = !path.open_back() && (!socket_ || unacknowledged_bytes_ >= kWindowBytes);
  if (!path.open() || stalled) return back_off(now);
  retries_ = 0;
  if (!socket_) {
    dial();
    return quiet_until_ = now + path.round_trip();
  }
  const auto next_burst = transmit(path, now);
  return sooner(next_burst, release(now));
}

std::optional<Duration> ImpairedStream::hear_close(Duration now) {
  if (peer_) {
    // A machine that lost power said nothing. Its reset comes only in answer to a packet.
    if (!holding() && vantage_.power_losses(*peer_) != peer_power_losses_) return std::nullopt;
    if (!vantage_.path_to(*peer_).open_back()) return back_off(now);
  }
  over_ = true;
  waiting_.clear();
  in_flight_.clear();
  waiting_bytes_ = 0;
  return std::nullopt;
}

std::optional<Duration> ImpairedStream::transmit(const Path& path, Duration now) {
  while (!waiting_.empty()) {
    if (earlier_burst_leaves_ > now && path.backlog(now) > kShortBacklog) {
      return std::min(earlier_burst_leaves_, now + path.backlog(now) - kShortBacklog / 2);
    }
    if (unacknowledged_bytes_ >= kWindowBytes) return now + kFirstRetransmit;
    const size_t bytes = std::min(waiting_bytes_, burst_bytes(path));
    if (!path.open_back()) unacknowledged_bytes_ += bytes;
    earlier_burst_leaves_ = std::exchange(last_burst_leaves_, path.transmit(now, bytes));
    Duration delay = path.draw_delay(vantage_.random, false);
    if (path.draw_loss(vantage_.random, now, bytes)) delay += path.round_trip() + kBurstTime;  // a fast retransmit
    last_arrival_ = std::max(last_arrival_, last_burst_leaves_ + delay);

    waiting_bytes_ -= bytes;
    for (size_t left = bytes; left > 0;) {
      Held& first = waiting_.front();
      const size_t taken = std::min(left, first.unsent_bytes);
      left -= taken;
      first.unsent_bytes -= taken;
      if (first.unsent_bytes > 0) break;
      first.arrival = last_arrival_;
      in_flight_.push_back(std::move(first));
      waiting_.pop_front();
    }
  }
  return std::nullopt;
}

std::optional<Duration> ImpairedStream::release(Duration now) {
  for (; !in_flight_.empty(); in_flight_.pop_front()) {
    Held& first = in_flight_.front();
    if (first.arrival > now) return first.arrival;
    socket_->send(first.type, first.body, std::move(first.payload));
  }
  return std::nullopt;
}

Duration ImpairedStream::back_off(Duration now) {
  const Duration first = socket_ ? kFirstRetransmit : kFirstSynRetry;
  quiet_until_ = now + first * (1 << std::min(retries_++, kMostDoublings));
  return quiet_until_;
}

void ImpairedStream::dial() {
  peer_power_losses_ = vantage_.power_losses(*peer_);
  socket_ = vantage_.host.connect(to_, *this);
  wire::send(*socket_, Introduction{vantage_.facing(*peer_), vantage_.power_losses(vantage_.self)});
}

}  // namespace framealign::drill
