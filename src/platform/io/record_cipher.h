#pragma once

#include "platform/io/ocb.h"

namespace framealign::io {

// The cipher for one direction of one connection. Each record's nonce is its number, so one that is dropped, repeated
// or moved fails its check.
class RecordCipher : private Ocb {
 public:
  using Ocb::available;
  using Ocb::encrypt;
  using Ocb::encrypt_last;
  using Ocb::kBlockBytes;
  using Ocb::kTagBytes;

  RecordCipher(const Digest& secret, uint64_t records_per_key) : secret_(secret), records_per_key_(records_per_key) {}

  void begin_record();
  // A whole record. `out` holds nothing of use unless this returns true.
  [[nodiscard]] bool decrypt(ByteView ciphertext, const std::byte* tag, std::byte* out);

 private:
  Digest secret_;
  uint64_t records_per_key_;
  uint64_t records_ = 0;
};

}  // namespace framealign::io
