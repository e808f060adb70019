#pragma once

#include <cstddef>

// With thousands of cameras, nearly all that a frame touches is in no near cache. A miss that is waited for costs ten
// times as much as one that overlaps with others (journal/a-frames-cost.md).
namespace framealign {

[[gnu::always_inline]] inline void prefetch(const void* start, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  const auto* const first = static_cast<const char*>(start);
  for (size_t offset = 0; offset < bytes; offset += kLineBytes) __builtin_prefetch(first + offset);
  __builtin_prefetch(first + bytes - 1);
  asm volatile("");  // GCC drops a call that does nothing but prefetch
}

// Where a vector will soon be written. A write that misses holds up all after it, and the next atomic count.
template <class Vector>
[[gnu::always_inline]] inline void prefetch_beyond_end(const Vector& items) {
  constexpr size_t kItemsAhead = 6;
  if (items.capacity() - items.size() > kItemsAhead)
    prefetch(items.data() + items.size() + kItemsAhead, sizeof items[0]);
}

// Takes each item through all the steps, a few items behind the step before. So each finds what that one has loaded.
template <class Items, class... Steps>
void in_staggered_steps(Items&& items, const Steps&... steps) {
  constexpr size_t kLag = 4;
  for (size_t lead = 0; lead < items.size() + (kLag * (sizeof...(steps) - 1)); ++lead) {
    size_t place = lead;  // it wraps below the first
    (((place < items.size() ? void(steps(items[place])) : void()), place -= kLag), ...);
  }
}

}  // namespace framealign
