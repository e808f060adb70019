#include "time/clock/ntp.h"

#include <algorithm>
#include <array>

namespace framealign::ntp {
namespace {

struct Field {
  size_t at = 0;
  size_t size = 0;
};
constexpr Field kFlags{0, 1};
constexpr Field kStratum{1, 1};
constexpr Field kPoll{2, 1};
constexpr Field kPrecision{3, 1};
constexpr Field kRootDelay{4, 4};
constexpr Field kRootDispersion{8, 4};
constexpr Field kSource{12, 4};
constexpr Field kLastSet{16, 8};
constexpr Field kAsked{24, 8};
constexpr Field kReceived{32, 8};
constexpr Field kSent{40, 8};
constexpr size_t kPacketBytes = 48;

constexpr uint64_t kModeMask = 0x07;
constexpr uint64_t kVersionMask = 0x38;
constexpr uint64_t kUnlocked = 0xc0;
constexpr uint64_t kVersion4 = 0x20;
constexpr uint64_t kActivePeer = 1;  // as Windows asks
constexpr uint64_t kClient = 3;
constexpr uint64_t kServer = 4;
constexpr uint64_t kNoStratum = 16;
constexpr uint64_t kOurSource = 0x46414c4e;  // "FALN"
// What chrony and ntpd name when they serve their own crystal, and state no error for.
constexpr uint64_t kLocalClock = 0x7f7f0100;
constexpr uint64_t kLocalSource = 0x4c4f434c;  // "LOCL"
constexpr uint64_t kOrphan = 0x7f000001;
constexpr uint64_t kOrphanSource = 0x4c4f4f50;                                  // "LOOP"
constexpr std::array<uint64_t, 3> kKisses{0x52415445, 0x44454e59, 0x52535452};  // "RATE", "DENY" and "RSTR"
constexpr int64_t kSecondsFrom1900To1970 = 2'208'988'800;
constexpr int64_t kNsPerSecond = 1'000'000'000;

uint64_t get(ByteView packet, Field field) {
  uint64_t value = 0;
  for (const std::byte byte : packet.subspan(field.at, field.size))
    value = value << 8 | std::to_integer<uint64_t>(byte);
  return value;
}

void put(std::vector<std::byte>& packet, Field field, uint64_t value) {
  for (size_t at = field.size; at-- > 0; value >>= 8) packet[field.at + at] = static_cast<std::byte>(value);
}

uint64_t stamp_of(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch());
  const auto ns = static_cast<uint64_t>((time.time_since_epoch() - seconds).count());
  return static_cast<uint64_t>(seconds.count() + kSecondsFrom1900To1970) << 32 | (ns << 32) / kNsPerSecond;
}

WallTime time_of(uint64_t stamp, WallTime now) {
  const int64_t second = now.time_since_epoch() / 1s;
  const auto ahead = static_cast<int32_t>((stamp >> 32) - static_cast<uint64_t>(second + kSecondsFrom1900To1970));
  return WallTime((second + ahead) * 1s + Duration(static_cast<uint32_t>(stamp) * kNsPerSecond >> 32));
}

}  // namespace

std::vector<std::byte> question(uint64_t nonce) {
  std::vector<std::byte> packet(kPacketBytes);
  put(packet, kFlags, kVersion4 | kClient);
  put(packet, kSent, nonce);
  return packet;
}

std::optional<Answer> read_answer(ByteView packet, uint64_t nonce, WallTime now) {
  if (packet.size() < kPacketBytes || (get(packet, kFlags) & kModeMask) != kServer || get(packet, kAsked) != nonce)
    return std::nullopt;
  Answer answer{time_of(get(packet, kReceived), now), time_of(get(packet, kSent), now)};
  const uint64_t stratum = get(packet, kStratum);
  const uint64_t source = get(packet, kSource);
  answer.has_outside_source =
      source >> 8 != kLocalClock >> 8 &&
      std::ranges::count(std::array{kLocalSource, kOrphan, kOrphanSource, kOurSource}, source) == 0;
  answer.is_refusal = stratum == 0 && std::ranges::count(kKisses, source) > 0;
  if (get(packet, kFlags) < kUnlocked && stratum > 0 && stratum < kNoStratum)
    answer.error = Duration((get(packet, kRootDelay) / 2 + get(packet, kRootDispersion) + 1) * kNsPerSecond >> 16);
  return answer;
}

std::vector<std::byte> answer_to(ByteView packet, const Answer& answer) {
  constexpr int8_t kMicrosecond = -20;  // as a power of two
  const uint64_t mode = packet.size() < kPacketBytes ? 0 : get(packet, kFlags) & kModeMask;
  if (mode != kClient && mode != kActivePeer) return {};
  std::vector<std::byte> reply(kPacketBytes);
  put(reply, kFlags, (answer.error ? 0 : kUnlocked) | (get(packet, kFlags) & kVersionMask) | (mode + 1));
  put(reply, kStratum, answer.error ? 1 : kNoStratum);
  put(reply, kPoll, get(packet, kPoll));
  put(reply, kPrecision, static_cast<uint8_t>(kMicrosecond));
  const Duration error = std::clamp<Duration>(answer.error.value_or(Duration::max()), 0s, 16s);
  put(reply, kRootDispersion, static_cast<uint64_t>((error.count() << 16) / kNsPerSecond + 1));
  put(reply, kSource, answer.has_outside_source ? 0 : kOurSource);
  put(reply, kLastSet, stamp_of(answer.received - 1s));
  put(reply, kAsked, get(packet, kSent));
  put(reply, kReceived, stamp_of(answer.received));
  put(reply, kSent, stamp_of(answer.sent));
  return reply;
}

}  // namespace framealign::ntp
