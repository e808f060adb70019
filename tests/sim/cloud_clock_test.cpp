#include <gtest/gtest.h>

#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

// A simulated cloud host changes its clock's rate by up to 100 ppm at once, as its probes queue.
TEST(CloudClock, DISABLED_StaysInsideItsBound) {
  for (int seed = 1; seed <= 300; ++seed) {
    const std::string show = fmt::format(R"(
seed = {}
duration_s = 80
cluster = {{cloud = true}}
machines = [{{count = 4, cameras = 2, mbps = 1}}]
outputs = [{{name = "live"}}]
)",
                                         seed);
    const auto outcome = simulate(parse_scenario(show, "cloud").value(), {});
    ASSERT_TRUE(outcome);
    ASSERT_EQ(outcome->clocks.outside_bound, 0U) << "with seed " << seed;
  }
}

TEST(BusyCloud, DISABLED_MostHandoversKeepTheEra) {
  constexpr uint64_t kHandovers = 11;
  std::string show = R"(
duration_s = 100
cluster = {cloud = true, cloud_wait_ms = [0.2, 0.5]}
machines = [{count = 2, cameras = 1, mbps = 1}]
outputs = [{name = "live"}]
)";
  for (uint64_t turn = 0; turn < kHandovers; ++turn)
    show += fmt::format("[[events]]\nat_s = {}\ndo = 'kill'\ntarget = 'node:timebase'\nfor_s = 2\n", 5 + 8 * turn);
  auto outcome = simulate(parse_scenario(show, "busy cloud").value(), {});
  ASSERT_TRUE(outcome);
  EXPECT_LE(3 * outcome->rare_paths["conductor_branched_era"], kHandovers);
}

}  // namespace
}  // namespace framealign::sim
