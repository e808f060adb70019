#pragma once

#include <fmt/core.h>

#include <cctype>
#include <string>

namespace framealign {

// Its slashes stay.
inline std::string escaped_for_url(std::string_view path) {
  std::string text;
  for (const char letter : path) {
    const auto byte = static_cast<unsigned char>(letter);
    const bool is_plain = std::isalnum(byte) != 0 || std::string_view("-._~/").find(letter) != std::string_view::npos;
    text += is_plain ? std::string(1, letter) : fmt::format("%{:02X}", byte);
  }
  return text;
}

}  // namespace framealign
