#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/core/host.h"
#include "cluster/lane/packets.h"

namespace framealign::lane {

// Goes before each message's body and payload in a stream.
struct Envelope {
  static constexpr size_t kBytes = 13;
  uint8_t type = 0;
  uint32_t body_bytes = 0;
  uint32_t payload_bytes = 0;
  uint32_t absent_bytes = 0;  // that a stand-in counts beyond those. The stream has zeros for them.
  FRAMEALIGN_FIELDS(type, body_bytes, payload_bytes, absent_bytes)
};

// Messages as one run of bytes, kept until the peer has them.
class OutboundStream {
 public:
  struct Kept {
    int64_t offset = 0;
    uint8_t type = 0;
    uint32_t head_bytes = 0;  // of its envelope and body
    size_t head_at = 0;       // among all heads so far
    Bytes payload;
    MachineTime since;
    std::optional<MachineTime> due;

    int64_t end() const { return offset + head_bytes + std::ssize(payload); }
  };

  void push(uint8_t type, ByteView body, Bytes payload, MachineTime since, std::optional<MachineTime> due);
  void confirm(int64_t offset);  // the peer has all before it

  // Adds views of the piece's start to `views`, and says how many bytes they stand for. That is all of them, unless a
  // stand-in ends sooner.
  size_t gather(Piece piece, std::vector<ByteView>& views) const;
  void copy(Piece piece, std::byte* to) const;  // into zeros
  const Kept* first_due_from(int64_t offset) const;
  const Kept& at(int64_t offset) const { return kept_[index_at(offset)]; }

  int64_t confirmed() const { return confirmed_; }
  int64_t end() const { return end_; }
  const std::deque<Kept>& kept() const { return kept_; }
  ByteView body_of(const Kept& message) const { return head_of(message).subspan(Envelope::kBytes); }

 private:
  size_t index_at(int64_t offset) const;
  ByteView head_of(const Kept& message) const {
    return {&heads_[message.head_at - heads_dropped_], message.head_bytes};
  }
  void drop_confirmed_heads();

  std::deque<Kept> kept_;
  std::vector<std::byte> heads_;  // end to end, which spares each message an allocation
  size_t heads_dropped_ = 0;      // bytes, from its front
  int64_t confirmed_ = 0;
  int64_t end_ = 0;
  int64_t last_due_end_ = 0;  // of the last message that has a deadline
  mutable size_t last_found_ = 0;
};

}  // namespace framealign::lane
