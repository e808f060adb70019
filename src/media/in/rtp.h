#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "media/common/codec.h"

// RTP (RFC 3550) with H.264 (RFC 6184) or HEVC (RFC 7798). libavformat's reader hides the marker bit, so it would hold
// each frame until the next one began.
namespace framealign::media {

struct SenderReport {
  uint32_t source = 0;
  uint32_t ntp_seconds = 0;
  Duration ntp_fraction{};
  uint32_t ticks = 0;

  static std::optional<SenderReport> parse(ByteView datagram);
};

struct RtpFrame {
  uint32_t source = 0;
  uint32_t ticks = 0;
  std::vector<std::byte> bytes;  // Annex B
  bool after_loss = false;
};

// Puts frames together from their packets. A frame that lacks a packet is left out.
class RtpAssembler {
 public:
  explicit RtpAssembler(Codec codec) : codec_(codec) {}
  std::vector<RtpFrame> add(ByteView datagram);

 private:
  bool unpack(ByteView payload);
  bool unpack_fragment(ByteView payload);
  void append_unit(ByteView unit);
  void finish(std::vector<RtpFrame>& done);
  size_t header_size() const { return codec_ == Codec::hevc ? 2 : 1; }

  Codec codec_;
  RtpFrame frame_;
  std::optional<uint16_t> next_sequence_;
  bool broken_ = false;
  bool lost_ = false;
};

}  // namespace framealign::media
