#pragma once

#include <filesystem>

namespace framealign {

// Where a file of the checkout is, given its path from the top.
std::filesystem::path in_checkout(const std::filesystem::path& file);

}  // namespace framealign
