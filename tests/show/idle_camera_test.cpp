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

TEST_F(IdleCamera, ARewoundOutputThatHasCaughtUpWaitsAsARecorderDoes) {
  const Viewer& recorder = record({.rewind = 2s});
  take_inside_a_cut();
  expect_all_released(recorder);
}

TEST_F(IdleCamera, AnotherMachinesDeathDoesNotShortenTheWait) {
  Machine& unrelated = rig.on_air(rig.add_machine("unrelated"));
  const Viewer& recorder = record();
  unrelated.computer.lose_power();
  rig.world.run_for(62s);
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

}  // namespace
}  // namespace framealign::rig
