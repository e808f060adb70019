#pragma once

#include <filesystem>
#include <vector>

#include "core/bytes.h"
#include "core/result.h"

namespace framealign {

// Empty if there is no such file yet.
Result<std::vector<std::byte>> load_cursor(const std::filesystem::path& file);

// Replaces the file in one step, so that a process killed here leaves the old cursor or the new one.
Result<> save_cursor(const std::filesystem::path& file, ByteView cursor);

}  // namespace framealign
