#pragma once

#include <vector>

#include "base/core/host.h"

namespace framealign::io {

// As this process's user finds the kernel now, in this network namespace.
std::vector<KernelLack> find_kernel_lacks();

}  // namespace framealign::io
