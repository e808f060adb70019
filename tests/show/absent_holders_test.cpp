#include <gtest/gtest.h>

#include "cluster/links/placement.h"
#include "show/encoder.h"

// Five nodes, of which the two without a seat hold a camera and then go away.
namespace framealign::rig {
namespace {

class AbsentHolders : public testing::Test {
 protected:
  AbsentHolders() {
    rig.add_node("d");
    rig.add_node("e");
    rig.world.run_for(8s);
    const View view = rig.seats[0].node->report().view;
    for (int number = 0; camera.empty(); ++number) {
      const std::vector<const Member*> ranked = rank_members(view, std::to_string(number));
      if (ranked[0]->name >= "d" && ranked[1]->name >= "d") camera = std::to_string(number);
    }
    encoder.emplace(machine, camera);
  }

  void switch_holders_off() {
    for (const size_t seat : {3, 4}) rig.seats[seat].computer->lose_power();
  }

  void switch_holders_on() {
    for (const size_t seat : {3, 4}) rig.start_node(seat);
    rig.world.run_for(30s);
  }

  size_t withheld_after_a_long_absence(const OutputOptions& options) {
    encoder->begin_take();
    rig.world.run_for(2s);
    Viewer& recorder = rig.add_viewer(options);
    rig.world.run_for(3s);
    encoder->taken.clear();
    recorder.computer.cut_off();
    rig.world.run_for(10s);
    const std::vector<Position> frames = encoder->taken;
    rig.world.run_for(3s);
    switch_holders_off();
    machine.kill_agent();
    machine.start_agent();
    rig.world.run_for(3s);
    encoder->begin_take();
    rig.world.run_for(3s);
    recorder.computer.heal();
    rig.world.run_for(5min + 1min);
    switch_holders_on();
    EXPECT_GT(frames.size(), 400);
    const Fates fates(recorder.groups, frames);
    return frames.size() - fates.released - (options.keep_unaligned ? fates.unaligned : 0);
  }

  Rig rig{uint64_t{4} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  std::string camera;
  std::optional<Encoder> encoder;
};

TEST_F(AbsentHolders, ARecorderWaitsForThemThoughTheAgentHasBeenReplaced) {
  EXPECT_EQ(withheld_after_a_long_absence({.cameras = {camera}, .mode = OutputMode::complete, .patience = 10min}), 0);
}

// A known issue. These are the options of `record`.
TEST_F(AbsentHolders, SoDoesOneThatKeepsUnalignedFrames) {
  EXPECT_EQ(withheld_after_a_long_absence({.cameras = {camera}, .mode = OutputMode::complete, .keep_unaligned = true}),
            0);
}

TEST_F(AbsentHolders, AReplayWaitsForATakeThatTheOthersWereCutOffFrom) {
  machine.computer.cut_off({[&](const sim::Computer& other) { return other.name() < "d"; }});
  rig.world.run_for(5s);
  encoder->begin_take();
  rig.world.run_for(4s);
  encoder->end_take();
  rig.world.run_for(4s);
  machine.computer.heal();
  rig.world.run_for(8s);
  switch_holders_off();
  rig.world.run_for(8s);
  const Viewer& replay = rig.add_viewer({.cameras = {camera}, .mode = OutputMode::complete, .rewind = 27s});
  rig.world.run_for(20s);
  switch_holders_on();
  ASSERT_GT(encoder->saved, 100);
  EXPECT_EQ(Fates(replay.groups, encoder->taken).released, encoder->taken.size());
}

TEST(SplitCluster, ARecorderWaitsForAMachineThatStartsOnTheOtherSide) {
  Rig rig(uint64_t{4} << 30);
  rig.add_node("d");
  rig.world.run_for(8s);
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(15s);
  const auto is_on_this_side = [&](const sim::Computer& other) {
    return other.name() < "c" || &other == &recorder.computer;
  };
  for (const size_t seat : {2, 3}) rig.seats[seat].computer->cut_off({is_on_this_side});
  rig.world.run_for(3s);
  Machine& machine = rig.add_machine();
  machine.computer.cut_off({is_on_this_side});
  rig.world.run_for(17s);
  const std::vector<Position> frames = machine.saved;
  for (sim::Computer* each : {&machine.computer, rig.seats[2].computer, rig.seats[3].computer}) each->heal();
  rig.world.run_for(20s);
  ASSERT_GT(frames.size(), 500);
  const Fates fates(recorder.groups, frames);
  EXPECT_FALSE(fates.reasons.contains(GapReason::slow_output));
  EXPECT_GT(fates.released, 500);
}

// A known issue.
TEST(SplitCluster, SoDoesOneThatIsOpenedInsideTheSplit) {
  Rig rig(uint64_t{4} << 30);
  rig.add_node("d");
  rig.world.run_for(23s);
  const auto is_on_this_side = [](const sim::Computer& other) {
    return other.name() < "c" || other.name().starts_with("viewer");
  };
  for (const size_t seat : {2, 3}) rig.seats[seat].computer->cut_off({is_on_this_side});
  rig.world.run_for(3s);
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(3s);
  Machine& machine = rig.add_machine();
  machine.computer.cut_off({is_on_this_side});
  rig.world.run_for(17s);
  const std::vector<Position> frames = machine.saved;
  for (sim::Computer* each : {&machine.computer, rig.seats[2].computer, rig.seats[3].computer}) each->heal();
  rig.world.run_for(20s);
  ASSERT_GT(frames.size(), 500);
  const Fates fates(recorder.groups, frames);
  EXPECT_FALSE(fates.reasons.contains(GapReason::slow_output));
  EXPECT_GT(fates.released, 500);
}

}  // namespace
}  // namespace framealign::rig
