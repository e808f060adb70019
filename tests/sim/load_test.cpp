#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "node/store/store.h"
#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

Outcome held_run(const std::string& scenario) {
  Outcome outcome = simulate(parse_scenario(scenario, "load").value()).value();
  EXPECT_TRUE(outcome.verdict.held()) << outcome.text();
  return outcome;
}

std::vector<double> sorted_mbps_out(const Outcome& outcome) {
  std::vector<double> rates;
  rates.reserve(outcome.loads.size());
  for (const NodeLoad& load : outcome.loads) rates.push_back(load.mbps_out);
  std::ranges::sort(rates);
  return rates;
}

double mean(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

const std::string kPopularFew = R"(
duration_s = 15
cluster = {nodes = 8}
machines = [{count = 12, mbps = 2}]
outputs = [{count = 40, cameras = 6}]
)";

TEST(Load, OutputsEvenOutTheNodes) {
  const std::vector<double> rates = sorted_mbps_out(held_run(kPopularFew));
  EXPECT_LT(rates.back(), 1.25 * mean(rates));
}

TEST(Load, AFailedNodesWorkSpreadsOverTheSurvivors) {
  const std::vector<double> rates =
      sorted_mbps_out(held_run(kPopularFew + R"(events = [{at_s = 2, do = "power_loss", target = "node:busiest"}])"));
  EXPECT_LT(rates.back(), 1.25 * mean(std::span(rates).subspan(1)));
}

// Its readers take 4 Gbps, which is more than the links of its two holders carry.
const std::string kHotCamera = R"(
duration_s = 12
cluster = {nodes = 10, link_mbps = 1800}
machines = [{cameras = 1, mbps = 20, keyframe_ratio = 3}]
outputs = [{count = 200}]
)";

TEST(Load, AHotCameraIsServedByMoreThanItsHolders) { EXPECT_LT(sorted_mbps_out(held_run(kHotCamera)).back(), 800); }

TEST(Load, AHotCameraOutlastsTheLossOfAnyNode) {
  for (int node = 0; node < 10; ++node) {
    SCOPED_TRACE(node);
    held_run(kHotCamera + fmt::format(R"(events = [{{at_s = 6, do = "power_loss", target = "node:{}"}}])", node));
  }
}

TEST(Load, AnOutputWiderThanAnyNodesLinkGetsWholeGroups) {
  const Outcome outcome = held_run(R"(
duration_s = 8
cluster = {nodes = 8, link_mbps = 400}
machines = [{count = 30}]
outputs = [{}]
)");
  EXPECT_GT(8 * mean(sorted_mbps_out(outcome)), 2 * 400);
}

// With a round trip of 100 ms, one connection's window carries about 330 Mbps.
TEST(Load, AnOutputWiderThanOneConnectionToEachNodeGetsWholeGroups) {
  const std::string show = "duration_s = 8\nmachines = [{count = 45}]\n";
  for (const char* path : {"outputs = [{rtt_ms = 100}]", R"(outputs = [{}]
events = [{at_s = 1, do = "congest", target = "node:all", direction = "down", floor_ms = 100, clean_share = 1}])"}) {
    EXPECT_EQ(held_run(show + path).verdict.figures.delivered.fraction(), 1) << path;
  }
}

// That is a third of this output, but not half.
TEST(Load, AnOutputsConnectionsHaveRoomForAFailedNodesShare) {
  const Outcome outcome = held_run(R"(
duration_s = 10
machines = [{count = 24}]
outputs = [{count = 2, rtt_ms = 100}]
events = [{at_s = 4, do = "power_loss", target = "node:1"}]
)");
  EXPECT_EQ(outcome.verdict.figures.delivered.fraction(), 1);
}

// An even share would be 256 Mbps.
TEST(Load, CamerasLeaveALinkThatCannotKeepUp) {
  Outcome outcome = held_run(R"(
duration_s = 15
machines = [{count = 6}]
outputs = [{count = 4}]
events = [{at_s = 1, do = "throttle", target = "node:0", mbps = 210}]
)");
  EXPECT_LT(outcome.rare_paths["delivered_twice"], 500);
}

TEST(Load, AQueuedLinkThatDeliversInFitsHasNotFailed) {
  Outcome outcome = held_run(R"(
duration_s = 15
machines = [{count = 6}]
outputs = [{count = 4}]
events = [{at_s = 2, do = "throttle", target = "node:0", mbps = 220},
          {at_s = 1, do = "congest", target = "node:all", direction = "down", queue_ms = 85, clean_share = 1}]
)");
  EXPECT_LT(outcome.rare_paths["source_changed"], 15);
}

// No output has a camera to shed. The two holders have room for 83% of the frames, and 46% once came.
TEST(Load, ReadersOfAHotCameraGetMostOfWhatFits) {
  const Outcome outcome = simulate(parse_scenario(R"(
duration_s = 12
cluster = {link_mbps = 400, link_queue_ms = 20}
machines = [{cameras = 1, mbps = 60, gop_frames = 1, keyframe_ratio = 1, buffer_ms = 30}]
outputs = [{count = 16}]
)",
                                                  "load")
                                       .value())
                              .value();
  EXPECT_GT(outcome.verdict.figures.on_air.fraction(), 0.63) << outcome.text();
}

TEST(Load, OnlyAStoreWithManyAgentsAnswersThemEveryOtherCommit) {
  const auto ack_with = [](int machines) {
    const auto show = fmt::format("duration_s = 3\nmachines = [{{count = {}, cameras = 1, mbps = 0.5}}]\n", machines);
    return to_ms(held_run(show).verdict.figures.ack_p99);
  };
  EXPECT_NEAR(ack_with(100), to_ms(Store::kCommitInterval), 5);
  EXPECT_NEAR(ack_with(200), to_ms(2 * Store::kCommitInterval), 5);
}

TEST(Load, NodesThatKeepStallingAreNotAskedForMuchMore) {
  const std::string show = "duration_s = 20\nmachines = [{count = 6}]\noutputs = [{count = 4}]\n";
  const double calm = mean(sorted_mbps_out(held_run(show)));
  const double stalling = mean(sorted_mbps_out(held_run(show + R"(needs_timely_frames = false
events = [{at_s = 1.0, do = "pause", target = "node:0", for_s = 0.2, every_s = 0.29},
          {at_s = 1.1, do = "pause", target = "node:1", for_s = 0.2, every_s = 0.32},
          {at_s = 1.2, do = "pause", target = "node:2", for_s = 0.2, every_s = 0.35}])")));
  EXPECT_LT(stalling, 1.15 * calm);
}

}  // namespace
}  // namespace framealign::sim
