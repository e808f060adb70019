#include "platform/io/record_cipher.h"

namespace framealign::io {

void RecordCipher::begin_record() {
  if (records_ % records_per_key_ == 0) {
    set_key(hmac_sha256(secret_, {bytes_of("key")}));
    secret_ = hmac_sha256(secret_, {bytes_of("next")});
  }
  begin(std::as_bytes(std::span(&records_, 1)));
  ++records_;
}

bool RecordCipher::decrypt(ByteView ciphertext, const std::byte* tag, std::byte* out) {
  begin_record();
  return Ocb::decrypt(ciphertext, tag, out);
}

}  // namespace framealign::io
