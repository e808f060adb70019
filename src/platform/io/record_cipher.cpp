#include "platform/io/record_cipher.h"

#include <gcrypt.h>

#include <cstring>

#include "base/core/result.h"

namespace framealign::io {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;

gcry_cipher_hd_t open_cipher() {
  static const bool ready = gcry_check_version(nullptr) != nullptr;
  gcry_cipher_hd_t cipher = nullptr;
  if (ready) gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0);
  return cipher;
}

}  // namespace

bool RecordCipher::available() {
  static const bool allowed =
      decltype(cipher_)(open_cipher(), gcry_cipher_close) != nullptr && !gcry_fips_mode_active();
  return allowed;
}

RecordCipher::RecordCipher(const Digest& secret, uint64_t records_per_key)
    : cipher_(open_cipher(), gcry_cipher_close), secret_(secret), records_per_key_(records_per_key) {
  invariant(cipher_ != nullptr);
}

void RecordCipher::begin_record() {
  if (records_ % records_per_key_ == 0) {
    invariant(gcry_cipher_setkey(cipher_.get(), hmac_sha256(secret_, {bytes_of("key")}).data(), kKeyBytes) == 0);
    secret_ = hmac_sha256(secret_, {bytes_of("next")});
  }
  std::array<std::byte, kNonceBytes> nonce{};
  std::memcpy(nonce.data(), &records_, sizeof records_);
  ++records_;
  invariant(gcry_cipher_setiv(cipher_.get(), nonce.data(), nonce.size()) == 0);
}

void RecordCipher::encrypt(ByteView whole_blocks, std::byte* out) {
  const size_t size = whole_blocks.size();
  invariant(size == 0 || gcry_cipher_encrypt(cipher_.get(), out, size, whole_blocks.data(), size) == 0);
}

void RecordCipher::encrypt_last(std::span<std::byte> in_place, std::byte* tag) {
  invariant(gcry_cipher_final(cipher_.get()) == 0 &&
            gcry_cipher_encrypt(cipher_.get(), in_place.data(), in_place.size(), nullptr, 0) == 0 &&
            gcry_cipher_gettag(cipher_.get(), tag, kTagBytes) == 0);
}

bool RecordCipher::decrypt(ByteView ciphertext, const std::byte* tag, std::byte* out) {
  begin_record();
  return gcry_cipher_final(cipher_.get()) == 0 &&
         gcry_cipher_decrypt(cipher_.get(), out, ciphertext.size(), ciphertext.data(), ciphertext.size()) == 0 &&
         gcry_cipher_checktag(cipher_.get(), tag, kTagBytes) == 0;
}

}  // namespace framealign::io
