#include "testbed/scenario/scenario.h"

#include <gmock/gmock.h>

#include "support/checkout.h"

namespace framealign {
namespace {

constexpr std::string_view kEveryKey = R"(
name = "all \"keys\""
seed = 9007199254740993
duration_s = 12.5
cluster = {nodes = 5, drift_ppm = 7, link_mbps = 900, loss = 0.1, history_s = 20, tls = true, bbr = false}
events = [
  {at_s = 1, do = "kill", target = "node:timebase", for_s = 2, disk = "corrupt"},
  {at_s = 1, do = "power_loss", target = "machine:0-1"},
  {at_s = 1, do = "pause", target = "output:any", for_s = 0.1, every_s = 2},
  {at_s = 1, do = "partition", target = "node:busiest", from = "machines", one_way = true},
  {at_s = 1, do = "congest", target = "node:all", direction = "both", floor_ms = 1, queue_ms = 2, clean_share = 0.1, loss = 0.2},
  {at_s = 1, do = "throttle", target = "output:1", mbps = 3},
  {at_s = 1, do = "slow_disk", target = "node:4", mbps = 3},
  {at_s = 1, do = "full_disk", target = "node:any"},
  {at_s = 1, do = "stall", target = "camera:5", for_s = 1},
  {at_s = 1, do = "restart_encoder", target = "camera:all", for_s = 1},
  {at_s = 1, do = "step_clock", target = "machine:1", ms = 0},
  {at_s = 1, do = "change_drift", target = "node:0", ppm = -10, for_s = 3},
  {at_s = 3, do = "drain_node", target = "node:5"},
  {at_s = 2, do = "add_node"},
]
[[machines]]
count = 2
cameras = 3
fps = "60000/1001"
mbps = [1, 2]
gop_frames = 30
keyframe_ratio = 4.5
keyframes_together = true
b_frames = 2
phase = "free"
declared = "genlock"
pts_is_a_clock = false
drift_ppm = [-1, 1]
wander_ppm = 2
encoder_drift_ppm = [-50, 50]
buffer_ms = 100
buffer_jitter_ms = [0, 5]
rtt_ms = [30, 40]
asymmetry_ms = [-2, 2]
declared_asymmetry_ms = 3
link_mbps = 100
loss = 0.02
loss_burst_ms = 5
jitter_ms = 2
link_queue_ms = 30
stamp_on_arrival = true
[[outputs]]
name = "wall"
count = 2
cameras = 4
pick = "uniform"
delay_ms = "auto"
start_s = [1, 2]
repick_every_s = [2, 3]
priority = -3
both_holders = true
[[outputs]]
cameras = "all"
pick = "split"
mode = "complete"
delay_ms = 150.5
rewind_s = 3
rtt_ms = [20, 60]
link_mbps = 50
loss = 0.01
)";

TEST(Scenario, ReadsEveryKey) {
  const Result<Scenario> scenario = parse_scenario(kEveryKey, "all.toml");
  ASSERT_TRUE(scenario) << scenario.error();
  EXPECT_EQ(scenario->seed, 9007199254740993U);
  EXPECT_EQ(scenario->cluster, (ClusterBlock{5, {7, 7}, 900, {.loss = 0.1}, 20, true, 0.1, false, false}));
  EXPECT_EQ(scenario->machines.at(0),
            (MachineBlock{2,          3,           {60000, 1001},      {1, 2},  30,      4.5,    true,
                          2,          Phase::free, Genlock::genlocked, false,   {-1, 1}, {2, 2}, {-50, 50},
                          {100, 100}, {0, 5},      {30, 40},           {-2, 2}, 3,       100,    {0.02, 5, 2, 0, 30},
                          true}));
  EXPECT_EQ(scenario->outputs.at(1).rtt_ms, (NumberRange{20, 60}));
  EXPECT_EQ(scenario->outputs.at(1).link_mbps, 50);
  EXPECT_EQ(scenario->outputs.at(1).cable.loss, 0.01);
  EXPECT_EQ(scenario->outputs.at(0),
            (OutputBlock{"wall", 2, 4, Pick::uniform, OutputMode::live, 1400, true, {1, 2}, 0, {{2, 3}}, -3, true}));
  EXPECT_EQ(scenario->outputs.at(1).delay_ms, 150.5);
  EXPECT_EQ(scenario->events.at(0).disk, DiskFate::corrupt);
  EXPECT_EQ(scenario->events.at(1).target, (Target{TargetKind::machine, Selection::numbers, 0, 1}));
  EXPECT_EQ(scenario->events.at(4).loss, 0.2);
}

TEST(Scenario, ReadsBackWhatItWrites) {
  const Scenario scenario = parse_scenario(kEveryKey, "all.toml").value();
  const Result<Scenario> again = parse_scenario(to_toml(scenario), "other.toml");
  ASSERT_TRUE(again) << again.error();
  EXPECT_EQ(*again, scenario);
}

TEST(Scenario, IsNamedAfterItsFile) { EXPECT_EQ(parse_scenario("[[machines]]", "a/b.toml").value().name, "b"); }

TEST(Scenario, NamesTheKeyAndLineOfEachMistake) {
  const std::string event = "[[events]]\nat_s = 1\n";
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"camers = 4", "2: machines.camers"},
      {"fps = 59.94", "2: machines.fps"},
      {"fps = '60/0'", "2: machines.fps"},
      {"phase = 'locked'", "2: machines.phase"},
      {"buffer_ms = [400, 20]", "2: machines.buffer_ms"},
      {"asymmetry_ms = 5", "2: machines.asymmetry_ms"},
      {"count = 100000", "2: machines.count"},
      {"[cluster]\nnodes = 0", "3: cluster.nodes"},
      {"[[outputs]]\ncameras = 5", "3: outputs.cameras"},
      {"[[outputs]]\ncameras = 'most'", "3: outputs.cameras"},
      {"[[outputs]]\ndelay_ms = 1600", "3: outputs.delay_ms"},
      {"[[outputs]]\nrewind_s = 1", "3: outputs.rewind_s"},
      {event + "target = 'node:0'", "2: events.do"},
      {event + "do = 'explode'\ntarget = 'node:0'\nmbps = 1", "4: events.do"},
      {event + "do = 'kill'", "2: events.target"},
      {event + "do = 'kill'\ntarget = 'node:3'", "5: events.target"},
      {event + "do = 'kill'\ntarget = 'output:any'", "5: events.target"},
      {event + "do = 'kill'\ntarget = 'camera:0'", "5: events.target"},
      {event + "do = 'kill'\ntarget = 'machine:busiest'", "5: events.target"},
      {event + "do = 'kill'\ntarget = 'node:0'\nmbps = 1", "6: events.mbps"},
      {event + "do = 'kill'\ntarget = 'node:0'\nevery_s = 0", "6: events.every_s"},
      {event + "do = 'throttle'\ntarget = 'node:0'", "2: events.mbps"},
  };
  for (const auto& [text, place] : mistakes) {
    const Result<Scenario> scenario = parse_scenario("[[machines]]\n" + text, "s.toml");
    ASSERT_FALSE(scenario) << text;
    EXPECT_THAT(scenario.error(), testing::StartsWith("s.toml:" + place + ": "));
  }
}

TEST(Scenario, EveryShippedOneLoads) {
  size_t files = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(in_checkout("scenarios"))) {
    if (entry.path().extension() != ".toml") continue;
    const Result<Scenario> scenario = load_scenario(entry.path());
    EXPECT_TRUE(scenario) << scenario.error();
    ++files;
  }
  EXPECT_GE(files, 4U);
}

}  // namespace
}  // namespace framealign
