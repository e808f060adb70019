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

Digest sha256(ByteView bytes);
Digest hmac_sha256(ByteView key, std::initializer_list<ByteView> parts);
bool equal_in_constant_time(ByteView left, ByteView right);
void fill_with_random(std::span<std::byte> bytes);

std::string to_hex(ByteView bytes);
// Fails unless `text` fills `bytes` exactly.
[[nodiscard]] bool from_hex(const std::string& text, std::span<std::byte> bytes);

}  // namespace framealign
