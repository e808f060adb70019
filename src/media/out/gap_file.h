#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/core/result.h"

namespace framealign::media {

// A recording's gaps.csv. It only grows.
class GapFile {
 public:
  // The rows after `known_bytes` are newer than the checkpoint, so they may be given again.
  static Result<GapFile> open(const std::filesystem::path& folder, uint64_t known_bytes);

  Result<> add(std::string_view rows);
  uint64_t bytes() const { return bytes_; }

 private:
  std::filesystem::path path_;
  uint64_t bytes_ = 0;
  std::multiset<std::string, std::less<>> may_come_again_;
};

}  // namespace framealign::media
