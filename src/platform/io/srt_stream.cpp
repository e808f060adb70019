#include "platform/io/srt_stream.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>

namespace framealign::io {
namespace {

constexpr size_t kDataBytes = SRT_LIVE_MAX_PLSIZE - 1;
constexpr int kPacketsPerRead = 128;
constexpr int kMostUnacknowledged = 16'000;  // less than the windows that srt_links.cpp asks for
constexpr size_t kMostReceivedBytes = size_t{1} << 20;
constexpr Duration kFirstFillerAfter = 2ms;
constexpr Duration kFillerInterval = 10ms;  // SRT acknowledges this often
constexpr Duration kLinger = 1s;

}  // namespace

int SrtStream::input_handle() const { return has_room_ && !ended_at_ ? local_.get() : -1; }

int SrtStream::option(SRT_SOCKOPT name) const {
  int value = 0;
  int size = sizeof value;
  srt_getsockflag(remote_, name, &value, &size);
  return value;
}

bool SrtStream::pump(bool has_input, Duration now) {
  const std::scoped_lock lock(mutex_);
  const SRT_SOCKSTATUS state = srt_getsockstate(remote_);
  if (state == SRTS_CONNECTING) return true;
  if (!std::exchange(connected_, true)) last_heard_at_ = now;
  receive(now);
  hand_over();
  if (state != SRTS_CONNECTED) return !received_.empty();

  if (acknowledged_ < handed_) {
    for (const int64_t total = handed_ - option(SRTO_SNDDATA); acknowledged_ < total; ++acknowledged_) {
      bytes_after_.pop_front();
    }
  }
  has_room_ = handed_ - acknowledged_ < kMostUnacknowledged;
  if (has_input && has_room_) send_input(now);
  expose_tail_loss(now);
  return !ended_at_ || (now < *ended_at_ + kLinger && !(peer_ended_ && acknowledged_ >= last_needed_));
}

void SrtStream::close() {
  const std::scoped_lock lock(mutex_);
  srt_close(remote_);
  local_ = Descriptor();
}

void SrtStream::send_input(Duration now) {
  std::array<std::byte, kPacketsPerRead * kDataBytes> buffer;  // NOLINT(*-member-init)
  const ssize_t got = recv(local_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (got < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (got <= 0) {
    ended_at_ = now;
    send_packet(Kind::end, {}, now);
    return;
  }
  for (ByteView rest(buffer.data(), static_cast<size_t>(got)); !rest.empty();) {
    const ByteView part = rest.first(std::min(rest.size(), kDataBytes));
    send_packet(Kind::data, part, now);
    rest = rest.subspan(part.size());
  }
}

// A stream with a packet missing is worthless, so a refusal ends it.
void SrtStream::send_packet(Kind kind, ByteView bytes, Duration now) {
  std::array<std::byte, 1 + kDataBytes> packet;  // NOLINT(*-member-init)
  packet[0] = static_cast<std::byte>(kind);
  std::ranges::copy(bytes, &packet[1]);
  if (srt_send(remote_, reinterpret_cast<const char*>(packet.data()), static_cast<int>(1 + bytes.size())) < 0) {
    srt_close(remote_);
    return;
  }
  bytes_after_.push_back(bytes_after_.back() + bytes.size());
  ++handed_;
  if (kind != Kind::filler) last_needed_ = handed_;
  last_handed_at_ = now;
}

// In live mode only the receiver asks for repairs, and it cannot miss a packet until a later one comes.
void SrtStream::expose_tail_loss(Duration now) {
  const Duration wait = handed_ == last_needed_ ? kFirstFillerAfter : kFillerInterval;
  if (has_room_ && acknowledged_ < last_needed_ && now > last_handed_at_ + wait) send_packet(Kind::filler, {}, now);
}

// SRT's own notice that a socket is readable comes only with its next acknowledgement, so the stream asks.
void SrtStream::receive(Duration now) {
  const int waiting = option(SRTO_RCVDATA);
  if (waiting != std::exchange(waiting_packets_, waiting)) last_heard_at_ = now;
  std::array<std::byte, 1 + kDataBytes> packet;  // NOLINT(*-member-init)
  for (; waiting_packets_ > 0 && received_.size() < kMostReceivedBytes; --waiting_packets_) {
    const int got = srt_recv(remote_, reinterpret_cast<char*>(packet.data()), packet.size());
    if (got <= 0) return;
    peer_ended_ = peer_ended_ || static_cast<Kind>(packet[0]) == Kind::end;
    received_.insert(received_.end(), packet.begin() + 1, packet.begin() + got);
  }
}

void SrtStream::hand_over() {
  if (!received_.empty()) {
    const ssize_t taken = send(local_.get(), received_.data(), received_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (taken < 0 && (errno == EAGAIN || errno == EINTR)) return;
    received_.erase(received_.begin(), taken < 0 ? received_.end() : received_.begin() + taken);
  }
  if (peer_ended_ && received_.empty()) shutdown(local_.get(), SHUT_WR);
}

uint64_t SrtStream::bytes_in_first(int64_t packets) const {
  return bytes_after_[static_cast<size_t>(std::clamp(packets, acknowledged_, handed_) - acknowledged_)];
}

// SRT's acknowledgements stop at a hole. What was sent a round trip before the last report has arrived or been resent.
int64_t SrtStream::packets_on_their_way(const SRT_TRACEBSTATS& stats, Duration now) {
  samples_.push_back({now, stats.pktSentTotal});
  const int64_t reports = int64_t{stats.pktRecvACKTotal} + stats.pktRecvNAKTotal;
  if (std::exchange(reports_, reports) != reports || acknowledged_ == handed_) {
    while (samples_.size() > 1 && samples_[1].time <= now - from_seconds(stats.msRTT / 1e3)) samples_.pop_front();
  }
  return stats.pktSentTotal - samples_.front().packets_sent;
}

LinkFacts SrtStream::facts(Duration now) {
  const std::scoped_lock lock(mutex_);
  SRT_TRACEBSTATS stats{};
  int unread = 0;
  if (!local_ || srt_bstats(remote_, &stats, 0) != 0 || ioctl(local_.get(), FIONREAD, &unread) != 0) return {};
  const Duration round_trip = from_seconds(stats.msRTT / 1e3);
  least_round_trip_ = std::min(least_round_trip_, round_trip);
  const uint64_t sent = bytes_in_first(stats.pktSentUniqueTotal);
  const uint64_t delivered = bytes_in_first(stats.pktSentUniqueTotal - packets_on_their_way(stats, now));
  return {.unsent_bytes = static_cast<size_t>(unread) + bytes_after_.back() - sent,
          .in_flight_bytes = sent - delivered,
          .delivered_bytes = delivered,
          .packets_sent = static_cast<uint64_t>(stats.pktSentTotal),
          .packets_resent = static_cast<uint64_t>(stats.pktRetransTotal),
          .round_trip = round_trip,
          .least_round_trip = least_round_trip_,
          .silence = std::max(now - last_heard_at_, 0ns)};
}

}  // namespace framealign::io
