#pragma once

#include <sys/uio.h>

#include <atomic>
#include <span>
#include <vector>

#include "base/core/bytes.h"

namespace framealign::io {

// Messages waiting to leave. Envelopes and bodies are packed together, and payloads stay where they are.
class SendQueue {
 public:
  void push(uint8_t type, ByteView body, Bytes payload);
  size_t size() const { return filling_size_ + leaving_size(); }

  // Makes what was pushed the leaving batch, once the last one has left.
  void promote();

  // These touch only the leaving batch, so another thread may call them while this one pushes.
  size_t leaving_size() const { return leaving_size_.load(std::memory_order_relaxed); }
  // Points `slots` at the batch's front, for at least `wanted` bytes if it can, and returns those that it used.
  std::span<iovec> front(std::span<iovec> slots, size_t wanted);
  void consume(size_t bytes);  // no more than front() gave

  // Gives a buffer of its own to each payload that was here at the last call too.
  void copy_old_payloads();
  void clear();

 private:
  // A stretch of `packed`, then one payload.
  struct Piece {
    size_t packed_end;
    Bytes payload;
    uint32_t age = 0;
  };
  struct Batch {
    std::vector<std::byte> packed;
    std::vector<Piece> pieces;
  };

  void start_next_batch();

  // Two batches take turns, so that nothing is ever moved to close a gap.
  Batch filling_;
  Batch leaving_;
  size_t next_piece_ = 0;
  size_t packed_sent_ = 0;
  size_t payload_sent_ = 0;
  size_t filling_size_ = 0;
  std::atomic<size_t> leaving_size_ = 0;
};

}  // namespace framealign::io
