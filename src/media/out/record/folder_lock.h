#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>

#include "base/files/descriptor.h"

namespace framealign::media {

// Fails if that table mounts a disk at or above the folder, and none is there.
Result<> check_mounted(const std::filesystem::path& folder, const std::filesystem::path& table = "/etc/fstab");

// Keeps a recording's folder to one recorder.
class FolderLock {
 public:
  explicit FolderLock(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Makes and takes the folder, unless it has it already. Call it before each write: the folder may have been moved.
  Result<> hold();
  ino_t inode() const { return inode_; }  // which a copy of the folder lacks
  bool disk_is_unmounted() const;         // that had the folder when it was taken

 private:
  std::filesystem::path folder_;
  Descriptor held_;
  dev_t device_ = 0;
  ino_t inode_ = 0;
  std::set<dev_t> covered_;  // the devices that show in its place if it is unmounted
};

}  // namespace framealign::media
