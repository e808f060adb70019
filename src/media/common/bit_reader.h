#pragma once

#include <cstdint>

#include "base/core/bytes.h"

namespace framealign::media {

inline unsigned byte_at(ByteView bytes, size_t index) { return index < bytes.size() ? unsigned(bytes[index]) : 0; }

// Reads a header's fields, high bit first. Past the end, it reads zeros.
class BitReader {
 public:
  explicit BitReader(ByteView bytes) : bytes_(bytes) {}

  uint32_t bits(int count) {  // up to 32
    uint64_t window = 0;
    const size_t end = position_ + static_cast<size_t>(count);
    for (size_t at = position_ / 8; at < (end + 7) / 8; ++at) window = window << 8 | byte_at(bytes_, at);
    position_ = end;
    return static_cast<uint32_t>(window >> (8 - end % 8) % 8 & ((uint64_t{1} << count) - 1));
  }
  uint32_t exp_golomb() {
    constexpr int kLongest = 31;
    int zeros = 0;
    while (zeros < kLongest && bits(1) == 0) ++zeros;
    return (1U << zeros) - 1 + bits(zeros);
  }
  BitReader& skip(size_t count) {
    position_ += count;
    return *this;
  }
  size_t position() const { return position_; }
  bool at_end() const { return position_ >= 8 * bytes_.size(); }

 private:
  ByteView bytes_;
  size_t position_ = 0;
};

}  // namespace framealign::media
