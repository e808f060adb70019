#include "io/process_tuning.h"

#include <linux/sched.h>
#include <linux/sched/types.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <cstdint>
#include <vector>

#include "io/heap_warmer.h"

namespace framealign::io {

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// malloc has no call for this. Making it grow in one step gives a stretch of heap that can be marked.
void grow_heap_on_huge_pages(size_t bytes) {
  constexpr int kLargestFromHeap = 4 << 20;
  constexpr int kUsualStep = 128 << 10;
  if (mallopt(M_TRIM_THRESHOLD, INT_MAX) != 1) return;  // another allocator is in use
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

void warm_heap(size_t bytes) {
  constexpr size_t kChunkBytes = size_t{1} << 20;
  std::vector<std::vector<char>> chunks(bytes / kChunkBytes);
  for (std::vector<char>& chunk : chunks) chunk.assign(kChunkBytes, 1);
}

void ask_for_short_time_slices() {
  constexpr uint64_t kSliceNs = 300'000;
  sched_attr attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  if (attributes.sched_policy != SCHED_NORMAL) return;
  attributes.sched_runtime = kSliceNs;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace framealign::io
