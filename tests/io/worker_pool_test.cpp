#include "platform/io/worker_pool.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>

namespace framealign::io {
namespace {

TEST(WorkerPool, RunsEveryJobBeforeItFinishes) {
  std::atomic<int> done = 0;
  WorkerPool pool(4);
  for (int job = 0; job < 10'000; ++job) pool.hand_off([&] { ++done; });
  pool.share(100, 3, [&](size_t /*index*/) { ++done; });
  pool.finish();
  EXPECT_EQ(done, 10'100);
}

TEST(WorkerPool, StandsDownWhenTheProcessIsLeftOneCore) {
  WorkerPool pool(4);
  std::jthread([&] {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
    pool.leave_a_core_for_the_caller();
  }).join();
  EXPECT_EQ(pool.size(), 0U);
}

}  // namespace
}  // namespace framealign::io
