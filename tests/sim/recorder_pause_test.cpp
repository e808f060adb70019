#include <gtest/gtest.h>

#include "testbed/sim/simulation.h"

// Complete outputs and replays may be slowed down, but never stand still.
namespace framealign::sim {
namespace {

Figures figures_of(const std::string& show) {
  const Verdict verdict = simulate(parse_scenario(show, "show").value()).value().verdict;
  EXPECT_TRUE(verdict.held()) << verdict.text();
  return verdict.figures;
}

double worst_ms(const std::vector<OutputWait>& waits) {
  EXPECT_FALSE(waits.empty());
  return waits.empty() ? 0 : to_ms(std::ranges::max(waits, {}, &OutputWait::length).length);
}

TEST(RecorderPause, ASilentNodeCostsARecorderAFewPollsAndAReplayLittleOfItsStart) {
  for (const std::string fault : {"power_loss", "pause", "partition"}) {
    const Figures figures = figures_of(fmt::format(R"(
      duration_s = 10
      machines = [{{cameras = 4, mbps = 2, buffer_ms = 600}}]
      outputs = [{{mode = "complete"}}, {{mode = "complete", count = 3, start_s = [7, 7.5], rewind_s = 4}}]
      events = [{{at_s = 7, do = "{}", target = "node:busiest", for_s = 2}}])",
                                                   fault));
    EXPECT_LT(worst_ms(figures.complete_pauses), 350) << fault;
    EXPECT_LT(worst_ms(figures.replay_starts), 250) << fault;
  }
}

TEST(RecorderPause, ReplaysThatFillTheNodesLinksAllKeepMoving) {
  const Figures figures = figures_of(R"(
    duration_s = 12
    cluster = {link_mbps = 100}
    machines = [{count = 2, cameras = 4, mbps = [2, 12], buffer_ms = 20}]
    outputs = [{mode = "complete", count = 8, start_s = 9, rewind_s = 8}])");
  EXPECT_LT(worst_ms(figures.replay_pauses), 700);
}

}  // namespace
}  // namespace framealign::sim
