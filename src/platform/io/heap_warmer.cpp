#include "platform/io/heap_warmer.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "platform/io/process_tuning.h"

namespace framealign::io {
namespace {

constexpr size_t kStepBytes = size_t{2} << 20;
constexpr size_t kLeastStepsAhead = 24;
constexpr size_t kPageBytes = 4096;
constexpr size_t kShareAhead = 16;
constexpr size_t kShareOfOverhead = 4;  // blocks that are partly in use, the index, and what is being sent
constexpr size_t kThreads = 4;          // in a virtual machine, one warms about 300 MB a second

std::atomic<char*> heap = nullptr;
std::atomic<size_t> steps = 0;
std::atomic<size_t> wanted_steps = 0;
std::atomic<size_t> next_step = 0;

// A request to the kernel would hold a lock that the other threads need, while this one waits for an idle core.
void fault_in(char* step) {
  for (size_t page = 0; page < kStepBytes; page += kPageBytes)
    __sync_val_compare_and_swap(step + page, 0, 0);  // a write that changes nothing, whoever else is writing
}

void want_steps(size_t wanted) {
  if (wanted <= wanted_steps) return;
  wanted_steps = wanted;
  wanted_steps.notify_all();
}

void warm_as_wanted() {
  run_only_when_idle();
  for (size_t step = next_step++; step < steps; step = next_step++) {
    for (size_t wanted = wanted_steps; wanted <= step; wanted = wanted_steps) wanted_steps.wait(wanted);
    fault_in(heap + (step * kStepBytes));
  }
}

void keep_heap_warm(char* start, size_t bytes) {
  char* none = nullptr;
  if (!heap.compare_exchange_strong(none, start)) return;
  steps = bytes / kStepBytes;
  for (size_t thread = 0; thread < kThreads; ++thread) std::thread(warm_as_wanted).detach();
}

}  // namespace

// malloc has no call for this. Making it grow in one step gives a stretch of heap that can be marked.
void grow_heap_on_huge_pages(size_t bytes) {
  constexpr int kLargestFromHeap = 4 << 20;
  constexpr int kUsualStep = 128 << 10;
  constexpr int kNever = -1;                           // the warming threads write to all of it
  if (mallopt(M_TRIM_THRESHOLD, kNever) != 1) return;  // another allocator is in use
  mallopt(M_ARENA_MAX, 1);  // so that frames read from disk reuse the memory of those that were evicted
  mallopt(M_MMAP_THRESHOLD, kLargestFromHeap);
  mallopt(M_TOP_PAD, static_cast<int>(bytes));
  auto* const old_end = static_cast<char*>(sbrk(0));
  void* volatile forces_growth = malloc(kLargestFromHeap / 2);
  const auto grown = static_cast<size_t>(static_cast<char*>(sbrk(0)) - old_end);
  madvise(old_end, grown, MADV_HUGEPAGE);
  keep_heap_warm(old_end, grown);
  free(forces_growth);
  mallopt(M_TOP_PAD, kUsualStep);
}

void warm_heap_for_ring(uint64_t ring_bytes) {
  constexpr uint64_t kRingBytesPerHeapByte = 10;
  constexpr uint64_t kMostBytes = uint64_t{420} << 20;
  constexpr size_t kChunkBytes = size_t{1} << 20;
  const uint64_t bytes = std::min(ring_bytes / kRingBytesPerHeapByte, kMostBytes);
  std::vector<std::vector<char>> chunks(bytes / kChunkBytes);
  for (std::vector<char>& chunk : chunks) chunk.assign(kChunkBytes, 1);
}

void warm_heap_for_payloads(size_t bytes) { want_steps((bytes + (bytes / kShareOfOverhead)) / kStepBytes); }

// malloc gives back only the top of its heap, so the last chunk stays to keep the others.
void warm_heap_now(size_t bytes) {
  constexpr size_t kChunkBytes = size_t{64} << 10;  // it would map larger ones by themselves
  thread_local size_t warmed = 0;
  thread_local std::vector<char> last;
  if (bytes < warmed + kChunkBytes) return;
  warmed = bytes;
  std::vector<std::vector<char>> chunks(bytes / kChunkBytes);
  for (std::vector<char>& chunk : chunks) chunk.assign(kChunkBytes, 1);
  last = std::move(chunks.back());
}

void note_heap_use(const void* address) {
  const size_t step = (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(heap.load())) / kStepBytes;
  if (step < steps) want_steps(step + std::max(kLeastStepsAhead, step / kShareAhead));
}

}  // namespace framealign::io
