#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string_view>

#include "base/core/result.h"

namespace framealign::drill {

// A private folder on a real disk, for rings and local sockets. A small process of its own removes it once this object
// is gone, so it is also removed when the drill is killed outright.
class Workspace {
 public:
  // An empty `parent` means the first of $TMPDIR, /var/tmp and the current folder that is on a disk with room.
  // Call it before starting any thread.
  static Result<std::unique_ptr<Workspace>> create(const std::filesystem::path& parent, uint64_t needed_bytes);
  // A folder that a kill or a power loss leaves in place, for the next call with this name to find.
  static Result<std::unique_ptr<Workspace>> resume(const std::filesystem::path& parent, uint64_t needed_bytes,
                                                   std::string_view name);
  explicit Workspace(std::filesystem::path path, int lifeline = -1, pid_t janitor = -1);
  Workspace(const Workspace&) = delete;
  Workspace& operator=(const Workspace&) = delete;
  ~Workspace();  // returns once the folder is gone

  const std::filesystem::path& path() const { return path_; }
  // The same folder, for this process alone, by a name that always fits in a local socket's address.
  std::filesystem::path short_path() const;

 private:
  std::filesystem::path path_;
  int folder_;
  int lifeline_;
  pid_t janitor_;
};

}  // namespace framealign::drill
