#pragma once

#include <cstdint>
#include <filesystem>

#include "base/core/bytes.h"

// Tells a file from a backup of it. A backup that is copied over it shows only where there are extended attributes.
namespace framealign::io {

uint64_t identity_of(int file);  // as Disk::file_identity()
void renew_identity(int file);

// For a file that is only ever replaced by a new one, and never written to.
void seal(const std::filesystem::path& path, ByteView contents);
bool was_overwritten(const std::filesystem::path& path, ByteView contents);

}  // namespace framealign::io
