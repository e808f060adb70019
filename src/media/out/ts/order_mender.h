#pragma once

#include <optional>

#include "media/common/picture_numbers.h"

namespace framealign::media {

// An H.264 decoder shows pictures by their order counts, of which a slice has only the low bits. After a gap, an open
// GOP's may seem older than those before it, and H.264 has no mark for a broken link. So they are all moved on, up to
// the next IDR.
class OrderMender {
 public:
  Bytes pass(Bytes frame, bool is_key_after_gap);  // in decode order

 private:
  BitReader at_order_count(ByteView slice_body) const;
  void append_shifted(std::vector<std::byte>& out, ByteView slice) const;
  Bytes shifted(ByteView frame) const;
  uint32_t wrapped(uint32_t count) const { return count % (1U << numbering_.order_bits); }

  H264Numbering numbering_;
  std::optional<uint32_t> last_reference_;  // its count, as passed on
  uint32_t shift_ = 0;
};

}  // namespace framealign::media
