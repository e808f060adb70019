#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/core/result.h"
#include "base/files/descriptor.h"
#include "base/files/durable.h"

// Files that only their owner may read.

namespace framealign {

enum class IfExists : uint8_t { fail, replace };

// After a crash the file is either whole or as it was before.
Result<> write_private_file(const std::filesystem::path& file, std::string_view text, IfExists if_exists);
// Refuses a file that its group or others can use.
Result<std::string> read_private_file(const std::filesystem::path& file);

inline Result<> make_private_folder(const std::filesystem::path& folder) {
  return make_folder(folder, std::filesystem::perms::owner_all);
}

}  // namespace framealign
