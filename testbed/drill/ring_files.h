#pragma once

#include <filesystem>
#include <vector>

#include "base/core/host.h"

// What faults do to a node's ring file. These wait for the disk, so the drill runs them beside its loop.
namespace framealign::drill {

// Copies what has been written, and leaves the rest as holes. The ring may be in use, or may not exist yet.
Result<> copy_ring(const std::filesystem::path& ring, const std::filesystem::path& copy);
// Takes back each block of those writes with that chance. What a block replaced is gone, so it gets what lies behind
// the writes in its segment: an earlier lap's data, or zeros in the first.
Result<> undo_writes(const std::filesystem::path& ring, const std::vector<Disk::Extent>& writes, double chance,
                     uint64_t seed);
// Damages written blocks all over the ring: some get one flipped bit, and some are replaced by noise.
Result<> corrupt_ring(const std::filesystem::path& ring, uint64_t seed);

}  // namespace framealign::drill
