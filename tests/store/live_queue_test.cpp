#include "node/store/serve/live_queue.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace framealign {
namespace {

TEST(LiveQueue, BehavesAsASortedSet) {
  std::mt19937 random(1);
  LiveQueue<uint32_t> queue;
  std::set<uint32_t> model;
  for (uint32_t step = 0; step < 5000; ++step) {
    for (uint32_t count = random() % 8; count > 0; --count) {
      const uint32_t item = step + (random() % 100);
      queue.insert(item);
      model.insert(item);
    }
    if (step % 7 == 0) {
      const auto is_unwanted = [&](uint32_t item) { return item % 11 == step % 11; };
      queue.erase_if(is_unwanted);
      std::erase_if(model, is_unwanted);
    }
    for (uint32_t count = random() % 6; count > 0 && !model.empty(); --count) {
      ASSERT_EQ(queue.items().front(), *model.begin());
      queue.pop_front();
      model.erase(model.begin());
    }
    ASSERT_EQ(queue.empty(), model.empty());
    ASSERT_TRUE(step % 3 != 0 || std::ranges::equal(queue.items(), model));
  }
}

}  // namespace
}  // namespace framealign
