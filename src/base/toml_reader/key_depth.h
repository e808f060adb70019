#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace framealign {

inline constexpr size_t kMaxKeyParts = 8;

// The TOML library limits how deeply values nest, but not keys, and takes a stack frame for each part of one.
std::optional<size_t> line_of_too_deep_a_key(std::string_view toml);

}  // namespace framealign
