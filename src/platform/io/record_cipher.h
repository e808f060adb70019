#pragma once

#include <memory>

#include "platform/access/crypto.h"

struct gcry_cipher_handle;

namespace framealign::io {

// AES-128-OCB (RFC 7253) for one direction of one connection. Each record's nonce is its number, so one that is
// dropped, repeated or moved fails its check.
class RecordCipher {
 public:
  static constexpr size_t kBlockBytes = 16;
  static constexpr size_t kTagBytes = 16;

  // False where the system's policy forbids it.
  static bool available();

  RecordCipher(const Digest& secret, uint64_t records_per_key);

  void begin_record();
  void encrypt(ByteView whole_blocks, std::byte* out);
  void encrypt_last(std::span<std::byte> in_place, std::byte* tag);

  // A whole record. `out` holds nothing of use unless this returns true.
  [[nodiscard]] bool decrypt(ByteView ciphertext, const std::byte* tag, std::byte* out);

 private:
  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> cipher_;
  Digest secret_;
  uint64_t records_per_key_;
  uint64_t records_ = 0;
};

}  // namespace framealign::io
