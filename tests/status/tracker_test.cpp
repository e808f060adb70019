#include <gmock/gmock.h>

#include "status/made_up_show.h"
#include "status/says.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Tracker, AHealthyShowHasNoProblemsAndCountsEachCameraOnce) {
  const Overview overview = MadeUpShow(3).step(2);
  EXPECT_THAT(overview.problems, IsEmpty());
  EXPECT_EQ(overview.count(CameraAirState::on_air), 12U);
  EXPECT_EQ(overview.bytes_per_second, 12e6);
  EXPECT_EQ(overview.cameras[2].name, "stage-2");
  EXPECT_EQ(overview.cameras.back().name, "stage-11");
}

TEST(Tracker, ALateCameraIsToldWhatItNeeds) {
  MadeUpShow show;
  show.agents[0].cameras[3].worst_age = show.agents[0].cameras[3].usual_age = 1620ms;
  const Overview overview = show.step();
  EXPECT_EQ(overview.cameras[3].state, CameraAirState::late);
  EXPECT_THAT(overview.problems, ElementsAre(says("stage-3 buffers 1.62 s; it needs under 1.3 s")));
}

TEST(Tracker, AStallStaysInTheMarginsAfterTheCameraRecovers) {
  MadeUpShow show;
  show.step(10);
  show.agents[0].cameras[0].worst_age = 2s;
  EXPECT_THAT(show.step().problems, ElementsAre(says("stage-0 stalled on pc-0, and fell 2 s behind")));
  show.agents[0].cameras[0].worst_age = 300ms;
  const CameraStatus camera = show.step(20).cameras[0];
  EXPECT_EQ(camera.state, CameraAirState::on_air);
  EXPECT_THAT(camera.margins, ElementsAre(1200ms, 1200ms, -700ms, 1000ms, 1000ms, 1000ms, 1000ms));
  EXPECT_EQ(show.step(600).cameras[0].margins.size(), kMarginSteps);
}

TEST(Tracker, ASilentMachineIsOneProblemAndItsCamerasAreOffline) {
  MadeUpShow show;
  show.step();
  show.agents[1].silence = 1ms;
  const Overview overview = show.step(5);
  EXPECT_EQ(overview.count(CameraAirState::offline), 4U);
  EXPECT_THAT(overview.problems, ElementsAre(says("pc-1 has been silent for 5 s")));
}

TEST(Tracker, ARestartedAgentReplacesItsOldSelf) {
  MadeUpShow show;
  show.step();
  show.agents.push_back(show.agents[1]);
  show.agents[1].silence = 1ms;
  show.agents[2].instance = 99;
  show.agents[2].process.uptime = 0s;
  const Overview overview = show.step(5);
  EXPECT_EQ(overview.machines.size(), 2U);
  EXPECT_THAT(overview.problems, IsEmpty());
}

TEST(Tracker, ACameraWhoseEncoderLeftIsOffline) {
  MadeUpShow show;
  show.step();
  show.agents[0].cameras.pop_back();
  EXPECT_THAT(show.step(5).problems, ElementsAre(says("stage-3 sends no frames; check its encoder on pc-0")));
}

TEST(Tracker, ARefusedSpareDoesNotHideTheCameraThatIsOnAir) {
  MadeUpShow show;
  show.agents[1].cameras.push_back({.name = "stage-0", .condition = CameraCondition::refused});
  const CameraStatus camera = show.step(3).cameras[0];
  EXPECT_EQ(camera.state, CameraAirState::on_air);
  EXPECT_EQ(camera.machine, "pc-0");
}

TEST(Tracker, ABadClockIsNamedOnceAndNotForEachCamera) {
  MadeUpShow show;
  show.agents[0].clock = {.problem = "declare the asymmetry"};
  for (CameraReport& camera : show.agents[0].cameras) camera.condition = CameraCondition::unsynced;
  const Overview overview = show.step();
  EXPECT_EQ(overview.count(CameraAirState::unsynced), 4U);
  EXPECT_THAT(overview.problems, ElementsAre(says("pc-0: declare the asymmetry")));
}

TEST(Tracker, TheShowIsStillSeenWhenTheConductorDies) {
  MadeUpShow show;
  show.dead_node = "node1";
  const Overview overview = show.step();
  EXPECT_EQ(overview.count(CameraAirState::on_air), 8U);
  EXPECT_THAT(overview.problems, ElementsAre(says("node node1 is down (refused)")));
  show.dead_node.clear();
  for (NodeReport& node : show.nodes) node.view.conductor.clear();
  EXPECT_THAT(show.step().problems, ElementsAre(says("choosing a conductor")));
}

TEST(Tracker, WithNoMajorityItCountsDownToTheFirstClockThatLapses) {
  MadeUpShow show;
  show.nodes.erase(show.nodes.begin(), show.nodes.begin() + 2);
  show.nodes[0].view.conductor.clear();
  show.agents[1].clock.coasts_for = 42s;
  const Overview overview = show.step();
  EXPECT_FALSE(overview.majority_answers());
  EXPECT_THAT(overview.problems, testing::Contains(says("cameras go off air in 42 s: there is no conductor")));
}

TEST(Tracker, WithNoAnswerItSaysSoForEachAddress) {
  MadeUpShow show;
  show.dead_node = "all";
  EXPECT_THAT(show.step().problems, ElementsAre(says("no node answers"), says(":7401"), says(":7402"), says(":7403")));
}

TEST(Tracker, FramesThatAreNobodysFaultAreStillAProblem) {
  MadeUpShow show;
  show.outputs.push_back({.name = "switcher", .instance = 1, .gaps = {{"stage-0", GapReason::missed, 500}}});
  show.step();
  show.outputs[0].gaps[0].frames += 30;
  EXPECT_THAT(show.step().problems, ElementsAre(says("switcher has just missed 30 frames, and cannot tell why")));
}

TEST(Tracker, ASlowOutputIsAProblemOnlyWhileItsGapsGrow) {
  MadeUpShow show;
  show.outputs.push_back({.name = "switcher", .instance = 1, .gaps = {{"stage-0", GapReason::slow_output, 500}}});
  EXPECT_THAT(show.step().problems, IsEmpty());
  show.outputs[0].gaps[0].frames += 30;
  EXPECT_THAT(show.step().problems, ElementsAre(says("switcher has just missed 30 frames")));
  const Overview later = show.step(15);
  EXPECT_THAT(later.problems, IsEmpty());
  EXPECT_EQ(later.outputs[0].gap_frames, 530U);
}

TEST(Tracker, WaitingForADeadNodeDoesNotChangeHowFarBehindAnOutputIs) {
  MadeUpShow show;
  NodeReport& node = show.nodes[0];
  node.now = show.cluster_now();
  node.outputs.push_back({.name = "switcher", .last_instant = node.now - 1400ms});
  EXPECT_EQ(Tracker().update({{{}, node, show.now}}, show.now + 900ms).outputs.at(0).behind, 1400ms);
}

TEST(Tracker, TrafficComesFromTheTotalsAndSurvivesARestart) {
  MadeUpShow show;
  show.step();
  show.nodes[0].store.sent_bytes = 5000;
  EXPECT_EQ(show.step().nodes[0].traffic.out, 5000);
  show.nodes[0].store.sent_bytes = 10;
  EXPECT_EQ(show.step().nodes[0].traffic.out, 0);
}

}  // namespace
}  // namespace framealign
