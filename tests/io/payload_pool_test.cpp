#include "platform/io/payload_pool.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <random>
#include <span>
#include <string>

#include "platform/io/inbox.h"

namespace framealign::io {
namespace {

TEST(PayloadPool, PayloadsOfAnySizeAndLifetimeKeepTheirBytes) {
  struct Payload {
    std::shared_ptr<std::byte[]> owner;
    size_t size = 0;
    std::byte filling{};
  };
  std::mt19937 random(1);
  std::vector<Payload> held(2000);
  for (int turn = 0; turn < 20'000; ++turn) {
    Payload& payload = held[random() % held.size()];
    ASSERT_EQ(std::ranges::count(std::span(payload.owner.get(), payload.size), payload.filling), payload.size);
    const size_t size = 1 + (random() % (size_t{1} << (8 + (random() % 11))));
    payload = {allocate_payload(size), size, static_cast<std::byte>(turn)};
    std::ranges::fill(std::span(payload.owner.get(), size), payload.filling);
  }
}

// A node goes from one to the other whenever it stops or starts reading its agents at once.
TEST(PayloadPool, BlocksReuseTheMemoryOfSingleFrames) {
  if (mallopt(M_MMAP_THRESHOLD, 4 << 20) != 1) GTEST_SKIP() << "another allocator is in use";
  constexpr size_t kHeldBytes = size_t{200} << 20;
  std::mt19937 random(1);
  std::deque<std::pair<std::shared_ptr<std::byte[]>, size_t>> held;
  std::deque<uint64_t> index;  // which lives on among the frames
  size_t held_bytes = 0;
  size_t largest_heap = 0;
  const size_t heap_before = mallinfo2().arena;
  Inbox inbox;
  for (const bool in_blocks : {false, true, false, true}) {
    for (size_t passed = 0; passed < 2 * kHeldBytes;) {
      const size_t size = 8000 + (random() % 8000);
      if (in_blocks && inbox.space().size() >= size) inbox.keep(size);
      held.emplace_back(in_blocks ? inbox.block() : allocate_payload(size), size);
      index.insert(index.end(), 4, passed);
      passed += size;
      for (held_bytes += size; held_bytes > kHeldBytes; held.pop_front()) held_bytes -= held.front().second;
    }
    largest_heap = std::max(largest_heap, mallinfo2().arena);
  }
  EXPECT_LT(largest_heap, heap_before + (kHeldBytes * 5 / 4));
}

}  // namespace
}  // namespace framealign::io
