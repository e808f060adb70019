#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/core/name_pattern.h"

namespace framealign {

// Some names and patterns. Only the patterns cost a search.
class CameraChoice {
 public:
  CameraChoice() = default;
  explicit CameraChoice(const std::vector<std::string>& names_or_patterns) {
    for (const std::string& each : names_or_patterns) {
      if (is_pattern(each)) {
        patterns_.push_back(each);
      } else {
        names_.insert(each);
      }
    }
  }

  bool includes(const std::string& camera) const {
    return names_.contains(camera) ||
           std::ranges::any_of(patterns_, [&](const std::string& pattern) { return selects(pattern, camera); });
  }
  const std::set<std::string>& names() const { return names_; }
  bool has_patterns() const { return !patterns_.empty(); }

 private:
  std::set<std::string> names_;
  std::vector<std::string> patterns_;
};

}  // namespace framealign
