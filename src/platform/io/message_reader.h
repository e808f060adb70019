#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "base/core/host.h"

namespace framealign::io {

// Cuts a stream into messages. A payload gets a buffer of its own size, unless it can stay where it was read.
class MessageReader {
 public:
  void hash_payloads() { hashes_ = true; }  // while they are in the cache, and on whichever thread reads
  // Fails on a message past the limits. The messages before it can still be delivered.
  // If `owner` holds the bytes, a payload that lies whole among them stays there.
  Result<> feed(ByteView bytes, const std::shared_ptr<std::byte[]>& owner = nullptr);

  // Where the stream's next bytes can be put directly, in the middle of a payload. Otherwise empty.
  std::span<std::byte> payload_space();
  void payload_written(size_t bytes);

  bool between_messages() const { return envelope_filled_ == 0; }
  size_t size_of_next() const { return body_size_ + payload_size_; }  // the partial message, or zero
  size_t complete_count() const { return complete_.size(); }

  // Calls `handle(Message&)` for each complete message, and forgets them.
  template <class Handle>
  void deliver(Handle&& handle) {
    size_t body_start = 0;
    for (Complete& complete : complete_) {
      Message message{complete.type, ByteView(bodies_).subspan(body_start, complete.body_size),
                      std::move(complete.payload), complete.payload_hash};
      message.another_follows = &complete != &complete_.back() && std::next(&complete)->type == complete.type;
      body_start += complete.body_size;
      handle(message);
    }
    forget_delivered(body_start);
  }

 private:
  struct Complete {
    uint8_t type;
    uint32_t body_size;
    Bytes payload;
    std::optional<uint64_t> payload_hash;
  };

  Result<> open_envelope();
  void finish_if_complete();
  void finish(Bytes payload);
  void forget_delivered(size_t body_bytes);

  bool hashes_ = false;
  std::vector<Complete> complete_;
  std::vector<std::byte> bodies_;  // of the complete messages, then of the partial one

  std::array<std::byte, kEnvelopeBytes> envelope_{};
  size_t envelope_filled_ = 0;
  uint32_t body_size_ = 0;
  size_t body_filled_ = 0;
  std::shared_ptr<std::byte[]> payload_;
  size_t payload_size_ = 0;
  size_t payload_capacity_ = 0;
  size_t largest_payload_ = 0;  // that has come whole
  size_t payload_filled_ = 0;
};

}  // namespace framealign::io
