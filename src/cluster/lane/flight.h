#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "cluster/lane/packets.h"
#include "cluster/lane/path_estimate.h"
#include "cluster/lane/wire_share.h"

namespace framealign::lane {

// Pieces that travel together, with parity.
struct Block {
  std::vector<Piece> pieces;
  ShardHead next;
  size_t shards = 0;
  size_t spares_left = 0;
  std::vector<std::byte> bytes;
};

// What a sender knew as a packet left.
struct Departure {
  uint32_t beside_bytes = 0;  // as last reported then
  MachineTime reported_at{};
  Duration ours{};  // the time that it and those before it take on the wire
  WireShare::Reckoning reckoning{};
};

// Packets that are alike, and follow each other in the stream. One record for each would cost more than its cipher.
struct Flying {
  PathEstimate::Packet packet;
  uint32_t size = 0;  // of each
  Piece piece;        // of all
  std::shared_ptr<Block> block;
  size_t count = 1;
  Departure departure;   // of the last
  Duration ours_step{};  // this and the next: from one to the next
  Duration queue_step{};
};

// The packets of a lane whose fate is not yet known, by their numbers.
class Flight {
 public:
  void add(Flying packet);         // the next
  Flying take_first(size_t most);  // of those that are alike
  void clear();

  bool empty() const { return flying_.empty(); }
  int64_t first() const { return first_; }
  int64_t end() const { return end_; }
  size_t packets() const { return static_cast<size_t>(end_ - first_); }
  size_t bytes() const { return bytes_; }
  size_t stream_bytes() const { return stream_bytes_; }
  MachineTime first_sent() const { return flying_.front().packet.sent; }
  std::pair<MachineTime, Departure> departure_of(int64_t number) const;

 private:
  std::deque<Flying> flying_;
  int64_t first_ = 0;
  int64_t end_ = 0;
  size_t bytes_ = 0;
  size_t stream_bytes_ = 0;
};

}  // namespace framealign::lane
