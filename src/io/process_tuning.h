#pragma once

#include <cstddef>

// Requests to the kernel and the allocator. Each only saves time, so one that is refused changes nothing else.
namespace framealign::io {

void raise_open_file_limit();

// Backs the heap's next `bytes` with huge pages as they come into use, and keeps what is freed for reuse.
void grow_heap_on_huge_pages(size_t bytes);

// Faults in this much of the heap now. In a virtual machine a page's first use is slow enough to make frames late.
void warm_heap(size_t bytes);

// Lets the calling thread run as soon as it wakes, in place of waiting out another's time slice (Linux 6.12 and later).
// Its share of the CPU stays the same.
void ask_for_short_time_slices();

}  // namespace framealign::io
