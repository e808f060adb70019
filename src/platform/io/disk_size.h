#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/core/host.h"

namespace framealign {

struct DiskSize {
  uint64_t at_first = 0;
  uint64_t at_most = 0;  // it may grow to this, while its file system has room
  uint64_t sharers = 1;  // how many such files may be growing into that room
  size_t readers = 12;   // threads: in a ring one camera's frames are scattered, so repair and replay wait on latency
  bool is_only_copy = false;  // of what it holds, so it grows on a disk that is nearly full too

  // How large a file of that size may become, where its file system has so much free.
  constexpr uint64_t limit(uint64_t size, uint64_t free) const {
    constexpr uint64_t kLeftFreeBytes = 4'000'000'000;  // for the machine's other work
    const uint64_t left_free = is_only_copy ? std::min(kLeftFreeBytes, (size + free) / 4) : kLeftFreeBytes;
    return std::min(size + ((free - std::min(free, left_free)) / sharers), at_most);
  }
};

inline constexpr DiskSize kSpoolSize{
    .at_first = Disk::kBlockBytes, .at_most = UINT64_MAX, .readers = 2, .is_only_copy = true};

}  // namespace framealign
