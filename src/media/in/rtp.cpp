#include "media/in/rtp.h"

#include <array>
#include <utility>

#include "base/core/limits.h"

namespace framealign::media {
namespace {

constexpr size_t kFixedHeaderBytes = 12;
constexpr size_t kReportBytes = 20;
constexpr uint32_t kVersion = 2;
constexpr uint32_t kSenderReportType = 200;
constexpr uint32_t kLastControlType = 207;
constexpr std::array kStartCode{std::byte{0}, std::byte{0}, std::byte{0}, std::byte{1}};

uint32_t number_at(ByteView bytes, size_t offset, size_t size = 1) {
  uint32_t number = 0;
  for (const std::byte byte : bytes.subspan(offset, size)) number = number << 8 | static_cast<uint32_t>(byte);
  return number;
}

std::optional<ByteView> payload_of(ByteView datagram) {
  if (datagram.size() < kFixedHeaderBytes) return std::nullopt;
  const uint32_t flags = number_at(datagram, 0);
  const uint32_t type = number_at(datagram, 1);
  if (flags >> 6 != kVersion || (type >= kSenderReportType && type <= kLastControlType)) return std::nullopt;
  size_t start = kFixedHeaderBytes + size_t{4} * (flags & 0xf);
  if ((flags & 0x10) != 0) {
    if (datagram.size() < start + 4) return std::nullopt;
    start += 4 + size_t{4} * number_at(datagram, start + 2, 2);
  }
  const size_t padding = (flags & 0x20) != 0 ? number_at(datagram, datagram.size() - 1) : 0;
  if (start + padding > datagram.size()) return std::nullopt;
  return datagram.subspan(start, datagram.size() - start - padding);
}

}  // namespace

std::optional<SenderReport> SenderReport::parse(ByteView datagram) {
  if (datagram.size() < kReportBytes || number_at(datagram, 0) >> 6 != kVersion ||
      number_at(datagram, 1) != kSenderReportType) {
    return std::nullopt;
  }
  return SenderReport{.source = number_at(datagram, 4, 4),
                      .ntp_seconds = number_at(datagram, 8, 4),
                      .ntp_fraction = Duration(number_at(datagram, 12, 4) * int64_t{1'000'000'000} >> 32),
                      .ticks = number_at(datagram, 16, 4)};
}

std::vector<RtpFrame> RtpAssembler::add(ByteView datagram) {
  std::vector<RtpFrame> done;
  const std::optional<ByteView> payload = payload_of(datagram);
  if (!payload) return done;
  const bool marker = (number_at(datagram, 1) & 0x80) != 0;
  const auto sequence = static_cast<uint16_t>(number_at(datagram, 2, 2));
  const uint32_t ticks = number_at(datagram, 4, 4);
  const uint32_t source = number_at(datagram, 8, 4);

  const bool restarted = source != frame_.source;
  const bool missed = next_sequence_ && !restarted && sequence != *next_sequence_;
  next_sequence_ = static_cast<uint16_t>(sequence + 1);
  // What was missed may be the end of the last frame, or the start of this one.
  broken_ = broken_ || missed || restarted;
  if (restarted || ticks != frame_.ticks) finish(done);
  frame_.source = source;
  frame_.ticks = ticks;
  broken_ = broken_ || missed || frame_.bytes.size() + 3 * payload->size() > kMaxFrameBytes;
  if (!broken_ && !payload->empty()) broken_ = !unpack(*payload);
  if (marker) finish(done);
  return done;
}

void RtpAssembler::finish(std::vector<RtpFrame>& done) {
  if (std::exchange(broken_, false)) {
    lost_ = true;
  } else if (!frame_.bytes.empty()) {
    done.push_back({frame_.source, frame_.ticks, std::move(frame_.bytes), std::exchange(lost_, false)});
  }
  frame_.bytes.clear();
}

bool RtpAssembler::unpack(ByteView payload) {
  if (payload.size() < header_size()) return false;
  const bool hevc = codec_ == Codec::hevc;
  const uint32_t type = hevc ? number_at(payload, 0) >> 1 & 0x3f : number_at(payload, 0) & 0x1f;
  const uint32_t aggregate = hevc ? 48 : 24;
  const uint32_t fragment = hevc ? 49 : 28;
  if (type == fragment) return unpack_fragment(payload);
  if (type > aggregate) return false;  // the interleaved modes
  if (type < aggregate) {
    append_unit(payload);
    return true;
  }
  for (ByteView rest = payload.subspan(header_size()); !rest.empty();) {
    if (rest.size() < 2 || number_at(rest, 0, 2) > rest.size() - 2) return false;
    const size_t size = number_at(rest, 0, 2);
    append_unit(rest.subspan(2, size));
    rest = rest.subspan(2 + size);
  }
  return true;
}

bool RtpAssembler::unpack_fragment(ByteView payload) {
  if (payload.size() <= header_size()) return false;
  const std::byte about = payload[header_size()];
  if ((about & std::byte{0x80}) != std::byte{0}) {
    const std::byte first = codec_ == Codec::hevc ? (payload[0] & std::byte{0x81}) | (about & std::byte{0x3f}) << 1
                                                  : (payload[0] & std::byte{0xe0}) | (about & std::byte{0x1f});
    const std::array header{first, payload[1]};
    append_unit(ByteView(header).first(header_size()));
  } else if (frame_.bytes.empty()) {
    return false;
  }
  const ByteView piece = payload.subspan(header_size() + 1);
  frame_.bytes.insert(frame_.bytes.end(), piece.begin(), piece.end());
  return true;
}

void RtpAssembler::append_unit(ByteView unit) {
  frame_.bytes.insert(frame_.bytes.end(), kStartCode.begin(), kStartCode.end());
  frame_.bytes.insert(frame_.bytes.end(), unit.begin(), unit.end());
}

}  // namespace framealign::media
