#include "platform/io/worker_pool.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <atomic>
#include <latch>

namespace framealign::io {
namespace {

TEST(WorkerPool, RunsEveryJobBeforeItFinishes) {
  std::atomic<int> done = 0;
  WorkerPool pool(4);
  for (int job = 0; job < 10'000; ++job) pool.hand_off([&] { ++done; });
  const auto count = [&](size_t /*index*/) { ++done; };
  pool.share(100, 3, {count, count, count});
  pool.finish();
  EXPECT_EQ(done, 10'200);
}

TEST(WorkerPool, SharingDoesNotWaitForAHelperThatIsHeldUp) {
  std::latch helper_has_one(1);
  std::latch may_go_on(1);
  size_t finished = 0;
  std::atomic<size_t> finished_late = 0;
  const auto prepare = [&](size_t /*index*/) {
    if (!WorkerPool::is_this_thread()) return helper_has_one.wait();
    helper_has_one.count_down();
    may_go_on.wait();
  };
  WorkerPool pool(1);
  pool.share(10, 1, {prepare, [&](size_t) { ++finished; }, [&](size_t) { ++finished_late; }});
  EXPECT_EQ(finished, 9U);
  EXPECT_EQ(finished_late, 0U);
  may_go_on.count_down();
  pool.finish();
  EXPECT_EQ(finished_late, 1U);
}

TEST(WorkerPool, ThreadsWakeEachOtherWhileJobsWait) {
  WorkerPool pool(2);
  if (pool.size() < 2) GTEST_SKIP() << "it needs three cores";
  std::latch both_at_work(2);
  pool.hand_off_first([&] { both_at_work.arrive_and_wait(); }, 2);
  both_at_work.wait();
  pool.finish();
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
