#pragma once

#include <cstdint>

namespace framealign {

// The machine's memory, or less if this process's container or service is limited to less.
uint64_t usable_memory_bytes();

}  // namespace framealign
