#pragma once

#include <memory>

#include "platform/access/crypto.h"

struct gcry_cipher_handle;

namespace framealign::io {

// AES-128-OCB (RFC 7253).
class Ocb {
 public:
  static constexpr size_t kBlockBytes = 16;
  static constexpr size_t kTagBytes = 16;

  // False where the system's policy forbids it.
  static bool available();

  Ocb();

  void set_key(const Digest& key);  // its first half
  void begin(ByteView nonce);       // of up to 12 bytes
  void encrypt(ByteView whole_blocks, std::byte* out);
  void encrypt_last(std::span<std::byte> in_place, std::byte* tag);
  // `out` holds nothing of use unless this returns true. It may be the ciphertext itself.
  [[nodiscard]] bool decrypt(ByteView ciphertext, const std::byte* tag, std::byte* out);

 private:
  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> cipher_;
};

}  // namespace framealign::io
