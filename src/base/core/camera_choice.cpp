#include "base/core/camera_choice.h"

namespace framealign {

CameraChoice::CameraChoice(const std::vector<std::string>& names_or_patterns) {
  for (const std::string& each : names_or_patterns) {
    if (is_pattern(each)) {
      const size_t plain = each.find_first_of("*?[\\");
      patterns_[each.substr(0, plain)].push_back(each);
      lengths_.insert(plain);
    } else {
      names_.insert(each);
    }
  }
}

bool CameraChoice::includes(const std::string& camera) const {
  const auto selects_it = [&](const std::string& pattern) { return selects(pattern, camera); };
  return names_.contains(camera) || std::ranges::any_of(lengths_, [&](size_t length) {
           const auto alike = patterns_.find(std::string_view(camera).substr(0, length));
           return length <= camera.size() && alike != patterns_.end() && std::ranges::any_of(alike->second, selects_it);
         });
}

bool key_allows(const std::vector<std::string>& key_cameras, const std::string& camera) {
  return std::ranges::any_of(
      key_cameras, [&](const std::string& pattern) { return ::fnmatch(pattern.c_str(), camera.c_str(), 0) == 0; });
}

bool key_covers(const std::vector<std::string>& key_cameras, const std::vector<std::string>& patterns) {
  return std::ranges::all_of(patterns, [&](const std::string& pattern) {
    const bool is_name = pattern.find_first_of("*?[\\") == std::string::npos;
    return std::ranges::any_of(key_cameras, [&](const std::string& own) {
      // A `?` matches the other's `*`, but not all that it stands for.
      const bool has_only_stars = own.find_first_of("?[]\\") == std::string::npos;
      return own == pattern || ((is_name || has_only_stars) && ::fnmatch(own.c_str(), pattern.c_str(), 0) == 0);
    });
  });
}

}  // namespace framealign
