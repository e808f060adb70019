#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/core/name_pattern.h"

namespace framealign {

// Some names and patterns. Only the patterns that begin as a camera's name does are tried on it.
class CameraChoice {
 public:
  CameraChoice() = default;
  explicit CameraChoice(const std::vector<std::string>& names_or_patterns);

  bool includes(const std::string& camera) const;
  const std::set<std::string>& names() const { return names_; }
  bool has_patterns() const { return !patterns_.empty(); }

 private:
  std::set<std::string> names_;
  std::map<std::string, std::vector<std::string>, std::less<>> patterns_;  // by their plain beginnings
  std::set<size_t> lengths_;                                               // of those
};

// Whether a key with these patterns allows that camera.
bool key_allows(const std::vector<std::string>& key_cameras, const std::string& camera);
// Whether it surely allows each camera that those patterns match.
bool key_covers(const std::vector<std::string>& key_cameras, const std::vector<std::string>& patterns);

}  // namespace framealign
