#pragma once

#include <cstddef>
#include <cstdint>

#include "base/core/limits.h"

namespace framealign {

// How much memory an agent gives to frames that it cannot pass on. It goes past `usual` only for frames young enough to
// reach a recorder, so light cameras never take much of a machine that has other work.
struct BacklogLimit {
  size_t usual = size_t{1} << 30;
  size_t most = SIZE_MAX;
  size_t with_spool = SIZE_MAX;  // what it keeps in all, on disk too

  bool exceeded_by(size_t bytes, Duration oldest_age) const {
    return bytes > most || (bytes > usual && oldest_age > kDefaultHistory);
  }
};

}  // namespace framealign
