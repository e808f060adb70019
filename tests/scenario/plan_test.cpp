#include "testbed/scenario/plan.h"

#include <gmock/gmock.h>

#include <set>

namespace framealign {
namespace {

using testing::ElementsAre;

Plan plan_of(const std::string& text) { return make_plan(parse_scenario(text, "plan.toml").value()); }

std::vector<uint32_t> targets_of(const Plan& plan) {
  std::vector<uint32_t> targets;
  targets.reserve(plan.events.size());
  for (const PlannedEvent& planned : plan.events) targets.push_back(planned.event.target.first);
  return targets;
}

TEST(Plan, DrawsDependOnTheSeedAlone) {
  const std::string show = "[[machines]]\ncount = 3\n";
  const Plan plan = plan_of(show);
  EXPECT_EQ(plan.cameras[7].buffer, plan_of(show + "[[machines]]\n[[outputs]]").cameras[7].buffer);
  EXPECT_NE(plan.cameras[7].buffer, plan_of("seed = 2\n" + show).cameras[7].buffer);
  EXPECT_NE(plan.cameras[7].buffer, plan.cameras[6].buffer);
  EXPECT_NE(plan.machines[0].clock.offset, plan.machines[1].clock.offset);
  EXPECT_EQ(plan.cameras[7].machine, 1U);
}

TEST(Plan, SplitOutputsHaveEachCameraOnce) {
  const Plan plan = plan_of("[[machines]]\ncameras = 10\n[[outputs]]\ncount = 3\npick = 'split'");
  std::vector<uint32_t> all;
  for (const OutputPlan& output : plan.outputs) all.insert(all.end(), output.cameras.begin(), output.cameras.end());
  EXPECT_THAT(all, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9));
}

TEST(Plan, ZipfFavoursAFewCameras) {
  const auto most_picked = [](const std::string& pick) {
    std::map<uint32_t, int> counts;
    int most = 0;
    for (const OutputPlan& output :
         plan_of("[[machines]]\ncount = 60\n[[outputs]]\ncount = 100\ncameras = 16\n" + pick).outputs) {
      EXPECT_EQ(std::set(output.cameras.begin(), output.cameras.end()).size(), 16U);
      for (const uint32_t camera : output.cameras) most = std::max(most, ++counts[camera]);
    }
    return most;
  };
  EXPECT_GT(most_picked("pick = 'zipf'"), 80);
  EXPECT_LT(most_picked("pick = 'uniform'"), 25);
}

TEST(Plan, TheHeaviestCamerasCanBeTheMostWatched) {
  const Plan plan = plan_of(
      "[[machines]]\ncount = 60\n[[machines]]\ncameras = 1\nmbps = 250\n"
      "[[outputs]]\ncount = 100\ncameras = 16\npick = 'heaviest'");
  const auto watches_it = [](const OutputPlan& output) { return output.cameras.back() == 240; };
  EXPECT_GT(std::ranges::count_if(plan.outputs, watches_it), 80);
}

TEST(Plan, ARepickSwapsAQuarter) {
  const Plan plan = plan_of("[[machines]]\ncount = 10\n[[outputs]]\ncameras = 16\n[[outputs]]");
  std::set<uint32_t> both(plan.outputs[0].cameras.begin(), plan.outputs[0].cameras.end());
  const std::vector<uint32_t> after = repick(plan, plan.outputs[0], 1, plan.outputs[0].cameras);
  both.insert(after.begin(), after.end());
  EXPECT_EQ(after.size(), 16U);
  EXPECT_EQ(both.size(), 20U);
  EXPECT_EQ(repick(plan, plan.outputs[1], 1, plan.outputs[1].cameras), plan.outputs[1].cameras);
}

TEST(Plan, RepeatsAnEventUntilCaptureEndsWithNewTargets) {
  const Plan plan = plan_of(R"(duration_s = 20
    events = [{at_s = 2, do = "stall", target = "machine:any", for_s = 1, every_s = 3}]
    machines = [{count = 50}])");
  ASSERT_EQ(plan.events.size(), 6U);
  EXPECT_EQ(plan.events.back().at, 17s);
  const std::vector<uint32_t> targets = targets_of(plan);
  EXPECT_GT(std::set(targets.begin(), targets.end()).size(), 2U);
}

TEST(Plan, AllNodesMeansThoseThatAreMembersThen) {
  const Plan plan = plan_of(R"(machines = [{}]
    events = [{at_s = 3, do = "pause", target = "node:all"}, {at_s = 1, do = "add_node"},
              {at_s = 2, do = "drain_node", target = "node:1"}])");
  EXPECT_THAT(targets_of(plan), ElementsAre(3, 1, 0, 2, 3));
  EXPECT_EQ(plan.nodes.size(), 4U);
}

TEST(Plan, ARingKeepsTheHistoryWithOneNodeDown) {
  constexpr double kShowBytesPerSecond = 240e6;
  const auto ring_seconds = [&](int duration_s) {
    const Plan plan = plan_of(fmt::format("duration_s = {}\n[[machines]]\ncount = 60", duration_s));
    return static_cast<double>(plan.nodes[0].ring_bytes) / kShowBytesPerSecond;
  };
  EXPECT_THAT(ring_seconds(600), testing::AllOf(testing::Gt(75), testing::Lt(90)));
  EXPECT_THAT(ring_seconds(20), testing::AllOf(testing::Gt(25), testing::Lt(30)));
  EXPECT_EQ(plan_of("duration_s = 1\n[[machines]]").nodes[0].ring_bytes, kMinRingBytes);
}

TEST(Plan, ARemoteSiteLocksOnlyWithADeclaredAsymmetry) {
  const Plan plan = plan_of("machines = [{rtt_ms = 40, asymmetry_ms = 2}, {rtt_ms = 40, declared_asymmetry_ms = 3}]");
  EXPECT_FALSE(plan.machines[0].can_lock);
  EXPECT_TRUE(plan.machines[1].can_lock);
  EXPECT_EQ(plan.machines[0].uplink_delay, 21ms);
  EXPECT_EQ(plan.machines[0].downlink_delay, 19ms);
}

}  // namespace
}  // namespace framealign
