#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "media/common/codec.h"

namespace framealign::media {

// An output has room for only so many names in its life, and readers can ask for any. So only the first few are taken
// on trust, which spares a new camera the wait for a disk.
class NameBudget {
 public:
  static constexpr size_t kOnTrust = 256;

  void allow(const std::string& camera) { allowed_.insert(camera); }
  bool is_spent() const { return allowed_.size() >= kOnTrust; }
  // `saved` is the sorted names of which the cluster has frames.
  bool admits(const std::string& camera, const std::vector<std::string>& saved) {
    const bool exists =
        std::ranges::binary_search(saved, camera) || std::ranges::binary_search(saved, track_name(camera, 1));
    if (exists || !is_spent()) allow(camera);
    return allowed_.contains(camera);
  }

 private:
  std::set<std::string> allowed_;
};

}  // namespace framealign::media
