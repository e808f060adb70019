#include "media/transport/rtp_order.h"

#include <utility>

#include "media/common/bit_reader.h"
#include "media/transport/ts_cleaner.h"

namespace framealign::media {
namespace {

constexpr uint32_t kVersion = 2;
constexpr unsigned kFirstControlType = 72;  // RTCP's, where it shares a port
constexpr unsigned kLastControlType = 79;
constexpr size_t kMaxWaiting = 4096;
// A sender that restarts may keep its source and count from anywhere.
constexpr Duration kRestartedAfter = 2 * RtpOrder::kLongestWait;

}  // namespace

std::optional<RtpHeader> RtpHeader::parse(ByteView datagram) {
  BitReader bits(datagram);
  if (bits.bits(2) != kVersion) return std::nullopt;
  const size_t padding = bits.bits(1) != 0 ? byte_at(datagram, datagram.size() - 1) : 0;
  const bool extended = bits.bits(1) != 0;
  size_t start = 12 + size_t{4} * bits.bits(4);
  RtpHeader header{bits.bits(1) != 0, bits.bits(7),  static_cast<uint16_t>(bits.bits(16)),
                   bits.bits(32),     bits.bits(32), {}};
  if (extended) start += 4 + size_t{4} * BitReader(datagram).skip(8 * start + 16).bits(16);
  const bool is_control = header.payload_type >= kFirstControlType && header.payload_type <= kLastControlType;
  if (is_control || start + padding > datagram.size()) return std::nullopt;
  header.payload = datagram.subspan(start, datagram.size() - start - padding);
  return header;
}

bool RtpHeader::holds_transport_stream() const {
  constexpr unsigned kTransportStream = 33;
  constexpr unsigned kFirstDynamicType = 96;
  if (payload.empty() || payload.size() % kTsPacketBytes != 0 || payload[0] != kTsSync) return false;
  return payload_type == kTransportStream ||
         (payload_type >= kFirstDynamicType && payload[payload.size() - kTsPacketBytes] == kTsSync);
}

bool is_sender_report(ByteView datagram) {
  constexpr size_t kLeastBytes = 20;
  return datagram.size() >= kLeastBytes && (BitReader(datagram).bits(16) & 0xc0ff) == 0x80c8;
}

void RtpOrder::add(uint16_t sequence, RtpPacket packet, std::deque<RtpPacket>& out) {
  const MachineTime now = packet.arrival;
  const bool first = !next_ && waiting_.empty();
  const int64_t number = first ? sequence : latest_ + static_cast<int16_t>(sequence - static_cast<uint16_t>(latest_));
  if (next_ && number < *next_) {
    const bool just_given = number + 1 == *next_;
    if (just_given || now - last_taken_ < kRestartedAfter) return;
    release(MachineTime::max(), out);
    next_.reset();
  }
  latest_ = number;
  last_taken_ = now;
  waiting_.emplace(number, std::move(packet));
  release(now, out);
}

void RtpOrder::release(MachineTime now, std::deque<RtpPacket>& out) {
  while (!waiting_.empty()) {
    auto& [number, packet] = *waiting_.begin();
    packet.after_loss = number != next_;
    if (packet.after_loss && now < packet.arrival + kLongestWait && waiting_.size() < kMaxWaiting) return;
    next_ = number + 1;
    out.push_back(std::move(packet));
    waiting_.erase(waiting_.begin());
  }
}

}  // namespace framealign::media
