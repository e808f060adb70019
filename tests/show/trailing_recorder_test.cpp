#include <gtest/gtest.h>

#include "node/store/ring/ring_format.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

// It waits for a dead machine, and so keeps just ahead of the history's end. `room`: its link, over its cameras' rate.
void expect_nothing_overwritten(double room) {
  Rig rig(uint64_t{1} << 30);
  Machine& healthy = rig.on_air(rig.add_machine("0"));
  Machine& doomed = rig.on_air(rig.add_machine("doomed"));
  std::vector<std::string> cameras{"doomed", "0"};
  for (int camera = 1; camera < 12; ++camera) healthy.add_camera(cameras.emplace_back(std::to_string(camera)));
  rig.world.run_for(3s);
  Viewer& recorder = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  recorder.computer.set_link_mbps(room * 12 * 8);
  rig.world.run_for(3s);
  doomed.computer.lose_power();
  rig.world.run_for(150s);
  const size_t frames_before = recorder.frames();
  recorder.groups.clear();
  rig.seats[1].computer->lose_power();
  rig.world.run_for(40s);

  ASSERT_GT(frames_before, 10'000);
  EXPECT_GT(recorder.frames(), 20'000);
  EXPECT_EQ(recorder.gapped(GapReason::expired), 0);
  EXPECT_GT(rig.world.count_of("frame_repaired"), 0);
}

TEST(TrailingRecorder, RepairOverwritesNothingThatItHasYetToRead) { expect_nothing_overwritten(2); }

// Two nodes' rings turn faster than this link can read them.
TEST(TrailingRecorder, NorOnATightLink) { expect_nothing_overwritten(1.5); }

TEST(TrailingRecorder, AReplayDoesNotHoldRepairUp) {
  Rig rig(uint64_t{1} << 30);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 12; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  rig.world.run_for(150s);
  Viewer& replay = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete, .rewind = 148s});
  replay.computer.set_link_mbps(12 * 8);
  rig.world.run_for(3s);
  rig.seats[1].computer->lose_power();
  rig.world.run_for(25s);
  ASSERT_GT(replay.frames(), 1000);
  for (const size_t seat : {0, 2}) EXPECT_EQ(rig.seats[seat].node->report().store.single_copy_frames, 0);
}

TEST(TrailingRecorder, OneThatIsForgottenUntilTheRingsOverwriteItsFramesDoesNotHoldRepairUp) {
  Rig rig(uint64_t{1} << 30);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 12; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  machine.frame_bytes = 40'000;
  Viewer& forgotten = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(5s);
  forgotten.computer.cut_off();
  rig.world.run_for(100s);
  ASSERT_GT(rig.world.count_of("ring_overwrote_lacked_frames"), 0);
  rig.seats[1].computer->lose_power();
  rig.world.run_for(1s);
  machine.stop_encoder();
  rig.world.run_for(40s);
  // Each ring's last segments have frames that the other has just overwritten.
  for (const size_t seat : {0, 2})
    EXPECT_LT(rig.seats[seat].node->report().store.single_copy_frames, 3 * kSegmentBytes / machine.frame_bytes);
}

// Copies of all that it lacks would overwrite a third of it.
TEST(TrailingRecorder, SuchRepairOverwritesNoMoreThanTheUsualHistoryNeeds) {
  Rig rig(uint64_t{1} << 30);
  Machine& machine = rig.on_air(rig.add_machine("0"));
  std::vector<std::string> cameras{"0"};
  for (int camera = 1; camera < 6; ++camera) machine.add_camera(cameras.emplace_back(std::to_string(camera)));
  Viewer& forgotten = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(5s);
  forgotten.computer.cut_off();
  machine.frame_bytes = 80'000;
  rig.world.run_for(150s);
  machine.frame_bytes = 100;
  rig.world.run_for(kDefaultHistory + 5s);
  const uint64_t reused = rig.world.count_of("ring_segment_reused");
  ASSERT_GT(reused, 0);
  rig.seats[1].computer->lose_power();
  rig.world.run_for(40s);
  EXPECT_GT(rig.world.count_of("frame_repaired"), 5000);
  EXPECT_LE(rig.world.count_of("ring_segment_reused"), reused + 4);
}

}  // namespace
}  // namespace framealign::rig
