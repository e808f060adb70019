#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/core/packet_port.h"
#include "cluster/lane/outbound_stream.h"

namespace framealign::lane {

// Makes messages of a stream's pieces, which may come in any order, overlap and repeat.
class InboundStream {
 public:
  struct Whole {
    uint8_t type = 0;
    std::vector<std::byte> body;
    Bytes payload;
  };

  explicit InboundStream(PacketPort& port) : port_(port) {}

  Result<> take(Piece piece, ByteView bytes);  // zeros make up the rest of the piece
  void begin_again();                          // at offset 0. Whole messages stay.
  std::optional<Whole> pop();
  bool next_is_of(uint8_t type) const { return !whole_.empty() && whole_.front().type == type; }
  void limit_messages(size_t bytes) { message_limit_ = bytes; }

  int64_t in_order() const { return in_order_; }
  size_t waiting_bytes() const { return early_bytes_ + whole_bytes_; }

 private:
  enum class Part : uint8_t { envelope, body, payload, absent };
  struct Early {
    std::vector<std::byte> bytes;
    size_t size = 0;
  };

  Result<> take_in_order(Piece piece, ByteView bytes);
  Result<> end_part();
  void expect(Part part, std::byte* into, size_t bytes);

  PacketPort& port_;
  size_t message_limit_ = SIZE_MAX;
  int64_t in_order_ = 0;
  std::multimap<int64_t, Early> early_;
  size_t early_bytes_ = 0;
  std::array<std::byte, Envelope::kBytes> envelope_bytes_{};
  Envelope envelope_;
  std::vector<std::byte> body_;
  std::shared_ptr<std::byte[]> payload_;
  Part part_ = Part::envelope;
  std::byte* into_ = envelope_bytes_.data();
  size_t lacking_ = Envelope::kBytes;  // of that part
  std::deque<Whole> whole_;
  size_t whole_bytes_ = 0;
};

}  // namespace framealign::lane
