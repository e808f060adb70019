#include "testbed/sim/simulation.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

namespace framealign::sim {
namespace {

constexpr std::string_view kEventfulShow = R"(
duration_s = 12
machines = [{count = 2, cameras = 2, b_frames = 2}, {cameras = 1, phase = "free", link_mbps = 100}]
outputs = [{cameras = 3, repick_every_s = 2}, {mode = "complete"}]
events = [{at_s = 1, do = "congest", target = "machine:any", for_s = 3, queue_ms = 5, loss = 0.01},
          {at_s = 2, do = "power_loss", target = "node:timebase", for_s = 2, disk = "corrupt"},
          {at_s = 6, do = "kill", target = "output:1", for_s = 1},
          {at_s = 8, do = "pause", target = "node:busiest", for_s = 1}]
)";

std::map<std::string, std::string> record_of(uint64_t seed) {
  const auto folder = std::filesystem::path(testing::TempDir()) / fmt::format("sim-record-{}", getpid());
  Scenario scenario = parse_scenario(kEventfulShow, "eventful").value();
  scenario.seed = seed;
  EXPECT_TRUE(simulate(scenario, {.record = folder}));
  std::map<std::string, std::string> files;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    files[file.path().filename()] = (std::ostringstream() << std::ifstream(file.path()).rdbuf()).str();
  }
  std::filesystem::remove_all(folder);
  return files;
}

TEST(Simulation, OneSeedGivesOneRecord) {
  const auto first = record_of(1);
  const auto other = record_of(2);  // also leaves the heap in another shape
  EXPECT_GT(first.at("output-0.csv").size(), 100'000U);
  EXPECT_TRUE(record_of(1) == first);
  EXPECT_NE(other.at("output-0.csv"), first.at("output-0.csv"));
}

// The checker excuses splits and gaps around a blackout, but a machine that hears of the new era in time has neither.
TEST(Simulation, ABlackoutSplitsNoExposureAndCostsARecorderNothing) {
  Scenario scenario = parse_scenario(R"(
duration_s = 14
machines = [{count = 3, cameras = 2, mbps = 1, buffer_ms = [20, 2000]}, {cameras = 2, mbps = 1, fps = "30", b_frames = 2}]
outputs = [{}, {mode = "complete"}]
events = [{at_s = 3, do = "kill", target = "node:all", for_s = 3}]
)",
                                     "blackout")
                          .value();
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    const Outcome outcome = simulate(scenario).value();
    const auto& figures = outcome.verdict.figures;
    EXPECT_TRUE(outcome.verdict.held() && !figures.gap_frames.contains("unsynced")) << outcome.text();
    EXPECT_EQ(figures.together.fraction(), 1) << outcome.text();
    EXPECT_EQ(figures.recorded.fraction(), 1) << outcome.text();
  }
}

// The checker excuses splits while nodes are congested, which is how they are put a millisecond apart here.
TEST(Simulation, ADistantSiteKeepsItsTickThroughNineHandovers) {
  Scenario scenario = parse_scenario(R"(
duration_s = 74
machines = [{count = 2, cameras = 1, mbps = 1, declared = "genlock"},
            {cameras = 1, mbps = 1, declared = "genlock", rtt_ms = 40, declared_asymmetry_ms = 3}]
outputs = [{}]
events = [{at_s = 0, do = "congest", target = "node:all", direction = "both", floor_ms = 0.25, queue_ms = 0.2},
          {at_s = 2, do = "power_loss", target = "node:timebase", for_s = 3, every_s = 8}]
)",
                                     "handovers")
                          .value();
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    const Outcome outcome = simulate(scenario).value();
    EXPECT_TRUE(outcome.verdict.held() && outcome.verdict.figures.gap_frames.empty()) << outcome.text();
    EXPECT_EQ(outcome.verdict.figures.together.fraction(), 1) << outcome.text();
  }
}

// The checker excuses a machine that is cut off. Here it holds the only well-timed camera of one rate.
TEST(Simulation, TicksStayWhereACutOffMachineKnowsThem) {
  const Scenario scenario = parse_scenario(R"(
duration_s = 70
machines = [{cameras = 1, mbps = 1, declared = "genlock", fps = "50"},
            {count = 2, cameras = 1, mbps = 1, declared = "genlock", fps = "120"},
            {cameras = 1, mbps = 1, declared = "genlock", fps = "50", rtt_ms = 40, declared_asymmetry_ms = 3}]
outputs = [{mode = "complete"}]
events = [{at_s = 5, do = "partition", target = "machine:0-1", for_s = 60},
          {at_s = 9, do = "power_loss", target = "node:timebase", for_s = 3},
          {at_s = 33, do = "kill", target = "machine:2", for_s = 2}]
)",
                                           "cut")
                                .value();
  const Outcome outcome = simulate(scenario).value();
  EXPECT_TRUE(outcome.verdict.held()) << outcome.text();
  EXPECT_EQ(outcome.verdict.figures.together.fraction(), 1) << outcome.text();
}

// In these shows, a clock's memory of the new conductor's crystal is from before a slew.
TEST(Simulation, SlewedClocksKeepTheirBoundsThroughHandovers) {
  std::string text = "duration_s = 80\n[cluster]\ncloud = true\n[[machines]]\ncount = 4\ncameras = 2\nmbps = 1\n";
  text += "[[outputs]]\nname = 'live'\n";
  for (int at = 5; at < 70; at += 12)
    text += fmt::format("[[events]]\nat_s = {}\ndo = 'partition'\ntarget = 'node:timebase'\nfor_s = 5\n", at);
  for (const int seed : {68, 232}) {
    const Outcome outcome = simulate(parse_scenario(fmt::format("seed = {}\n{}", seed, text), "cuts").value()).value();
    EXPECT_GT(outcome.clocks.certified.fraction(), 0.9);
    EXPECT_EQ(outcome.clocks.outside_bound, 0U) << seed;
  }
}

TEST(Simulation, MeasuresClocksAndTraffic) {
  const Outcome outcome = simulate(parse_scenario("duration_s = 5\n[[machines]]\n[[outputs]]", "calm").value()).value();
  EXPECT_TRUE(outcome.verdict.held()) << outcome.text();
  EXPECT_EQ(outcome.clocks.certified.fraction(), 1);
  EXPECT_GT(outcome.clocks.worst_error, 0ns);
  EXPECT_EQ(outcome.clocks.outside_bound, 0U);
  double mbps_in = 0;
  for (const NodeLoad& load : outcome.loads) mbps_in += load.mbps_in;
  EXPECT_NEAR(mbps_in, 2 * 4 * 8, 8);  // two copies of four cameras
}

}  // namespace
}  // namespace framealign::sim
