#pragma once

#include <array>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/core/bytes.h"

// Thin calls into OpenSSL.
namespace framealign {

using Digest = std::array<std::byte, 32>;
using Secret = std::array<std::byte, 32>;
using PublicKey = std::array<std::byte, 32>;
using Signature = std::array<std::byte, 64>;

Digest sha256(ByteView bytes);
Digest hmac_sha256(ByteView key, std::initializer_list<ByteView> parts);
bool equal_in_constant_time(ByteView left, ByteView right);
void fill_with_random(std::span<std::byte> bytes);

// Ed25519.
PublicKey signing_key_of(const Secret& secret);
Signature sign(const Secret& secret, ByteView text);
[[nodiscard]] bool is_signed_by(const PublicKey& signer, ByteView text, const Signature& signature);

// X25519. Both sides arrive at the same secret, unless `peer` is no real key.
PublicKey exchange_key_of(const Secret& secret);
std::optional<Secret> agree(const Secret& own, const PublicKey& peer);

std::string to_hex(ByteView bytes);
// Fails unless `text` fills `bytes` exactly.
[[nodiscard]] bool from_hex(const std::string& text, std::span<std::byte> bytes);

}  // namespace framealign
