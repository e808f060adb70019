#pragma once

#include <cstddef>
#include <cstdint>

// In a virtual machine a page's first use is slow enough to make frames late, and a node that takes over a failed
// one's work grows by hundreds of megabytes in a second. So a node's heap is faulted in ahead of its use.
namespace framealign::io {

// Backs the heap's next `bytes` with huge pages, keeps what is freed for reuse, and starts threads that warm them.
void grow_heap_on_huge_pages(size_t bytes);
// Warms what the show will take from its start, before returning. The ring's size is the best hint of that.
void warm_heap_for_ring(uint64_t ring_bytes);
void warm_heap_for_payloads(size_t bytes);  // in the background, with time that the process has no other use for
void note_heap_use(const void* address);    // the threads keep ahead of this
// For an output, whose heap is its program's. It does nothing if this thread has warmed as much before.
void warm_heap_now(size_t bytes);

}  // namespace framealign::io
