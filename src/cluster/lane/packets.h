#pragma once

#include <vector>

#include "base/wire/codec.h"

// A lane carries a stream of messages in packets. Numbers and offsets are the low 32 bits of counts that never wrap.
namespace framealign::lane {

inline constexpr size_t kSafePacketBytes = 1180;          // fits any path, with the driver's seal
inline constexpr size_t kLongestSpan = size_t{32} << 20;  // of a stream, from its first byte that has not arrived
inline constexpr size_t kMostDataShards = 96;
inline constexpr size_t kLargestShard = 1500;
inline constexpr size_t kMostHoles = 64;

enum class PacketKind : uint8_t {
  probe = 0,  // asks for a report; anything after its head only tests the size
  piece = 1,
  shard = 2,
  report = 3,
};

// When its sender wants a packet's report.
enum class Asks : uint8_t {
  soon = 0,  // more of its train follows
  at_once = 1,
  at_leisure = 2,  // within kLeisure, so that it can ride with what the receiver sends next
};
inline constexpr Duration kLeisure = 25ms;
inline constexpr Duration kMostMoreLeisure = 50ms;  // that a receiver which seldom sends may say that it takes

// Begins every packet but a report.
struct PacketHead {
  static constexpr size_t kBytes = 8;
  PacketKind kind = PacketKind::probe;
  Asks asks = Asks::soon;
  uint8_t stream = 0;   // changes each time that the sender has gone over to TCP
  uint8_t train = 0;    // changes each time that it has paused
  uint32_t number = 0;  // a resend has a new one
  FRAMEALIGN_FIELDS(kind, asks, stream, train, number)
};

// Bytes of the stream follow.
struct PieceHead {
  static constexpr size_t kBytes = 4;
  uint32_t offset = 0;
  FRAMEALIGN_FIELDS(offset)
};

// Any `needed` shards of a block give all of it. It holds pieces, each after a PieceInBlock, and then zeros.
struct ShardHead {
  static constexpr size_t kBytes = 4;
  uint16_t block = 0;
  uint8_t needed = 0;
  uint8_t row = 0;  // those from `needed` on are parity
  FRAMEALIGN_FIELDS(block, needed, row)
};

struct PieceInBlock {
  static constexpr size_t kBytes = 8;
  uint32_t offset = 0;
  uint32_t size = 0;
  FRAMEALIGN_FIELDS(offset, size)
};

struct Hole {
  uint32_t first = 0;
  uint32_t count = 0;
  FRAMEALIGN_FIELDS(first, count)
};

// Each repeats what earlier ones said, so a lost one costs nothing.
struct Report {
  PacketKind kind = PacketKind::report;
  uint8_t stream = 0;
  uint32_t in_order = 0;    // the stream is whole up to here
  uint32_t known_from = 0;  // of the packets from here to `end`, all have come but those in `holes`
  uint32_t end = 0;
  uint32_t held_us = 0;         // since the last of them came
  uint32_t overtaken_us = 0;    // the longest that a packet has lately come after a later one
  uint32_t train_bytes = 0;     // in all, of the packets that followed another of their train,
  uint32_t train_us = 0;        // and the time from those others to them
  uint32_t beside_bytes = 0;    // in all, that other senders' lanes have brought the same output
  uint8_t more_leisure_ms = 0;  // that the next reports may take, beyond kLeisure
  std::vector<Hole> holes;
  FRAMEALIGN_FIELDS(kind, stream, in_order, known_from, end, held_us, overtaken_us, train_bytes, train_us, beside_bytes,
                    more_leisure_ms, holes)
};

// The count with these low bits that is nearest to `near`. It is negative if the peer is wrong.
constexpr int64_t unwrap(uint32_t low, int64_t near) {
  return near + static_cast<int32_t>(low - static_cast<uint32_t>(near));
}

// Part of a stream.
struct Piece {
  int64_t offset = 0;
  size_t size = 0;
  int64_t end() const { return offset + static_cast<int64_t>(size); }
};

}  // namespace framealign::lane
