#include <gmock/gmock.h>

#include "status/made_up_show.h"
#include "status/says.h"

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class BlameTest : public testing::Test {
 protected:
  BlameTest() {
    show.add_output("desk");
    show.step(10);
  }

  OutputReport& desk() { return show.outputs[0]; }
  CameraReport& camera() { return show.agents[0].cameras[0]; }

  MadeUpShow show{3};
};

TEST_F(BlameTest, APausedIngestIsOneEventWithTheOutputsCount) {
  for (const int seconds : {2, 3, 4, 5}) {
    const size_t before = show.step().incidents.size();
    camera().frames = 0;
    show.step(seconds);
    camera().frames = 60 * seconds;
    camera().worst_age = 1s * seconds;
    show.step();
    camera() = MadeUpShow::made_up_agent(0).cameras[0];
    show.miss(desk(), {"stage-0", GapReason::late, 111}, 1s * seconds + 900ms);
    const Overview overview = show.step(60);
    ASSERT_EQ(overview.incidents.size(), before + 1) << seconds;
    EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 111, 1s * seconds + 900ms)));
  }
}

TEST_F(BlameTest, AnEncoderThatIsBackWithinOneReportStillHasAnEvent) {
  const Freeze freeze = show.miss(desk(), {"stage-0", GapReason::source_ended}, 700ms);
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_EQ(overview.incidents[0].what, "stage-0 sent no frames for a moment");
  EXPECT_EQ(std::pair(overview.incidents[0].began, overview.incidents[0].until), std::pair(freeze.from, freeze.to));
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 0, 700ms)));
}

TEST_F(BlameTest, TheTimeBetweenTwoTakesIsNoFaultOfTheCamera) {
  const std::vector<CameraReport> cameras = show.agents[0].cameras;
  show.agents[0].cameras.erase(show.agents[0].cameras.begin());
  show.agents[0].closed = {{"stage-0", 0s, true}};
  Freeze& freeze = show.miss(desk(), {"stage-0", GapReason::source_ended}, 0s);
  show.step(20);
  show.agents[0].cameras = cameras;
  show.agents[0].closed.clear();
  freeze.to = show.time_of_day();
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_EQ(overview.incidents[0].what, "stage-0 was stopped, and desk has no picture of it");
  EXPECT_EQ(overview.incidents[0].severity, Severity::warning);
}

TEST_F(BlameTest, HundredsOfTakesPushOutNoFault) {
  show.dead_node = "node2";
  show.step(5);
  show.dead_node.clear();
  const std::vector<CameraReport> cameras = show.agents[0].cameras;
  for (size_t take = 0; take <= IncidentLog::kMostIncidents; ++take) {
    show.agents[0].cameras.erase(show.agents[0].cameras.begin());
    show.agents[0].closed = {{"stage-0", 0s, true}};
    show.step();
    show.agents[0].cameras = cameras;
    show.agents[0].closed.clear();
    show.step(9);
  }
  const std::vector<Incident> incidents = show.step().incidents;
  ASSERT_EQ(incidents.size(), IncidentLog::kMostIncidents);
  EXPECT_EQ(incidents.back().cause, "node_down");
}

TEST_F(BlameTest, MachinesThatFallSilentInTurnHaveAnEventEach) {
  for (AgentReport& agent : show.agents) {
    agent.silence = 1ms;
    show.step(8);
  }
  EXPECT_EQ(show.step().problems.size(), 1U);
  for (uint64_t place = 0; place < 3; ++place) {
    show.agents[place].silence = 0ns;
    show.miss(desk(), {show.agents[place].cameras[0].name, GapReason::late, 100 + place}, 25s - 8s * place);
  }
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 3U);
  for (int place = 0; place < 3; ++place) {
    const Incident& incident = overview.incidents[2 - place];
    EXPECT_THAT(incident.what, HasSubstr(fmt::format("pc-{} has been silent", place)));
    EXPECT_EQ(incident.until - incident.began, 25s - 8s * place);
    EXPECT_THAT(incident.hits, ElementsAre(FieldsAre("desk", 100 + place, 25s - 8s * place)));
  }
}

TEST_F(BlameTest, TheNodeThatCostsTheMajorityHasAnEventAndNeitherIsBlamedForALaterFreeze) {
  show.dead_node = "node2";
  show.step(18);
  const std::vector<NodeReport> nodes = show.nodes;
  show.nodes.pop_back();
  show.nodes[0].view.conductor.clear();
  show.step(20);
  show.miss(desk(), {"stage-0", GapReason::late, 30}, 500ms);
  show.step(10);
  show.nodes = nodes;
  show.dead_node.clear();
  std::map<std::string, Incident> events;
  for (const Incident& incident : show.step(60).incidents) events[incident.cause + incident.names.at(0)] = incident;
  ASSERT_EQ(events.size(), 4U);
  EXPECT_EQ(events["node_downnode2"].until - events["node_downnode2"].began, 48s);
  EXPECT_EQ(events["node_downnode3"].until - events["node_downnode3"].began, 30s);
  EXPECT_THAT(events["missed_framesstage-0"].hits, ElementsAre(FieldsAre("desk", 30, 500ms)));
}

TEST_F(BlameTest, DISABLED_NodesThatCostTheMajorityTogetherHaveAnEventEach) {
  const std::vector<NodeReport> nodes = show.nodes;
  show.dead_node = "node2";
  show.nodes.pop_back();
  show.nodes[0].view.conductor.clear();
  show.step(20);
  show.nodes = nodes;
  show.dead_node.clear();
  std::map<std::string, Duration> down;
  for (const Incident& incident : show.step(60).incidents) {
    if (incident.cause == "node_down") down[incident.names.at(0)] += incident.until - incident.began;
  }
  EXPECT_THAT(down, ElementsAre(FieldsAre("node2", 20s), FieldsAre("node3", 20s)));
}

TEST_F(BlameTest, FramesThatAnOutputCannotExplainGoToTheNodeThatFailedThen) {
  show.dead_node = "node2";
  show.miss(desk(), {"stage-0", GapReason::missed, 30}, 500ms);
  const Overview overview = show.step(20);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_EQ(overview.incidents[0].cause, "node_down");
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 30, 500ms)));
}

TEST_F(BlameTest, NeitherAWarningNorAPageThatStartsLaterClaimsAFreeze) {
  show.miss(desk(), {"stage-0", GapReason::late, 30}, 500ms);
  desk().depends_on_one_node = true;
  Tracker later;
  for (int second = 0; second < 10; ++second) {
    show.step();
    later.update(show.answers(), show.now);
  }
  for (const Incident& incident : show.step().incidents)
    EXPECT_EQ(incident.hits.size(), incident.cause == "missed_frames" ? 1U : 0U) << incident.what;
  for (const Incident& incident : later.logbook(show.now).incidents) EXPECT_THAT(incident.hits, IsEmpty());
}

TEST_F(BlameTest, ARecordingIsHitOnlyWhereItHasAHoleHoweverLateItLearnsOfIt) {
  show.add_output("iso").complete = true;
  const auto fall_silent = [&] {
    show.agents[0].silence = 1ms;
    show.step(8);
    show.agents[0].silence = 0ns;
  };
  fall_silent();
  const Freeze hole{1, "stage-1", show.time_of_day() - 8s, show.time_of_day(), 480};
  show.step(60);
  fall_silent();
  show.outputs[1].gaps = {{"stage-1", GapReason::unsynced, 90, 90}};
  show.outputs[1].freezes = {hole};
  const Overview overview = show.step(60);
  ASSERT_EQ(overview.incidents.size(), 2U);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 0, 0s)));
  EXPECT_THAT(overview.incidents[1].hits, ElementsAre(FieldsAre("iso", 480, 8s), FieldsAre("desk", 0, 0s)));
}

TEST_F(BlameTest, ACameraAndItsSoundShareAnEvent) {
  show.agents[0].cameras.push_back(camera());
  show.agents[0].cameras.back().name = "stage-0.audio";
  show.step(5);
  camera().frames = show.agents[0].cameras.back().frames = 0;
  const Overview overview = show.step(10);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].names, ElementsAre("stage-0", "stage-0.audio"));
}

TEST_F(BlameTest, AnEncoderThatBufferedAndHasStoppedDoesNotMakeTheDelayTooShort) {
  camera().worst_age = camera().usual_age = 2s;
  show.step(5);
  show.miss(desk(), {"stage-0", GapReason::late, 300}, 5s);
  show.agents[0].cameras.erase(show.agents[0].cameras.begin());
  show.agents[0].closed = {{"stage-0", 0s, true}};
  for (int second = 0; second < 12; ++second)
    EXPECT_THAT(show.step().problems, ElementsAre(testing::Field(&Problem::cause, "stopped")));
}

TEST_F(BlameTest, ARecorderGivesWayOnlyToLiveOutputsThatExist) {
  OutputReport& recorder = show.add_output("iso");
  recorder.complete = recorder.process.links[0].yielded = true;
  recorder.last_instant = show.cluster_now() - 20s;
  EXPECT_THAT(show.step().problems, ElementsAre(says("iso has given way to live outputs on node1")));
  desk().process.goodbye = true;
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST_F(BlameTest, AMachineIsNamedIfMostOfItsEncodersBuffer) {
  for (CameraReport& each : std::span(show.agents[0].cameras).first(3)) each.worst_age = each.usual_age = 2s;
  const Overview overview = show.step(5);
  ASSERT_THAT(overview.problems, ElementsAre(says("buffers 2 s on pc-0")));
  EXPECT_TRUE(overview.problems[0].concerns.contains({Subject::machine, "pc-0"}));
}

TEST_F(BlameTest, AnEncoderThatRestartsWithLessBufferingHasNotStalled) {
  camera().worst_age = camera().usual_age = 2s;
  show.step(15);
  camera().worst_age = camera().usual_age = 50ms;
  EXPECT_THAT(show.step(15).incidents, ElementsAre(testing::Field(&Incident::cause, "buffering")));
}

TEST_F(BlameTest, LateFramesOfAnEncoderThatComesBackWithMoreBufferingGoToThat) {
  Freeze& freeze = show.miss(desk(), {"stage-0", GapReason::source_ended}, 0s);
  const auto go_on = [&](int seconds, uint64_t frames_a_second) {
    for (; seconds > 0; --seconds) {
      freeze.to = show.time_of_day();
      freeze.frames += frames_a_second;
      show.step();
    }
  };
  camera().frames = 0;
  go_on(4, 0);
  const WallTime back = show.time_of_day();
  camera().frames = 60;
  camera().worst_age = camera().usual_age = 2s;
  freeze.reason = GapReason::late;
  go_on(25, 60);
  camera().worst_age = camera().usual_age = 50ms;
  const Overview overview = show.step(30);
  ASSERT_EQ(overview.incidents.size(), 2U);
  EXPECT_EQ(overview.incidents[0].cause, "buffering");
  EXPECT_EQ(overview.incidents[0].began, back + 1s);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 1500, 28s)));
  EXPECT_THAT(overview.incidents[1].hits, ElementsAre(FieldsAre("desk", 0, testing::Le(5s))));
}

TEST_F(BlameTest, AnEncoderThatPausesAsTheMajorityGoesIsBlamedItself) {
  show.dead_node = "node2";
  show.step(18);
  show.nodes.pop_back();
  show.nodes[0].view.conductor.clear();
  show.step();
  camera().frames = 0;
  show.step(2);
  camera().frames = 60;
  show.miss(desk(), {"stage-0", GapReason::late, 30}, 2s);
  std::vector<std::string> blamed;
  for (const Incident& incident : show.step(10).incidents) {
    if (!incident.hits.empty()) blamed.push_back(incident.cause);
  }
  EXPECT_THAT(blamed, ElementsAre("no_frames"));
}

TEST_F(BlameTest, OnePauseOfAnOutputIsOneEvent) {
  desk().silence = 1ms;
  show.step(6);
  desk().silence = 0ns;
  show.miss(desk(), {"stage-0", GapReason::slow_output, 300}, 5s);
  const Overview overview = show.step(30);
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(FieldsAre("desk", 300, 5s)));
}

TEST_F(BlameTest, TheEventOfAHoldKeepsItsWorstWords) {
  for (const Duration left : {60s, 0s, 40s}) {
    show.nodes[0].holds = {{1, "iso", HoldState::recording, 120, {}, 2min, left, true}};
    show.nodes[0].holds[0].squeeze = left == 0s ? Squeeze::overwrites_its_frames : Squeeze::none;
    show.step(2);
  }
  EXPECT_THAT(show.step().incidents, ElementsAre(testing::Field(&Incident::what, HasSubstr("being overwritten"))));
}

}  // namespace
}  // namespace framealign
