#pragma once

#include <vector>

#include "base/core/host.h"

namespace framealign {

// Messages that are kept for later, oldest first. Every frame that is sent passes through one, so keeping a message
// allocates nothing.
class MessageBacklog {
 public:
  struct Taken {
    uint8_t type = 0;
    std::vector<std::byte> body;
    Bytes payload;
  };

  void push(uint8_t type, ByteView body, Bytes payload);
  Taken pop();
  void keep_last(size_t bytes);  // the fewest whole messages that have so many
  void send_all(Link& link) const;

  bool empty() const { return count() == 0; }
  size_t count() const { return kept_.size() - first_; }
  size_t bytes() const { return bytes_; }  // on the wire

 private:
  struct Kept {
    uint8_t type = 0;
    uint32_t body_bytes = 0;
    size_t wire_bytes = 0;
    Bytes payload;
  };

  void drop_first();

  std::vector<Kept> kept_;
  std::vector<std::byte> bodies_;  // end to end
  size_t first_ = 0;
  size_t first_body_ = 0;
  size_t bytes_ = 0;
};

}  // namespace framealign
