#pragma once

#include <cstddef>

// In a virtual machine a page's first use is slow. A node that takes over a failed one's work grows by hundreds of
// megabytes in a second, so another thread faults the heap in ahead of its use.
namespace framealign::io {

void keep_heap_warm(char* start, size_t bytes);  // only a process's first call counts
void note_heap_use(const void* address);

}  // namespace framealign::io
