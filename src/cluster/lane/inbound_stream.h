#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/core/packet_port.h"
#include "cluster/lane/outbound_stream.h"

namespace framealign::lane {

// Makes messages of a stream's pieces, which may come in any order, overlap and repeat.
class InboundStream {
 public:
  explicit InboundStream(const PacketPort& port)
      : allocate_(port.allocator()), takes_stand_ins_(port.carries_stand_ins()) {}

  Result<> take(Piece piece, ByteView bytes);  // zeros make up the rest of the piece
  void begin_again();                          // at offset 0. Whole messages stay.
  std::optional<Message> pop();                // its body lasts until the next take()
  bool has_whole() const { return popped_ < whole_.size(); }
  void hash_payloads(bool hashes) { hashes_ = hashes; }  // while they are in the cache
  void limit_messages(size_t bytes) { message_limit_ = bytes; }

  int64_t in_order() const { return in_order_; }
  size_t waiting_bytes() const { return early_bytes_ + whole_bytes_; }

 private:
  enum class Part : uint8_t { envelope, body, payload, absent };
  struct Whole {
    uint8_t type = 0;
    uint32_t body_bytes = 0;
    Bytes payload;
    std::optional<uint64_t> payload_hash;
  };
  struct Early {
    std::vector<std::byte> bytes;
    size_t size = 0;
  };

  Result<> take_in_order(Piece piece, ByteView bytes);
  void keep(ByteView bytes);
  Result<> end_part();
  void finish_message();
  void drop_popped();
  void expect(Part part, std::byte* into, size_t bytes);

  PacketPort::Allocator allocate_;
  bool takes_stand_ins_;
  bool hashes_ = false;
  size_t message_limit_ = SIZE_MAX;
  int64_t in_order_ = 0;
  std::multimap<int64_t, Early> early_;
  size_t early_bytes_ = 0;
  std::array<std::byte, Envelope::kBytes> envelope_bytes_{};
  Envelope envelope_;
  std::shared_ptr<std::byte[]> payload_;
  Part part_ = Part::envelope;
  std::byte* into_ = envelope_bytes_.data();
  size_t lacking_ = Envelope::kBytes;  // of that part
  std::vector<Whole> whole_;
  std::vector<std::byte> bodies_;  // of those, and then of the message that is coming
  size_t whole_body_bytes_ = 0;    // where that one's begins
  size_t popped_ = 0;
  size_t popped_body_bytes_ = 0;
  size_t whole_bytes_ = 0;  // that have yet to be popped
};

}  // namespace framealign::lane
