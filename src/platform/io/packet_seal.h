#pragma once

#include <bitset>
#include <optional>

#include "platform/io/ocb.h"

namespace framealign::io {

struct LaneSecrets {
  Digest sending{};
  Digest receiving{};
};

// Seals or opens the packets of one direction of one lane. Each stands alone: the lane's id, its number, ciphertext and
// a tag. The first two are its nonce.
class PacketSeal {
 public:
  using LaneId = uint32_t;
  static constexpr size_t kNumberBytes = 6;
  static constexpr size_t kHeaderBytes = sizeof(LaneId) + kNumberBytes;
  static constexpr size_t kAddedBytes = kHeaderBytes + Ocb::kTagBytes;
  static constexpr size_t kReplayWindow = 8192;  // packets. One that is further behind is refused too.
  static constexpr uint64_t kPacketsPerKey = uint64_t{1} << 24;

  struct Opened {
    ByteView content;
    bool is_newest = false;
  };

  static std::optional<LaneId> lane_of(ByteView packet);

  // Packets show only the low half of `id`.
  PacketSeal(const Digest& secret, uint64_t id, uint64_t packets_per_key = kPacketsPerKey)
      : secret_(secret), id_(id), packets_per_key_(packets_per_key) {}

  // Both work in place, with the content after the header.
  void seal(std::span<std::byte> packet);
  std::optional<Opened> open(std::span<std::byte> packet);

 private:
  void begin(ByteView header, uint64_t number);
  bool may_be_new(uint64_t number) const;

  Ocb cipher_;
  Digest secret_;
  uint64_t id_;
  uint64_t packets_per_key_;
  std::optional<uint64_t> key_number_;
  uint64_t next_ = 0;
  std::bitset<kReplayWindow> seen_;  // by the remainder of the number
};

}  // namespace framealign::io
