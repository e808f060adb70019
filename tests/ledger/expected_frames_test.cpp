#include <gmock/gmock.h>

#include "ledger/recording.h"

// Complete outputs and recordings wait for the frames that an encoder or a pipe may still bring, and for no others.
namespace framealign::rig {
namespace {

constexpr Duration kPatience = 60s;
constexpr uint64_t kHeld = 5;

class Expecting : public testing::Test {
 protected:
  Expecting() { rig.world.run_for(6s); }

  const Viewer& watch(const std::string& camera, Duration rewind = {}) {
    return rig.add_viewer({.cameras = {camera}, .mode = OutputMode::complete, .rewind = rewind, .patience = kPatience});
  }
  Duration lag_of(const Viewer& viewer) const {
    return rig.seats[0].node->report().now - (viewer.groups.empty() ? ClusterTime{} : viewer.groups.back().instant);
  }
  void shoot_until_a_still(bool may_hold = true) {
    stage.begin_take();
    rig.world.run_for(3s);
    stage.hang();
    rig.world.run_for(5s);
    stage.fall_silent(may_hold);
  }
  void end_the_still() {
    stage.go_on_after_silence(kHeld);
    rig.world.run_for(2s);
    stage.end_take();
    rig.world.run_for(10s);
  }
  void stop_agent(const std::vector<std::string>& pipes) {
    machine.agent->leave_pipes_open(pipes);
    bool is_done = false;
    machine.agent->finish([&] { is_done = true; });
    ASSERT_TRUE(rig.world.run_until([&] { return is_done; }, 10s));
    rig.world.run_for(100ms);
    machine.kill_agent();
  }
  void shoot_until_the_agent_stops() {
    stage.begin_take();
    rig.world.run_for(3s);
    stage.end_take();
    stop_agent({"stage"});
  }
  void expect_every_frame(const Viewer& viewer) const {
    const Fates fates(viewer.groups, stage.taken);
    EXPECT_THAT(fates.reasons, testing::IsEmpty());
    EXPECT_EQ(fates.released, stage.taken.size());
  }
  static void retire(Recording& recording) {
    recording.copier.await_encoders(true);
    recording.copier.end_at(recording.reading.now());
  }

  Rig rig{uint64_t{8} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.basis = Basis::measured}};
  const Viewer& output = watch("stage");
};

TEST_F(Expecting, PicturesThatAreHeldThroughALongStillReachACompleteOutput) {
  shoot_until_a_still();
  rig.world.run_for(40s);
  end_the_still();
  expect_every_frame(output);
  EXPECT_LT(lag_of(output), 6s);
}

TEST_F(Expecting, SoTheyDoIfTheNodesRestartMeanwhile) {
  shoot_until_a_still();
  rig.world.run_for(5s);
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
    rig.seats[seat].computer->lose_power();
    rig.start_node(seat);
    rig.world.run_for(8s);
  }
  end_the_still();
  expect_every_frame(output);
}

TEST_F(Expecting, AStillWhoseRunStaysOpenIsPassedOnceItsEncoderSaysThatItHoldsNothing) {
  stage.begin_take();
  rig.world.run_for(3s);
  stage.hang();
  rig.world.run_for(12s);
  EXPECT_GT(lag_of(output), 11s);
  stage.say_it_is_still();
  rig.world.run_for(2s);
  for (int look = 0; look < 20; ++look, rig.world.run_for(130ms)) EXPECT_LT(lag_of(output), 4700ms);
  stage.end_still();
  rig.world.run_for(3s);
  EXPECT_LT(lag_of(output), 1s);
  stage.end_take();
  rig.world.run_for(10s);
  expect_every_frame(output);
}

TEST_F(Expecting, NoOtherCameraAndNoLaterOutputWaits) {
  const Viewer& of_an_idle_camera = watch("idle");
  shoot_until_a_still();
  const Viewer& later = watch("stage");
  rig.world.run_for(20s);
  EXPECT_GT(lag_of(output), 20s);
  EXPECT_LT(lag_of(of_an_idle_camera), 6s);
  EXPECT_LT(lag_of(later), 6s);
}

TEST_F(Expecting, NorDoesAnyForAnEncoderThatHoldsNothing) {
  shoot_until_a_still(false);
  rig.world.run_for(20s);
  EXPECT_LT(lag_of(output), 6s);
}

TEST_F(Expecting, AnEncoderThatNeverGoesOnCostsOnePatienceAndAReplayNone) {
  shoot_until_a_still();
  rig.world.run_for(kPatience);
  EXPECT_LT(lag_of(output), 6s);
  const Viewer& replay = watch("stage", kPatience + 10s);
  rig.world.run_for(5s);
  EXPECT_LT(lag_of(replay), 6s);
  expect_every_frame(replay);
}

TEST_F(Expecting, ARecordingThatIsRetiredInAStillGetsWhatWasHeld) {
  Recording recording(rig, "stage");
  Recording other(rig, "neighbour");
  shoot_until_a_still();
  const size_t before = stage.taken.size();
  retire(recording);
  retire(other);
  recording.run_for(2 * kPatience);
  other.run_for(2s);
  EXPECT_NE(recording.copier.outlook(), Copier::Outlook::whole);
  EXPECT_EQ(other.copier.outlook(), Copier::Outlook::whole);
  stage.go_on_after_silence(kHeld);
  recording.run_for(10s);
  EXPECT_EQ(recording.copier.outlook(), Copier::Outlook::whole);
  EXPECT_EQ(recording.frames_of("stage"), before + kHeld);
}

TEST_F(Expecting, WhatWaitsInAPipeForTheNextAgentReachesACompleteOutput) {
  shoot_until_the_agent_stops();
  rig.world.run_for(8s);
  machine.start_agent();
  rig.world.run_for(500ms);
  stage.begin_take(8s);
  rig.world.run_for(8s);
  EXPECT_LT(lag_of(output), 2s);
  stage.end_take();
  rig.world.run_for(8s);
  expect_every_frame(output);
}

TEST_F(Expecting, SoItDoesIfItsRunIsListedLongAfterItAndBeforeItsFirstFrame) {
  shoot_until_the_agent_stops();
  rig.world.run_for(20s);
  machine.start_agent();
  stage.begin_take(19s);
  stage.hang();
  rig.world.run_for(4s);
  stage.recover();
  rig.world.run_for(3s);
  stage.end_take();
  rig.world.run_for(15s);
  expect_every_frame(output);
}

TEST_F(Expecting, NothingWaitsOnceThatPipeHasClosed) {
  Recording recording(rig, "stage");
  shoot_until_the_agent_stops();
  retire(recording);
  recording.run_for(20s);
  EXPECT_NE(recording.copier.outlook(), Copier::Outlook::whole);
  recording.run_for(16s);
  EXPECT_EQ(recording.copier.outlook(), Copier::Outlook::whole);
  EXPECT_LT(lag_of(output), 6s);
}

}  // namespace
}  // namespace framealign::rig
