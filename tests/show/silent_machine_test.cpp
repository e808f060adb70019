#include <gtest/gtest.h>

#include "show/encoder.h"

// The stores' word that an idle camera's machine is silent, through further faults.
namespace framealign::rig {
namespace {

class SilentMachine : public testing::Test {
 protected:
  void heal_and_end_take() {
    machine.computer.heal();
    rig.world.run_for(30s);
    stage.end_take();
    rig.world.run_for(10s);
  }

  void expect_all_released() const {
    ASSERT_GT(stage.taken.size(), 400);
    EXPECT_EQ(Fates(recorder.groups, stage.taken).released, stage.taken.size());
  }

  Rig rig{uint64_t{4} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.b_frames = 2}};
  const Viewer& recorder = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
};

// Its claim then waits in a connection that it has given up, and arrives just before that one's end.
TEST_F(SilentMachine, ARecorderWaitsThroughShortCutsAtAnyMoment) {
  rig.world.run_for(3s);
  stage.begin_take();
  rig.world.run_for(3s);
  stage.end_take();
  rig.world.run_for(8s);
  for (int cut = 0; cut < 16; ++cut) {
    machine.computer.cut_off();
    rig.world.run_for(4s + cut * 130ms);
    stage.begin_take();
    rig.world.run_for(3s + cut * 210ms);
    machine.computer.heal();
    rig.world.run_for(4s);
    stage.end_take();
    rig.world.run_for(8s);
  }
  expect_all_released();
}

TEST_F(SilentMachine, AStoreThatRestartsInACutDoesNotVouchForTheMachine) {
  rig.world.run_for(3s);
  machine.computer.cut_off();
  rig.world.run_for(3s);
  rig.seats[1].computer->lose_power();
  rig.seats[1].drive->contents() = {};
  rig.start_node(1);
  rig.world.run_for(8s);
  rig.seats[2].computer->lose_power();
  stage.begin_take();
  rig.world.run_for(15s);
  heal_and_end_take();
  expect_all_released();
}

}  // namespace
}  // namespace framealign::rig
