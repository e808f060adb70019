#pragma once

#include <cstddef>
#include <cstdint>

#include "base/core/host.h"

namespace framealign {

struct DiskSize {
  uint64_t at_first = 0;
  uint64_t at_most = 0;  // it may grow to this, while its file system has room
  uint64_t sharers = 1;  // how many such files may be growing into that room
  size_t readers = 12;   // threads: in a ring one camera's frames are scattered, so repair and replay wait on latency
};

inline constexpr DiskSize kSpoolSize{.at_first = Disk::kBlockBytes, .at_most = UINT64_MAX, .readers = 2};

}  // namespace framealign
