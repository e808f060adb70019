#include <gtest/gtest.h>

#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

// The checker excuses all of such a cut, so this counts what the recorder got.
TEST(LongCut, ARecorderKeepsTheEndOfACutThatIsLongerThanTheHistory) {
  constexpr std::string_view kShow = R"(
duration_s = 110
cluster = {history_s = 25}
machines = [{count = 2, mbps = 50, cameras = 2}]
outputs = [{mode = "complete"}]
events = [{at_s = 5, do = "partition", target = "machine:0", for_s = 70}]
)";
  const auto outcome = simulate(parse_scenario(kShow, "long cut").value(), {});
  ASSERT_TRUE(outcome);
  const Share delivered = outcome->verdict.figures.delivered;
  constexpr uint64_t kFramesPerSecond = 120;  // of two cameras
  EXPECT_LT(delivered.whole - delivered.part, (70 - 25) * kFramesPerSecond);
}

}  // namespace
}  // namespace framealign::sim
