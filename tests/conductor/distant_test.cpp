#include "conductor/cluster.h"
#include "time/clock/assumed_round_trip.h"

namespace framealign::test {
namespace {

class DistantNodes : public Cluster {
 protected:
  void start_with_distant(const std::vector<size_t>& distant) {
    start(3);
    for (const size_t index : distant) nodes[index].computer.up.delay = nodes[index].computer.down.delay = 5ms;
    for (TestNode& node : nodes) {
      node.declared_asymmetry = 1ms;
      node.kill();
      node.start(seats);
    }
  }
  bool all_get_ready() {
    return run_until([&] { return std::ranges::all_of(nodes, [](auto& node) { return node->could_take_over(); }); },
                     15s);
  }
  void expect_restarts_in_turn_to_keep_the_time() {
    ASSERT_TRUE(all_get_ready());
    run_for(15s);
    const std::vector<Skip> skips = (*leader())->view().skips;
    for (TestNode& node : nodes) {
      node.lose_power();
      run_for(3s);
      node.start(seats);
      ASSERT_TRUE(all_get_ready()) << node.name;
      run_for(5s);
    }
    EXPECT_EQ((*leader())->view().skips.size(), skips.size());
  }
};

TEST_P(DistantNodes, OneGetsTheTime) {
  start_with_distant({GetParam() % 3});
  expect_restarts_in_turn_to_keep_the_time();
}

TEST_P(DistantNodes, AllGetTheTimeInTheFirstEra) {
  start_with_distant({0, 1, 2});
  expect_restarts_in_turn_to_keep_the_time();
  EXPECT_TRUE((*leader())->view().skips.empty());
}

TEST_P(DistantNodes, BehindASteadyQueueOneSaysWhatItAssumesOrGoesByItsDeclaredRoundTrip) {
  start_with_distant({});
  ASSERT_TRUE(all_get_ready());
  TestNode& far = follower();
  far.computer.down.delay = 20ms;
  far.computer.up.delay = 20ms + 12ms;
  const auto report_after_restart = [&] {
    far.kill();
    far.start(seats);
    world.run_for(15s);
    return far->clock_report();
  };
  EXPECT_EQ(report_after_restart().problem, kRoundTripIsAssumed);

  far.declared_round_trip = 40ms;
  EXPECT_FALSE(report_after_restart().certified);
  far.computer.up.delay = 20ms;
  run_for(5s);
  EXPECT_TRUE(far->clock_report().certified);
  EXPECT_EQ(far->clock_report().problem, "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, DistantNodes, testing::Range<uint64_t>(1, 19));

}  // namespace
}  // namespace framealign::test
