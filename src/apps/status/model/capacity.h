#pragma once

#include <filesystem>

#include "base/core/address.h"

// Each gives bytes a second, or zero if it cannot tell.
namespace framealign {

// What the network interface with this address says of itself.
uint64_t link_speed(const Address& local);

// Times a few synced writes in this folder once, and keeps the answer there, so that a restart is not held up.
uint64_t disk_speed(const std::filesystem::path& folder);

}  // namespace framealign
