#include "conductor/cluster.h"

namespace framealign::test {
namespace {

class Suspend : public Cluster {
 protected:
  // Its machine clock stands still meanwhile, and its time of day does not.
  void suspend(TestNode& node, Duration length) {
    node.process->pause();
    world.run_for(length);
    node.computer.clock.jump(-length);
    node.process->suspended += length;
    node.process->resume();
    world.run_for(110ms);
  }

  void expect_the_time_to_run_on(size_t seat_count, Duration length) {
    start(seat_count);
    run_for(8s);
    const ClusterTime before = witness_reading().estimate;
    const TrueTime began = world.now();
    suspend(*leader(), length);
    for (int check = 0; check < 100; ++check) {
      run_for(100ms);
      ASSERT_GT(witness_reading().estimate - before, world.now() - began - 10ms);
    }
    EXPECT_NE(leader(), nullptr);
    EXPECT_TRUE(witness_reading().certified);
  }
};

TEST_P(Suspend, AnotherSeatContinuesTheTime) {
  expect_the_time_to_run_on(3, 500ms);
  EXPECT_EQ(witness_reading().era, first_era);
}

TEST_P(Suspend, ALoneSeatBeginsANewEra) { expect_the_time_to_run_on(1, GetParam() * 3s); }

INSTANTIATE_TEST_SUITE_P(Seeds, Suspend, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace framealign::test
