#include "testbed/sim/huge_pages.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>

namespace framealign::sim {

void prefer_huge_pages() {
  // The heap grows in steps this large, so nearly all of it is advised before it is first touched.
  constexpr int kHeapStep = 256 << 20;
  mallopt(M_TOP_PAD, kHeapStep);
  auto* const end = static_cast<std::byte*>(sbrk(0));
  madvise(end - kHeapStep, kHeapStep, MADV_HUGEPAGE);  // only advice: it may fail, as it does while the heap is small
}

}  // namespace framealign::sim
