#include "platform/access/crypto.h"

#include <fmt/ranges.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>

#include "base/core/result.h"

namespace framealign {
namespace {

const uint8_t* octets(ByteView bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }
uint8_t* writable_octets(std::span<std::byte> bytes) { return reinterpret_cast<uint8_t*>(bytes.data()); }

// Looking the algorithm up costs more than using it, so each thread does that once.
EVP_MAC_CTX* hmac_context() {
  thread_local const auto cached = [] {
    const std::unique_ptr<EVP_MAC, void (*)(EVP_MAC*)> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
    invariant(mac != nullptr);
    std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context(EVP_MAC_CTX_new(mac.get()), EVP_MAC_CTX_free);
    std::string digest = "SHA256";
    const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                                OSSL_PARAM_construct_end()};
    invariant(context != nullptr && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
    return context;
  }();
  return cached.get();
}

using OwnedKey = std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)>;
using OwnedSigner = std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)>;

OwnedKey private_key(int type, const Secret& secret) {
  OwnedKey key(EVP_PKEY_new_raw_private_key(type, nullptr, octets(secret), secret.size()), EVP_PKEY_free);
  invariant(key != nullptr);
  return key;
}

OwnedKey public_key(int type, const PublicKey& bytes) {
  OwnedKey key(EVP_PKEY_new_raw_public_key(type, nullptr, octets(bytes), bytes.size()), EVP_PKEY_free);
  invariant(key != nullptr);
  return key;
}

PublicKey public_half_of(const OwnedKey& key) {
  PublicKey bytes{};
  size_t size = bytes.size();
  invariant(EVP_PKEY_get_raw_public_key(key.get(), writable_octets(bytes), &size) == 1);
  return bytes;
}

}  // namespace

Digest sha256(ByteView bytes) {
  Digest digest{};
  invariant(EVP_Digest(bytes.data(), bytes.size(), writable_octets(digest), nullptr, EVP_sha256(), nullptr) == 1);
  return digest;
}

Digest hmac_sha256(ByteView key, std::initializer_list<ByteView> parts) {
  EVP_MAC_CTX* context = hmac_context();
  invariant(EVP_MAC_init(context, octets(key), key.size(), nullptr) == 1);
  for (const ByteView part : parts) invariant(EVP_MAC_update(context, octets(part), part.size()) == 1);
  Digest digest{};
  size_t size = 0;
  invariant(EVP_MAC_final(context, writable_octets(digest), &size, digest.size()) == 1);
  return digest;
}

bool equal_in_constant_time(ByteView left, ByteView right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

void fill_with_random(std::span<std::byte> bytes) {
  invariant(RAND_priv_bytes(writable_octets(bytes), static_cast<int>(bytes.size())) == 1);
}

PublicKey signing_key_of(const Secret& secret) { return public_half_of(private_key(EVP_PKEY_ED25519, secret)); }

Signature sign(const Secret& secret, ByteView text) {
  const OwnedKey key = private_key(EVP_PKEY_ED25519, secret);
  const OwnedSigner signer(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  Signature signature{};
  size_t size = signature.size();
  invariant(EVP_DigestSignInit(signer.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
            EVP_DigestSign(signer.get(), writable_octets(signature), &size, octets(text), text.size()) == 1);
  return signature;
}

bool is_signed_by(const PublicKey& signer, ByteView text, const Signature& signature) {
  const OwnedKey key = public_key(EVP_PKEY_ED25519, signer);
  const OwnedSigner checker(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  invariant(EVP_DigestVerifyInit(checker.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  return EVP_DigestVerify(checker.get(), octets(signature), signature.size(), octets(text), text.size()) == 1;
}

PublicKey exchange_key_of(const Secret& secret) { return public_half_of(private_key(EVP_PKEY_X25519, secret)); }

std::optional<Secret> agree(const Secret& own, const PublicKey& peer) {
  const std::unique_ptr<EVP_PKEY_CTX, void (*)(EVP_PKEY_CTX*)> exchange(
      EVP_PKEY_CTX_new(private_key(EVP_PKEY_X25519, own).get(), nullptr), EVP_PKEY_CTX_free);
  Secret shared{};
  size_t size = shared.size();
  const bool agreed = EVP_PKEY_derive_init(exchange.get()) == 1 &&
                      EVP_PKEY_derive_set_peer(exchange.get(), public_key(EVP_PKEY_X25519, peer).get()) == 1 &&
                      EVP_PKEY_derive(exchange.get(), writable_octets(shared), &size) == 1;
  ERR_clear_error();
  return agreed ? std::optional(shared) : std::nullopt;
}

std::string to_hex(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(std::span(octets(bytes), bytes.size()), ""));
}

bool from_hex(const std::string& text, std::span<std::byte> bytes) {
  size_t size = 0;
  const bool parsed = OPENSSL_hexstr2buf_ex(writable_octets(bytes), bytes.size(), &size, text.c_str(), '\0') == 1;
  ERR_clear_error();
  return parsed && size == bytes.size();
}

}  // namespace framealign
