#include <gtest/gtest.h>

#include "show/encoder.h"

// When a complete output may pass the time of a camera that has no run open, and when it must not stand still for one.
namespace framealign::rig {
namespace {

constexpr auto kComplete = OutputMode::complete;

class IdleCamera : public testing::Test {
 protected:
  void take(Duration length) {
    stage.begin_take();
    rig.world.run_for(length);
    stage.end_take();
  }

  void earlier_take() {
    take(3s);
    rig.world.run_for(8s);
    stage.taken.clear();
  }

  void take_inside_a_cut() {
    machine.computer.cut_off();
    rig.world.run_for(1s);
    stage.begin_take();
    rig.world.run_for(24s);
    machine.computer.heal();
    rig.world.run_for(20s);
    stage.end_take();
    rig.world.run_for(10s);
  }

  void restart_node(size_t seat) {
    rig.seats[seat].computer->lose_power();
    rig.start_node(seat);
    rig.world.run_for(4s);
  }

  void shut_down(Machine& which) {
    which.agent->finish([] {});
    rig.world.run_for(3s);
    which.computer.lose_power();
  }

  Viewer& record(OutputOptions options = {}) {
    options.mode = kComplete;
    if (options.cameras.empty()) options.cameras = {"healthy", "stage"};
    Viewer& recorder = rig.add_viewer(std::move(options));
    rig.world.run_for(3s);
    return recorder;
  }

  void expect_all_released(const Viewer& recorder) const {
    ASSERT_GT(stage.taken.size(), 100);
    EXPECT_EQ(Fates(recorder.groups, stage.taken).released, stage.taken.size());
  }

  bool keeps_up(const Viewer& recorder) const {
    const auto frame = std::prev(healthy.taken.end(), 6 * Encoder::kFramesPerSecond);
    return recorder.got(frame->first, frame->second);
  }

  Rig rig{uint64_t{4} << 30};
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage"};
};

TEST_F(IdleCamera, AReplayWaitsOnlyItsPatienceForAMachineThatWasStoppedAfterTheNodes) {
  Encoder screen(machine, "screen");
  screen.begin_take();
  stage.begin_take();
  rig.world.run_for(3s);
  screen.end_take();
  rig.world.run_for(6s);
  stage.end_take();
  rig.world.run_for(2s);
  for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  for (Machine* each : {&healthy, &machine}) each->computer.lose_power();
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) rig.start_node(seat);
  rig.world.run_for(5s);
  const Viewer& replay = record({.cameras = {"screen", "stage"}, .rewind = 60s, .patience = 4s});
  rig.world.run_for(5s);
  expect_all_released(replay);
}

// The slower camera's last frames were still in its encoder.
TEST_F(IdleCamera, AReplayWaitsOnlyItsPatienceForTheOpenRunsOfMachinesThatWentDownWithTheNodes) {
  Encoder slow(machine, "slow", {.b_frames = 2, .buffering = 2s});
  slow.begin_take();
  stage.begin_take();
  rig.world.run_for(8s);
  for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  for (Machine* each : {&healthy, &machine}) each->computer.lose_power();
  stage.taken.resize(stage.saved);
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) rig.start_node(seat);
  rig.world.run_for(5s);
  const Viewer& replay = record({.cameras = {"slow", "stage"}, .rewind = 60s, .patience = 4s});
  rig.world.run_for(8s);
  expect_all_released(replay);
}

TEST_F(IdleCamera, ANodeThatMissedAGoodbyeLearnsOfItFromTheOthers) {
  const Viewer& recorder = record();
  earlier_take();
  rig.seats[0].computer->lose_power();
  shut_down(machine);
  for (const size_t seat : {1, 2, 0, 1, 2}) restart_node(seat);
  rig.world.run_for(8s);
  EXPECT_TRUE(keeps_up(recorder));
}

TEST_F(IdleCamera, AMachineThatWasCutOffAsItsTakeEndedHoldsUpNobodyOnceItIsBack) {
  const Viewer& recorder = record();
  take(3s);
  rig.world.run_for(500ms);
  machine.computer.cut_off();
  rig.world.run_for(20s);
  machine.computer.heal();
  rig.world.run_for(15s);
  EXPECT_TRUE(keeps_up(recorder));
  expect_all_released(recorder);
}

TEST_F(IdleCamera, ARecorderThatIsClosedInACutCoversARunThatBeganThere) {
  std::vector<Viewer*> recorders(4);
  for (Viewer*& recorder : recorders) recorder = &record({.cameras = {"stage"}});
  rig.world.run_for(5s);
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(20s);
  for (Viewer* recorder : recorders) EXPECT_EQ(Fates({*recorder->output->close()}, {}).blanket_gaps, 1);
}

TEST_F(IdleCamera, ARewoundOutputThatHasCaughtUpWaitsAsARecorderDoes) {
  const Viewer& recorder = record({.rewind = 2s});
  take_inside_a_cut();
  expect_all_released(recorder);
}

TEST_F(IdleCamera, ARecorderWaitsThoughTheLastTakeWasOnAnotherMachine) {
  const Viewer& recorder = record();
  Encoder elsewhere(healthy, "stage");
  elsewhere.begin_take();
  rig.world.run_for(3s);
  elsewhere.end_take();
  rig.world.run_for(8s);
  take_inside_a_cut();
  expect_all_released(recorder);
}

TEST_F(IdleCamera, ARewoundOutputThatHadCaughtUpStillWaitsWhenItIsResumed) {
  Viewer& first = record({.rewind = 2s});
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(12s);
  first.computer.lose_power();
  const Viewer& second = record({.rewind = 2s, .cursor = first.output->cursor()});
  machine.computer.heal();
  rig.world.run_for(20s);
  stage.end_take();
  rig.world.run_for(10s);
  expect_all_released(second);
}

TEST_F(IdleCamera, ResumedRecordersDoNotDateACutByTheNodeThatRestartedInIt) {
  earlier_take();
  Viewer& first = record();
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(12s);
  restart_node(0);
  first.computer.lose_power();
  Viewer& second = rig.add_viewer({.mode = kComplete, .cursor = first.output->cursor()});
  second.computer.cut_off({[&](const sim::Computer& other) { return &other != rig.seats[0].computer; }});
  rig.world.run_for(2s);
  second.computer.heal();
  rig.world.run_for(6s);
  machine.computer.heal();
  rig.world.run_for(20s);
  stage.end_take();
  rig.world.run_for(10s);
  expect_all_released(second);
}

TEST_F(IdleCamera, ResumedRecordersWaitForAnAgentThatHasYetToNumberItsRun) {
  earlier_take();
  Viewer& first = record({.cameras = {"stage"}});
  first.computer.lose_power();
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(12s);
  // With one store in reach, it waits 700 ms for the others.
  machine.computer.heal();
  machine.computer.cut_off({[&](const sim::Computer& other) { return &other != rig.seats[0].computer; }});
  std::vector<const Viewer*> recorders(20);
  for (const Viewer*& recorder : recorders) {
    recorder = &rig.add_viewer({.mode = kComplete, .cursor = first.output->cursor()});
    rig.world.run_for(100ms);
  }
  machine.computer.heal();
  rig.world.run_for(10s);
  stage.end_take();
  rig.world.run_for(10s);
  for (const Viewer* recorder : recorders) expect_all_released(*recorder);
}

TEST_F(IdleCamera, ANamesakeDoesNotHideAMachinesSilence) {
  Machine& clone = rig.add_machine("clone");
  clone.kill_agent();
  clone.agent_name = machine.agent_name;
  clone.start_agent();
  earlier_take();
  const Viewer& recorder = record();
  take_inside_a_cut();
  expect_all_released(recorder);
}

TEST_F(IdleCamera, NodesThatAreWipedInTurnLearnOfASilence) {
  earlier_take();
  const Viewer& recorder = record();
  machine.computer.cut_off();
  rig.world.run_for(3s);
  stage.begin_take();
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
    rig.seats[seat].computer->lose_power();
    rig.seats[seat].drive->contents() = {};
    rig.start_node(seat);
    ASSERT_TRUE(rig.world.run_until([&] { return rig.seats[seat].node->report().ready; }, 20s));
  }
  rig.world.run_for(15s);
  machine.computer.heal();
  rig.world.run_for(20s);
  stage.end_take();
  rig.world.run_for(10s);
  expect_all_released(recorder);
}

TEST_F(IdleCamera, ARecorderThatIsClosedInALongCutCoversARunThatBeganThere) {
  Viewer& closed_in_it = record({.cameras = {"stage"}});
  Viewer& closed_after_it = record({.cameras = {"absent"}});
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(100s);
  EXPECT_EQ(Fates({*closed_in_it.output->close()}, {}).blanket_gaps, 1);
  machine.computer.heal();
  rig.world.run_for(20s);
  EXPECT_EQ(Fates({*closed_after_it.output->close()}, {}).blanket_gaps, 0);
}

TEST_F(IdleCamera, AnotherMachinesDeathDoesNotShortenTheWait) {
  Machine& unrelated = rig.on_air(rig.add_machine("unrelated"));
  const Viewer& recorder = record();
  unrelated.computer.lose_power();
  rig.world.run_for(kDefaultPatience - 13s);
  take_inside_a_cut();
  expect_all_released(recorder);
}

TEST_F(IdleCamera, AReplayWaitsForTwoNodesThoughTheThirdKnowsOfNoTake) {
  earlier_take();
  rig.seats[0].computer->cut_off();
  rig.world.run_for(16s);
  take(4s);
  rig.world.run_for(2s);
  machine.agent->finish([] {});
  rig.world.run_for(3s);
  rig.seats[0].computer->heal();
  rig.world.run_for(12s);
  Viewer& replay = rig.add_viewer({.cameras = {"stage"}, .mode = kComplete, .rewind = 24s});
  replay.computer.cut_off({[&](const sim::Computer& other) { return &other != rig.seats[0].computer; }});
  rig.world.run_for(6s);
  replay.computer.heal();
  rig.world.run_for(30s);
  expect_all_released(replay);
}

// That store tells of a last entry that it no longer has, while the others offer only as far as the credit.
TEST_F(IdleCamera, AStoreThatKeptNoneOfATakeDoesNotMakeItLost) {
  std::vector<std::string> cameras{"1", "2", "3", "4"};
  std::deque<Encoder> encoders;
  for (const std::string& camera : cameras)
    encoders.emplace_back(machine, camera, Encoder::Options{.gop = 50}).begin_take();
  rig.world.run_for(3s);
  rig.seats[0].drive->full = true;
  rig.world.run_for(6s);
  for (Encoder& encoder : encoders) encoder.end_take();
  rig.world.run_for(4s);
  std::vector<const Viewer*> replays;
  for (const std::string& camera : cameras) {
    for (const Duration rewind : {7500ms, 8700ms, 9900ms})
      replays.push_back(&rig.add_viewer({.cameras = {camera, "stage"}, .mode = kComplete, .rewind = rewind}));
  }
  rig.world.run_for(15s);
  for (const Viewer* replay : replays) {
    EXPECT_EQ(replay->gapped(GapReason::lost), 0);
    EXPECT_GT(replay->frames(), 100);
  }
}

TEST_F(IdleCamera, RecordersThatWereCutOffWithTheMachineWaitForItsRun) {
  earlier_take();
  std::vector<Viewer*> recorders(4);
  for (Viewer*& recorder : recorders) recorder = &record({.cameras = {"stage"}});
  const auto all_but_one = [&](const sim::Computer& other) { return &other != rig.seats[0].computer; };
  machine.computer.cut_off();
  for (Viewer* recorder : recorders) recorder->computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(20s);
  machine.computer.heal();
  machine.computer.cut_off({all_but_one});
  // From its claim at one store, it takes 700 ms to number its run.
  rig.world.run_for(200ms);
  for (Viewer* recorder : recorders) {
    recorder->computer.heal();
    rig.world.run_for(200ms);
  }
  rig.world.run_for(2s);
  machine.computer.heal();
  rig.world.run_for(20s);
  stage.end_take();
  rig.world.run_for(10s);
  for (const Viewer* recorder : recorders) expect_all_released(*recorder);
}

class IdleCameraOfManyNodes : public IdleCamera {
 protected:
  IdleCameraOfManyNodes() {
    for (const char* name : {"d", "e", "f", "g", "h"}) rig.add_node(name);
    rig.world.run_for(8s);
    for (const std::string& camera : cameras) encoders.emplace_back(machine, camera).begin_take();
    rig.world.run_for(3s);
    for (const std::string& camera : cameras) recorders.push_back(&record({.cameras = {"healthy", camera}}));
    for (Encoder& encoder : encoders) encoder.end_take();
    rig.world.run_for(8s);
  }

  std::vector<std::string> cameras{"1", "2", "3", "4", "5", "6"};
  std::deque<Encoder> encoders;
  std::vector<const Viewer*> recorders;
};

TEST_F(IdleCameraOfManyNodes, AnAgentThatIsBackFromACrashHoldsUpNobody) {
  machine.kill_agent();
  rig.world.run_for(1s);
  machine.start_agent();
  rig.world.run_for(15s);
  for (const Viewer* recorder : recorders) EXPECT_TRUE(keeps_up(*recorder));
}

TEST_F(IdleCameraOfManyNodes, ARestartedAgentIsMissedInItsNextCut) {
  machine.agent->finish([] {});
  rig.world.run_for(3s);
  machine.kill_agent();
  machine.start_agent();
  rig.world.run_for(70s);
  machine.computer.cut_off();
  rig.world.run_for(1s);
  for (Encoder& encoder : encoders) {
    encoder.taken.clear();
    encoder.begin_take();
  }
  rig.world.run_for(19s);
  machine.computer.heal();
  rig.world.run_for(20s);
  for (Encoder& encoder : encoders) encoder.end_take();
  rig.world.run_for(10s);
  for (size_t i = 0; i < cameras.size(); ++i) {
    ASSERT_GT(encoders[i].taken.size(), 1000);
    EXPECT_EQ(Fates(recorders[i]->groups, encoders[i].taken).released, encoders[i].taken.size());
  }
}

class Spare : public IdleCamera {
 protected:
  Spare() {
    machine.spool.size_limit = uint64_t{4} << 30;
    stage.begin_take();
    rig.world.run_for(2s);
  }

  void fail_over() {
    machine.computer.cut_off();
    rig.world.run_for(12s);
    stage.hang();
    rig.world.run_for(3s);
    machine.kill_agent();
    stand_in.begin_take();
    rig.world.run_for(15s);
  }

  Encoder stand_in{healthy, "stage"};
};

TEST_F(Spare, ARecorderGetsWhatTheFirstMachineHadSpooled) {
  const Viewer& recorder = record();
  const Viewer& keeper = record({.keep_unaligned = true});
  stage.taken.clear();
  fail_over();
  machine.computer.heal();
  machine.start_agent();
  rig.world.run_for(20s);
  for (const Viewer* each : {&recorder, &keeper}) {
    expect_all_released(*each);
    EXPECT_TRUE(keeps_up(*each));
  }
}

TEST_F(Spare, AMachineThatStaysAwayHoldsUpNoReplayAndCostsARecorderNoFrameOfTheSpares) {
  const Viewer& recorder = record();
  fail_over();
  EXPECT_TRUE(keeps_up(record({.rewind = 32s})));
  const std::vector<Position> frames = stand_in.taken;
  rig.world.run_for(310s);
  EXPECT_TRUE(keeps_up(recorder));
  EXPECT_EQ(Fates(recorder.groups, frames).released, frames.size());
}

TEST_F(IdleCamera, RepairOfEarlierTakesGivesALiveOutputNoGap) {
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
    const std::string name = fmt::format("takes{}", seat);
    Encoder camera(machine, name);
    camera.begin_take();
    for (int take = 0; take < 2; ++take) {
      rig.world.run_for(1s);
      camera.begin_run();
    }
    rig.world.run_for(5s);
    const Viewer& live = rig.add_viewer({.cameras = {name}});
    rig.world.run_for(3s);
    rig.seats[seat].computer->lose_power();
    rig.world.run_for(15s);
    ASSERT_GT(live.frames(), 500);
    for (const Group& group : live.groups) {
      for (const Gap& gap : group.gaps) EXPECT_EQ(gap.run, camera.taken.back().run) << name_of(gap.reason);
    }
    camera.end_take();
    rig.start_node(seat);
    rig.world.run_for(15s);
  }
}

}  // namespace
}  // namespace framealign::rig
