#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

TEST(NameGrant, ANodeThatHasJustLostPowerDoesNotCostANewCameraItsFirstPictures) {
  for (size_t node = 0; node < 3; ++node) {
    Rig rig;
    Machine& machine = rig.on_air(rig.add_machine());
    const Viewer& viewer = rig.add_viewer({.cameras = {"new"}, .delay = 300ms});
    rig.world.run_for(3s);
    ASSERT_TRUE(rig.world.run_until([&] { return machine.frames_handed() % 25 == 0; }, 1s));
    rig.seats[node].computer->lose_power();
    machine.add_camera("new");
    rig.world.run_for(3s);
    EXPECT_EQ(viewer.gapped(GapReason::late), 0) << node;
    EXPECT_GT(viewer.frames(), 125) << node;
  }
}

TEST(TwoHolders, AReplayIsNotBlamedForTheirOverlapAndARecordingHasBoth) {
  Rig rig;
  Machine& first = rig.on_air(rig.add_machine());
  first.spool.size_limit = uint64_t{1} << 30;
  rig.world.run_for(3s);
  first.computer.cut_off();
  rig.world.run_for(4s);
  const Machine& second = rig.on_air(rig.add_machine());
  rig.world.run_for(5s);
  first.computer.heal();
  rig.world.run_for(20s);
  const Viewer& replay = rig.add_viewer({.mode = OutputMode::complete, .rewind = 1min});
  const Viewer& keeper = rig.add_viewer({.mode = OutputMode::complete, .rewind = 1min, .keep_unaligned = true});
  const std::array taken{first.taken, second.taken};
  rig.world.run_for(20s);
  EXPECT_EQ(replay.gapped(GapReason::slow_output) + replay.gapped(GapReason::late), 0);
  std::set<uint64_t> kept;
  for (const Group& group : keeper.groups) {
    for (const auto* frames : {&group.frames, &group.unaligned}) {
      for (const Frame& frame : *frames) kept.insert(frame.header.hash);
    }
  }
  for (const auto& frames : taken) {
    EXPECT_TRUE(std::ranges::all_of(frames, [&](const auto& frame) { return replay.mentions(frame.first) == 1; }));
    EXPECT_EQ(std::ranges::count_if(frames, [&](const auto& frame) { return !kept.contains(frame.second); }), 0);
  }
}

}  // namespace
}  // namespace framealign::rig
