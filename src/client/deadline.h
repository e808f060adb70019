#pragma once

#include <algorithm>

#include "base/core/host.h"

namespace framealign {

// Duration::max() means for ever.
inline MachineTime deadline_after(const Host& host, Duration timeout) {
  const MachineTime now = host.now();
  return now + std::min(timeout, MachineTime::max() - now);
}

}  // namespace framealign
