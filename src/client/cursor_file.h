#pragma once

#include <filesystem>
#include <future>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/result.h"
#include "base/core/time.h"

namespace framealign {

// Keeps a cursor in a file, fast enough for every group. A killed process leaves the last cursor or the one before. A
// power loss can tear that file or set it back, so a second one, FILE.synced, follows it from another thread.
class CursorFile {
 public:
  explicit CursorFile(std::filesystem::path file) : file_(std::move(file)) {}

  Result<std::vector<std::byte>> load() const;  // empty if there is no such file yet
  Result<> save(ByteView cursor);
  Result<> close();  // syncs the last cursor, and leaves only the one file

 private:
  std::filesystem::path beside(const char* suffix) const { return file_.string() + suffix; }
  Result<> swap_in(ByteView cursor) const;

  std::filesystem::path file_;
  std::future<Result<>> syncing_;
  Duration next_sync_{};
};

}  // namespace framealign
