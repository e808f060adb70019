#pragma once

#include <fnmatch.h>

#include <string>

namespace framealign {

// Where either a name or a shell pattern may stand.
inline bool is_pattern(const std::string& text) { return text.find_first_of("*?") != std::string::npos; }

inline bool selects(const std::string& name_or_pattern, const std::string& name) {
  return name_or_pattern == name ||
         (is_pattern(name_or_pattern) && ::fnmatch(name_or_pattern.c_str(), name.c_str(), 0) == 0);
}

}  // namespace framealign
