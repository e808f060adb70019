#pragma once

#include <filesystem>
#include <memory>

#include "platform/io/disk_size.h"
#include "platform/io/loop.h"

namespace framealign::io {

std::filesystem::path side_file_of(const std::filesystem::path& disk, SideFile which);

Result<std::unique_ptr<Disk>> open_file_disk(Loop& loop, const std::filesystem::path& path, DiskSize size);

}  // namespace framealign::io
