#pragma once

#include <filesystem>

#include "base/core/bytes.h"
#include "base/core/result.h"

// Changes that are on the disk when the call returns. Syncing a file does not save its name: that is in its folder.

namespace framealign {

// Makes the file's name durable.
Result<> sync_folder_of(const std::filesystem::path& file);
// For a file that something else has written: its bytes and its name.
Result<> sync_file(const std::filesystem::path& file);
// A power loss leaves the old file or the new one. The new one's name is durable only once its folder is synced.
Result<> replace_file(const std::filesystem::path& file, std::span<const ByteView> pieces);
inline Result<> replace_file(const std::filesystem::path& file, ByteView contents) {
  return replace_file(file, std::span(&contents, 1));
}
// With its parents, which get the usual permissions. One that exists is left as it is, and an empty path is the current
// folder.
Result<> make_folder(const std::filesystem::path& folder, std::filesystem::perms access = std::filesystem::perms::all);

}  // namespace framealign
