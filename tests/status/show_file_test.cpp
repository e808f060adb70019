#include <gmock/gmock.h>

#include "apps/status/diagnose/preshow.h"
#include "apps/status/diagnose/show_book.h"
#include "apps/status/render/render.h"
#include "status/made_up_show.h"
#include "status/says.h"

namespace framealign {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// pc-0 runs its four cameras from a show file, and truck runs one output.
class ShowFile : public testing::Test {
 protected:
  ShowFile() {
    show.add_output("iso");
    show.runners = {{.name = "pc-0", .instance = 1, .digest = 7},
                    {.name = "truck", .instance = 2, .runner = Runner::gateway, .digest = 8, .tasks = {{"iso", 1h}}}};
    for (const CameraReport& camera : show.agents[0].cameras) agent().tasks.push_back({camera.name, 1h});
    roll() = {show.time_of_day(), {{"pc-0", Runner::agent, 7}, {"truck", Runner::gateway, 8}}};
  }

  void SetUp() override { ASSERT_THAT(show.step(3).problems, IsEmpty()); }
  ShowReport& agent() { return show.runners[0]; }
  ShowReport& gateway() { return show.runners[1]; }
  ShowRoll& roll() { return show.nodes[1].roll; }
  void lose_last_camera() {
    show.agents[0].closed.push_back({show.agents[0].cameras.back().name});
    show.agents[0].cameras.pop_back();
  }

  MadeUpShow show;
};

TEST_F(ShowFile, ACameraThatNeverComesIsListedAndFailsTheCheckUntilItIsDismissed) {
  agent().tasks.push_back({"crane"});
  EXPECT_THAT(show.step().problems, ElementsAre(says("crane is starting")));
  const Overview overview = show.step(20);
  EXPECT_THAT(overview.problems, ElementsAre(says("crane sends no frames; check its encoder on pc-0")));
  EXPECT_EQ(overview.cameras_expected(), 9U);
  EXPECT_THAT(check_preshow(show.first_look(), {}), Contains(testing::Field(&Finding::reasons, testing::SizeIs(1))));
  show.dismiss(overview.problems.at(0).dismiss);
  EXPECT_THAT(show.step(5).problems, IsEmpty());
}

TEST_F(ShowFile, AMachineWhoseCamerasAreOffIsNoProblemButFinishAwaitsIt) {
  roll().parts.push_back({"retired", Runner::agent});
  const Overview overview = show.step(20);
  EXPECT_THAT(overview.problems, IsEmpty());
  EXPECT_THAT(machines_that_have_not_run(overview), ElementsAre("retired"));
}

TEST_F(ShowFile, SoundAloneIsTheCameraThatWasExpected) {
  show.agents[0].cameras.push_back(show.agents[0].cameras.back());
  show.agents[0].cameras.back().name = "commentary.audio";
  agent().tasks.push_back({"commentary"});
  EXPECT_THAT(show.step(20).problems, IsEmpty());
}

TEST_F(ShowFile, WhatKeepsEndingHasOneLineWithItsCause) {
  lose_last_camera();
  agent().tasks.back().failure = "its encoder: no such device";
  show.outputs[0].silence = 1ms;
  gateway().tasks[0].failure = "the disk is full";
  EXPECT_THAT(show.step(20).problems,
              ElementsAre(says("stage-3 has ended on pc-0, and is being started again: its encoder: no such device"),
                          says("iso has ended on truck, and is being started again: the disk is full")));
}

TEST_F(ShowFile, RetiringWhatIsMissingEndsItsProblemAndAddingItAgainDoesNot) {
  lose_last_camera();
  show.outputs[0].silence = 1ms;
  EXPECT_EQ(show.step(20).problems.size(), 2U);
  agent().tasks.back() = {.name = "stage-3", .retired = true};
  gateway().tasks[0] = {.name = "iso", .retired = true};
  EXPECT_THAT(show.step(2).problems, IsEmpty());
  agent().tasks.back() = {"stage-3"};
  gateway().tasks[0] = {"iso"};
  show.now += 2s;
  EXPECT_THAT(show.step(20).problems,
              ElementsAre(says("stage-3 sends no frames"), says("expects iso on truck, and it does not report")));
}

TEST_F(ShowFile, ADeadGatewayIsOneProblemWithItsOutputs) {
  show.outputs[0].silence = gateway().silence = 1ms;
  const Overview overview = show.step(3600);
  ASSERT_THAT(overview.problems, ElementsAre(says("the gateway on truck has been silent for 60 min, with iso")));
  show.dismiss(overview.problems[0].dismiss);
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST_F(ShowFile, AGatewaysRestartIsOneEventThatHitItsOutputs) {
  show.outputs[0].silence = gateway().silence = 1ms;
  show.step(5);
  show.runners.push_back({.name = "truck", .instance = 3, .runner = Runner::gateway, .digest = 8, .tasks = {{"iso"}}});
  show.step(2);
  show.add_output("iso");
  const Overview overview = show.step(20);
  EXPECT_THAT(overview.problems, IsEmpty());
  ASSERT_EQ(overview.incidents.size(), 1U);
  EXPECT_THAT(overview.incidents[0].hits, ElementsAre(testing::Field(&Hit::output, "iso")));
}

TEST_F(ShowFile, AMachineThatNeverStartedOrWasStoppedIsMissed) {
  roll().parts.push_back({"booth", Runner::agent, 1});
  gateway().process.goodbye = show.outputs[0].process.goodbye = true;
  show.step();
  show.outputs[0].silence = gateway().silence = 1ms;
  EXPECT_THAT(show.step(5).problems, ElementsAre(says("the show file expects the agent on booth"),
                                                 says("the gateway on truck was stopped, but is in the show file")));
  show.dismiss({"booth", "truck"});
  EXPECT_THAT(show.step().problems, IsEmpty());
}

TEST_F(ShowFile, OnlyAMachineWhoseOwnPartIsOutOfDateIsNamed) {
  show.nodes[2].roll = {show.time_of_day(), {{"pc-0", Runner::agent, 7}, {"truck", Runner::gateway, 9}}};
  EXPECT_THAT(show.step().problems, ElementsAre(says("the gateway on truck runs an older show file")));
  show.nodes[2].roll.parts.pop_back();
  EXPECT_THAT(show.step().problems, ElementsAre(says("the gateway on truck runs an older show file")));
  gateway().problem = "show.toml:4: a mistake";
  EXPECT_THAT(show.step().problems,
              ElementsAre(says("the gateway on truck refused its show file: show.toml:4: a mistake")));
}

auto counts_as_not_running(int parts) {
  return testing::HasSubstr(fmt::format("\nframealign_not_running {}\n", parts));
}

TEST_F(ShowFile, AMachineThatIsShutDownRaisesTheAlertWhileOthersCapture) {
  show.agents[0].process.goodbye = agent().process.goodbye = true;
  show.step();
  show.agents[0].silence = agent().silence = 1ms;
  EXPECT_THAT(render_metrics(show.step(10), {}), counts_as_not_running(1));
  show.agents[1].cameras.clear();
  EXPECT_THAT(render_metrics(show.step(10), {}), counts_as_not_running(0));
}

TEST_F(ShowFile, ARefusedFileRaisesTheAlertIfNoEarlierOneRuns) {
  gateway().problem = "line 3 is cut short";
  EXPECT_THAT(render_metrics(show.step(10), {}), counts_as_not_running(0));
  gateway().tasks.clear();
  EXPECT_THAT(render_metrics(show.step(10), {}), counts_as_not_running(1));
}

}  // namespace
}  // namespace framealign
