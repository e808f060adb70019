#include <gtest/gtest.h>

#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

// 48 cameras, or 384 Mbps, for two plain clients. The checker excuses an output's own link, so this counts frames.
double share_delivered(const std::string& machines, double output_mbps, const std::string& more_events = "") {
  const std::string scenario = fmt::format(R"(
duration_s = 8
machines = [{{count = 12, {}}}]
outputs = [{{through_node = true}}, {{one_link = true}}]
events = [{{at_s = 0, do = "throttle", target = "output:all", mbps = {}}}, {}]
)",
                                           machines, output_mbps, more_events);
  const Outcome outcome = simulate(parse_scenario(scenario, "early").value()).value();
  EXPECT_TRUE(outcome.verdict.held()) << outcome.text();
  return outcome.verdict.figures.delivered.fraction();
}

// 16 MB at once, or 128 ms of a gigabit.
const std::string kKeyTogether = "keyframes_together = true, keyframe_ratio = 30";

TEST(EarlyFrames, KeyframesTogetherFitAGigabitLink) { EXPECT_EQ(share_delivered(kKeyTogether, 1000), 1); }

TEST(EarlyFrames, TheyStillFitAsAnyNodeDies) {
  for (int node = 0; node < 3; ++node) {
    for (const double at_s : {4.0, 4.3}) {  // with the keyframes on their way, and just before they are due
      const std::string death = fmt::format(R"({{at_s = {}, do = "power_loss", target = "node:{}"}})", at_s, node);
      EXPECT_EQ(share_delivered(kKeyTogether, 1000, death), 1) << death;
    }
  }
}

TEST(EarlyFrames, ALinkThatIsTooNarrowIsNotSpentOnFramesThatAwaitAKeyframe) {
  EXPECT_GT(share_delivered("keyframe_ratio = 8", 350), 0.55);
}

}  // namespace
}  // namespace framealign::sim
