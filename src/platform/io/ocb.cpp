#include "platform/io/ocb.h"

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

bool Ocb::available() {
  static const bool allowed =
      decltype(cipher_)(open_cipher(), gcry_cipher_close) != nullptr && !gcry_fips_mode_active();
  return allowed;
}

Ocb::Ocb() : cipher_(open_cipher(), gcry_cipher_close) { invariant(cipher_ != nullptr); }

void Ocb::set_key(const Digest& key) { invariant(gcry_cipher_setkey(cipher_.get(), key.data(), kKeyBytes) == 0); }

void Ocb::begin(ByteView nonce) {
  std::array<std::byte, kNonceBytes> padded{};
  invariant(nonce.size() <= padded.size());
  std::memcpy(padded.data(), nonce.data(), nonce.size());
  invariant(gcry_cipher_setiv(cipher_.get(), padded.data(), padded.size()) == 0);
}

void Ocb::encrypt(ByteView whole_blocks, std::byte* out) {
  const size_t size = whole_blocks.size();
  invariant(size == 0 || gcry_cipher_encrypt(cipher_.get(), out, size, whole_blocks.data(), size) == 0);
}

void Ocb::encrypt_last(std::span<std::byte> in_place, std::byte* tag) {
  invariant(gcry_cipher_final(cipher_.get()) == 0 &&
            gcry_cipher_encrypt(cipher_.get(), in_place.data(), in_place.size(), nullptr, 0) == 0 &&
            gcry_cipher_gettag(cipher_.get(), tag, kTagBytes) == 0);
}

bool Ocb::decrypt(ByteView ciphertext, const std::byte* tag, std::byte* out) {
  return gcry_cipher_final(cipher_.get()) == 0 &&
         gcry_cipher_decrypt(cipher_.get(), out, ciphertext.size(), ciphertext.data(), ciphertext.size()) == 0 &&
         gcry_cipher_checktag(cipher_.get(), tag, kTagBytes) == 0;
}

}  // namespace framealign::io
