#pragma once

#include <fnmatch.h>

#include <string>
#include <string_view>

namespace framealign {

// Where either a name or a shell pattern may stand.
inline bool is_pattern(const std::string& text) { return text.find_first_of("*?") != std::string::npos; }

// Selects just that name, whatever characters it has.
inline std::string pattern_for(const std::string& name) {
  if (!is_pattern(name)) return name;
  std::string pattern;
  for (const char each : name) {
    if (std::string_view("*?[\\").find(each) != std::string_view::npos) pattern += '\\';
    pattern += each;
  }
  return pattern;
}

inline bool selects(const std::string& name_or_pattern, const std::string& name) {
  return name_or_pattern == name ||
         (is_pattern(name_or_pattern) && ::fnmatch(name_or_pattern.c_str(), name.c_str(), 0) == 0);
}

}  // namespace framealign
