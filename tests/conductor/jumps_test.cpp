#include "cluster/conductor/allowance.h"
#include "conductor/cluster.h"

namespace framealign::test {
namespace {

TEST(Allowance, CoversAllThatAHandoverMayHaveMovedTheTimeUntilEveryClockHasNoticed) {
  View view{.allowance = kMostOutOfTouch};
  const Timebase heir{.cluster = ClusterTime(1h), .bound = 1800us, .steady_bound = 700us};
  conductor::note_handover(view, heir);
  // A clock that keeps to the former line adds only the usual allowance.
  EXPECT_GE(conductor::allowance_in_touch(view, heir.cluster + 5s) + kHandoverAllowance, heir.bound);
}

using LostSkip = Cluster;

TEST_P(LostSkip, HasAStandInThoughOnlyACursorTellsOfItsEra) {
  start(3);
  const ClusterTime used = ClusterTime(nodes[0].computer.clock.wall_now().time_since_epoch()) + 24h;
  witness->note_used(kFirstFreshEra, used);
  ASSERT_TRUE(await_leader(5s));
  run_for(5s);
  const std::vector<Skip>& skips = (*leader())->view().skips;
  ASSERT_FALSE(skips.empty());
  EXPECT_EQ(skips.front().era, kFirstFreshEra);
  EXPECT_TRUE(is_stand_in(skips.front()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostSkip, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace framealign::test
