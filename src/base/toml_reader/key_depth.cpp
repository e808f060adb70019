#include "base/toml_reader/key_depth.h"

#include <algorithm>

namespace framealign {
namespace {

// Where the string that opens at `start` closes.
size_t last_of_string(std::string_view toml, size_t start) {
  const char quote = toml[start];
  const std::string_view triple = quote == '"' ? R"(""")" : "'''";
  const std::string_view mark = toml.substr(start).starts_with(triple) ? triple : triple.substr(0, 1);
  size_t at = start + mark.size();
  while (at < toml.size() && !toml.substr(at).starts_with(mark)) at += quote == '"' && toml[at] == '\\' ? 2 : 1;
  // A long string's text may end with quotes.
  return mark.size() == 1 ? at : std::min(toml.find_first_not_of(quote, at), toml.size()) - 1;
}

}  // namespace

std::optional<size_t> line_of_too_deep_a_key(std::string_view toml) {
  size_t parts = 1;
  for (size_t at = 0; at < toml.size(); ++at) {
    const char letter = toml[at];
    if (letter == '"' || letter == '\'') {
      at = last_of_string(toml, at);
    } else if (letter == '#') {
      at = std::min(toml.find('\n', at), toml.size()) - 1;
    } else if (letter == '\n' || letter == '=' || letter == ',') {
      parts = 1;
    } else if (letter == '.' && ++parts > kMaxKeyParts) {
      return std::ranges::count(toml.substr(0, at), '\n') + 1;
    }
  }
  return std::nullopt;
}

}  // namespace framealign
