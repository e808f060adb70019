#pragma once

#include <charconv>
#include <optional>
#include <string_view>
#include <utility>

namespace framealign {

// The whole of `text` as a decimal number.
template <class Number>
std::optional<Number> number_from(std::string_view text) {
  Number number{};
  const auto [stop, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || stop != text.end()) return std::nullopt;
  return number;
}

// The text before and after the first `separator`. Without one, the second is `otherwise`.
inline std::pair<std::string_view, std::string_view> split_at(std::string_view text, char separator,
                                                              std::string_view otherwise = {}) {
  const size_t place = text.find(separator);
  if (place == std::string_view::npos) return {text, otherwise};
  return {text.substr(0, place), text.substr(place + 1)};
}

}  // namespace framealign
