#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/time.h"

namespace framealign::media {

// The fixed part of an RTP packet (RFC 3550).
struct RtpHeader {
  bool marker = false;
  unsigned payload_type = 0;
  uint16_t sequence = 0;
  uint32_t ticks = 0;
  uint32_t source = 0;
  ByteView payload;

  static std::optional<RtpHeader> parse(ByteView datagram);
  bool holds_transport_stream() const;
};

bool is_sender_report(ByteView datagram);

struct RtpPacket {
  std::vector<std::byte> datagram;
  MachineTime arrival{};
  bool after_loss = false;
};

// Puts one source's packets in order, once each. libavformat would pass on a doubled packet, and keeps losses to
// itself.
class RtpOrder {
 public:
  static constexpr Duration kLongestWait = 100ms;  // for a packet that others have passed

  void add(uint16_t sequence, RtpPacket packet, std::deque<RtpPacket>& out);
  void release(MachineTime now, std::deque<RtpPacket>& out);  // MachineTime::max() gives all

 private:
  std::map<int64_t, RtpPacket> waiting_;
  std::optional<int64_t> next_;
  int64_t latest_ = 0;
  MachineTime last_taken_{};
};

}  // namespace framealign::media
