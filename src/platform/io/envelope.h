#pragma once

#include <cstdint>

#include "base/core/host.h"

namespace framealign::io {

// What precedes each message, as it lies on the wire of a little-endian machine.
class Envelope {
 public:
  Envelope(uint8_t type, size_t body_size, size_t payload_size)
      : type_and_body_size_(type | static_cast<uint32_t>(body_size << 8)),
        payload_size_(static_cast<uint32_t>(payload_size)) {}

  uint8_t type() const { return static_cast<uint8_t>(type_and_body_size_); }
  uint32_t body_size() const { return type_and_body_size_ >> 8; }
  uint32_t payload_size() const { return payload_size_; }

 private:
  uint32_t type_and_body_size_;
  uint32_t payload_size_;
};
static_assert(sizeof(Envelope) == kEnvelopeBytes);

}  // namespace framealign::io
