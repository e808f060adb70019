#include <gtest/gtest.h>

#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

// Each of the two nodes that are left gets 3,200 Mbps. Saving falls further behind than the history is long, and the
// pause puts the recorders out of reach of the nodes' memory. The checker excuses much of that, so this counts frames.
void expect_nothing_lost(int first_disk_mbps, int second_disk_mbps) {
  const std::string show = fmt::format(R"(
duration_s = 30
cluster = {{history_s = 8, link_mbps = 40000}}
machines = [{{count = 8, mbps = 100}}, {{cameras = 1, mbps = 0.5}}]
outputs = [{{cameras = 8}}, {{count = 4, pick = "split", mode = "complete"}}]
events = [{{at_s = 2, do = "power_loss", target = "node:2"}},
          {{at_s = 3, do = "slow_disk", target = "node:0", mbps = {}}},
          {{at_s = 3, do = "slow_disk", target = "node:1", mbps = {}}},
          {{at_s = 5, do = "pause", target = "output:1-4", for_s = 2}}]
)",
                                       first_disk_mbps, second_disk_mbps);
  const Outcome outcome = simulate(parse_scenario(show, "slow disks").value()).value();
  EXPECT_TRUE(outcome.verdict.held()) << outcome.text();
  EXPECT_EQ(outcome.verdict.figures.delivered.fraction(), 1) << outcome.text();
}

TEST(SlowDisks, CostNoFrameAtThreeQuartersOfTheShow) { expect_nothing_lost(2400, 2400); }
TEST(SlowDisks, CostNoFrameAtAThirdOfTheShow) { expect_nothing_lost(1000, 1000); }
TEST(SlowDisks, CostNoFrameWhenOneIsMuchSlower) { expect_nothing_lost(900, 2000); }

}  // namespace
}  // namespace framealign::sim
