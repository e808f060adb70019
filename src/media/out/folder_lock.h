#pragma once

#include <filesystem>

#include "base/files/descriptor.h"

namespace framealign::media {

// Keeps a recording's folder to one recorder.
class FolderLock {
 public:
  explicit FolderLock(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Makes and takes the folder, unless it has it already. Call it before each write: the folder may have been moved.
  Result<> hold();

 private:
  std::filesystem::path folder_;
  Descriptor held_;
};

}  // namespace framealign::media
