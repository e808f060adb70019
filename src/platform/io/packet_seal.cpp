#include "platform/io/packet_seal.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/core/result.h"

namespace framealign::io {
namespace {

std::span<std::byte> content_of(std::span<std::byte> packet) {
  return packet.subspan(PacketSeal::kHeaderBytes, packet.size() - PacketSeal::kAddedBytes);
}

}  // namespace

std::optional<PacketSeal::LaneId> PacketSeal::lane_of(ByteView packet) {
  if (packet.size() < kAddedBytes) return std::nullopt;
  LaneId id = 0;
  std::memcpy(&id, packet.data(), sizeof id);
  return id;
}

void PacketSeal::begin(ByteView header, uint64_t number) {
  if (const uint64_t key_number = number / packets_per_key_; std::exchange(key_number_, key_number) != key_number) {
    const std::array name{id_, key_number};
    cipher_.set_key(hmac_sha256(secret_, {std::as_bytes(std::span(name))}));
  }
  cipher_.begin(header);
}

void PacketSeal::seal(std::span<std::byte> packet) {
  invariant(packet.size() >= kAddedBytes && next_ >> (8 * kNumberBytes) == 0);
  std::memcpy(packet.data(), &id_, sizeof(LaneId));
  std::memcpy(&packet[sizeof(LaneId)], &next_, kNumberBytes);
  begin(packet.first(kHeaderBytes), next_++);
  cipher_.encrypt_last(content_of(packet), packet.last(Ocb::kTagBytes).data());
}

bool PacketSeal::may_be_new(uint64_t number) const {
  return number >= next_ || (next_ - number <= kReplayWindow && !seen_[number % kReplayWindow]);
}

std::optional<PacketSeal::Opened> PacketSeal::open(std::span<std::byte> packet) {
  if (lane_of(packet) != static_cast<LaneId>(id_)) return std::nullopt;
  // In one load. One that had to be pieced together would wait for the last packet's bytes to reach memory.
  uint64_t number = 0;
  std::memcpy(&number, &packet[kHeaderBytes - sizeof number], sizeof number);
  number >>= 8 * (sizeof number - kNumberBytes);
  if (!may_be_new(number)) return std::nullopt;
  begin(packet.first(kHeaderBytes), number);
  const std::span<std::byte> content = content_of(packet);
  if (!cipher_.decrypt(content, packet.last(Ocb::kTagBytes).data(), content.data())) return std::nullopt;

  const bool is_newest = number >= next_;
  for (uint64_t skipped = next_; skipped < std::min(number, next_ + kReplayWindow); ++skipped)
    seen_.reset(skipped % kReplayWindow);
  seen_.set(number % kReplayWindow);
  next_ = std::max(next_, number + 1);
  return Opened{content, is_newest};
}

}  // namespace framealign::io
