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

}  // namespace
}  // namespace framealign::sim
