#include <gtest/gtest.h>

#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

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
