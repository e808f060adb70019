#pragma once

#include <cstdint>

namespace framealign {

struct DiskSize {
  uint64_t at_first = 0;
  uint64_t at_most = 0;  // it may grow to this, while its file system has room
  uint64_t sharers = 1;  // how many such files may be growing into that room
};

}  // namespace framealign
