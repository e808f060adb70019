#pragma once

#include <filesystem>
#include <vector>

#include "base/core/host.h"

// What faults do to a node's ring file. These wait for the disk, so the drill runs them beside its loop.
namespace framealign::drill {

// Copies what has been written, and leaves the rest as holes. The ring may be in use, or may not exist yet.
Result<> copy_ring(const std::filesystem::path& ring, const std::filesystem::path& copy);
Result<> erase_writes(const std::filesystem::path& ring, const std::vector<Disk::Extent>& writes);
// Damages written blocks all over the ring: some get one flipped bit, and some are replaced by noise.
Result<> corrupt_ring(const std::filesystem::path& ring, uint64_t seed);

}  // namespace framealign::drill
