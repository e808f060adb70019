#include <gmock/gmock.h>

#include "apps/status/diagnose/preshow.h"
#include "status/made_up_show.h"
#include "status/says.h"

namespace framealign {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class Absence : public testing::Test {
 protected:
  void close_camera(bool on_purpose) {
    show.agents[0].closed.push_back({show.agents[0].cameras.back().name, 0s, on_purpose});
    show.agents[0].cameras.pop_back();
  }

  // Every node restarts in turn, and so loses the reports that it had.
  void lose_reports_of_the_silent() {
    std::erase_if(show.agents, [](const AgentReport& agent) { return agent.silence > 0ns; });
    std::erase_if(show.outputs, [](const OutputReport& output) { return output.silence > 0ns; });
  }

  MadeUpShow show;
};

TEST_F(Absence, ADeadOutputIsAProblemUntilItIsDismissedAndFailsTheCheck) {
  show.add_output("truck");
  show.step(3);
  show.outputs[0].silence = 1ms;
  const Overview overview = show.step(3600);
  EXPECT_THAT(overview.problems, ElementsAre(says("truck has been silent for 60 min, and said no goodbye")));
  EXPECT_THAT(check_preshow(overview, {}), Contains(testing::Field(&Finding::reasons, testing::SizeIs(1))));
  EXPECT_THAT(show.first_look().problems, ElementsAre(says("truck has been silent for 60 min")));

  show.dismiss(overview.problems[0].dismiss);
  EXPECT_THAT(show.step().problems, IsEmpty());
  show.nodes.back().dismissals.clear();
  EXPECT_THAT(show.first_look().problems, IsEmpty());
}

TEST_F(Absence, AnOutputThatSaysGoodbyeIsNoProblemEvenWhereANodeHasAnOlderReport) {
  OutputReport older = show.add_output("clip");
  show.step(3);
  show.outputs[0].process.goodbye = true;
  show.step();
  show.outputs[0].silence = 1ms;
  EXPECT_THAT(show.step(10).problems, IsEmpty());
  older.silence = 14s;
  show.outputs = {older};
  EXPECT_THAT(show.first_look().problems, IsEmpty());
}

TEST_F(Absence, ADismissalDoesNotCoverTheNextDeath) {
  show.add_output("truck").silence = 5s;
  show.dismiss(show.step().problems.at(0).dismiss);
  show.add_output("truck");
  EXPECT_THAT(show.step(5).problems, IsEmpty());
  show.outputs[1].silence = 1ms;
  EXPECT_THAT(show.step(5).problems, ElementsAre(says("truck has been silent")));
}

TEST_F(Absence, AnOutputOfTheSameNameHidesADeathOnlyIfItStartedAfterwards) {
  for (int count = 0; count < 3; ++count) show.add_output("serve");
  show.step(10);
  show.outputs[0].silence = show.outputs[1].silence = 1ms;
  EXPECT_EQ(show.step(5).problems.size(), 2U);
  show.add_output("serve");
  EXPECT_EQ(show.step(5).problems.size(), 1U);
}

TEST_F(Absence, ADeadMachineOutlastsEveryNodesMemoryOfIt) {
  show.step();
  show.agents[1].silence = 1ms;
  show.step(5);
  lose_reports_of_the_silent();
  show.now += 48h;
  const Overview overview = show.step();
  EXPECT_THAT(overview.problems, ElementsAre(says("pc-1 has been silent for 48 h, with 4 cameras")));
  EXPECT_THAT(show.first_look().problems, ElementsAre(says("pc-1 has been silent for 48 h, with 4 cameras")));
  EXPECT_EQ(show.first_look().count(CameraAirState::offline), 4U);

  show.dismiss(overview.problems[0].dismiss);
  EXPECT_THAT(show.step().problems, IsEmpty());
  EXPECT_EQ(show.step().cameras.size(), 4U);
}

TEST_F(Absence, ACameraStoppedOnPurposeIsNoProblem) {
  show.step();
  close_camera(true);
  const Overview overview = show.step();
  EXPECT_THAT(overview.problems, IsEmpty());
  EXPECT_EQ(overview.cameras[3].state, CameraAirState::stopped);
  EXPECT_EQ(overview.cameras_expected(), 7U);
  EXPECT_EQ(show.step(700).cameras.size(), 7U);
  EXPECT_THAT(show.first_look().problems, IsEmpty());
}

TEST_F(Absence, ACameraStoppedOnPurposeIsAProblemWhileALiveOutputWaitsForIt) {
  OutputReport& desk = show.add_output("desk");
  show.step(5);
  const CameraReport camera = show.agents[0].cameras.back();
  close_camera(true);
  EXPECT_THAT(show.step(10).problems, ElementsAre(says("stage-3 was stopped, and desk has no picture of it")));
  show.agents[0].cameras.push_back(camera);
  show.agents[0].closed.clear();
  show.step();
  show.miss(desk, {"stage-3", GapReason::source_ended}, 11s);
  const Overview overview = show.step(10);
  EXPECT_THAT(overview.problems, IsEmpty());
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(testing::FieldsAre("desk", 0, 11s)));
}

TEST_F(Absence, ButNotOnceItIsDismissedNorForARecorder) {
  show.add_output("desk");
  show.step(5);
  close_camera(true);
  show.outputs[0].complete = true;
  EXPECT_THAT(show.step().problems, IsEmpty());
  show.outputs[0].complete = false;
  const Overview overview = show.step();
  ASSERT_EQ(overview.problems.size(), 1U);
  show.dismiss(overview.problems[0].dismiss);
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST_F(Absence, ACameraThatWasNotIsOneUntilItIsDismissed) {
  show.step();
  close_camera(false);
  EXPECT_THAT(show.step(700).problems, ElementsAre(says("stage-3 sends no frames")));
  EXPECT_THAT(show.first_look().problems, ElementsAre(says("stage-3 sends no frames")));
  show.dismiss({"stage-3"});
  EXPECT_THAT(show.step(3).problems, IsEmpty());
}

TEST_F(Absence, ARefusedDuplicateShowsWhicheverIsHeardFirst) {
  for (const size_t rival : {0, 1}) {
    show = MadeUpShow();
    const std::string name = show.agents[1 - rival].cameras[0].name;
    show.agents[rival].cameras.push_back(
        {.name = name, .condition = CameraCondition::refused, .reason = "it is taken"});
    EXPECT_THAT(show.step().problems,
                ElementsAre(says(fmt::format("a second {}, on pc-{}, is refused: it is taken", name, rival))));
    show.dismiss({name});
    const Overview overview = show.step(5);
    EXPECT_THAT(overview.problems, IsEmpty());
    EXPECT_EQ(overview.count(CameraAirState::on_air), 8U);
  }
}

TEST_F(Absence, AMistypedCameraShowsButSoundThatWasOnlyHopedForDoesNot) {
  show.add_output("desk").watched = {{"stage-1"},
                                     {"stage-1.audio", Supply::unknown},
                                     {"stage-1.audio2", Supply::unknown},
                                     {"stag-2", Supply::unknown}};
  EXPECT_THAT(show.step().problems,
              ElementsAre(says("desk asks for stag-2, which no agent sends; check the name (there is a stage-2)")));
}

TEST_F(Absence, SoundAloneAnswersToTheNameOfItsCamera) {
  show.agents[0].cameras[0].name = "commentary.audio";
  show.add_output("iso").watched = {{"commentary", Supply::unknown}, {"commentary.audio"}};
  EXPECT_THAT(show.step().problems, IsEmpty());
  show.outputs.back().watched.pop_back();
  EXPECT_THAT(show.step().problems, ElementsAre(says("iso asks for commentary, which no agent sends")));
}

}  // namespace
}  // namespace framealign
