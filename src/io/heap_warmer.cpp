#include "io/heap_warmer.h"

#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <thread>

namespace framealign::io {
namespace {

constexpr size_t kStepBytes = size_t{2} << 20;
constexpr size_t kStepsAhead = 24;

std::atomic<char*> heap = nullptr;
std::atomic<size_t> steps = 0;
std::atomic<size_t> wanted_steps = 0;

void warm_as_wanted() {
  for (size_t step = 0; step < steps; ++step) {
    for (size_t wanted = wanted_steps; wanted <= step; wanted = wanted_steps) wanted_steps.wait(wanted);
    madvise(heap + step * kStepBytes, kStepBytes, MADV_POPULATE_WRITE);  // it leaves the contents alone
  }
}

}  // namespace

void keep_heap_warm(char* start, size_t bytes) {
  char* none = nullptr;
  if (!heap.compare_exchange_strong(none, start)) return;
  steps = bytes / kStepBytes;
  std::thread(warm_as_wanted).detach();
}

void note_heap_use(const void* address) {
  const size_t step = (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(heap.load())) / kStepBytes;
  if (step >= steps || step + kStepsAhead <= wanted_steps) return;
  wanted_steps = step + kStepsAhead;
  wanted_steps.notify_one();
}

}  // namespace framealign::io
