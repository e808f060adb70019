#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

class PassingReadErrors : public testing::TestWithParam<Duration> {};

TEST_P(PassingReadErrors, OnEveryDiskCostARecorderThatIsBehindNothing) {
  Rig rig;
  const Machine& machine = rig.on_air(rig.add_machine());
  rig.world.run_for(12s);
  const Viewer& recorder = rig.add_viewer({.cameras = {"camera"}, .mode = OutputMode::complete, .rewind = 8s});
  recorder.computer.set_link_mbps(12);
  rig.world.run_for(2s);
  ASSERT_GT(recorder.frames(), 0);
  const size_t gaps_at_start = recorder.gapped(GapReason::awaiting_keyframe);

  for (Rig::Seat& seat : rig.seats) seat.drive->unreadable = true;
  rig.world.run_for(GetParam());
  for (Rig::Seat& seat : rig.seats) seat.drive->unreadable = false;
  recorder.computer.set_link_mbps(1000);
  rig.world.run_for(30s);

  EXPECT_EQ(recorder.gapped(GapReason::lost), 0);
  EXPECT_EQ(recorder.gapped(GapReason::awaiting_keyframe), gaps_at_start);
  EXPECT_EQ(recorder.mentions(machine.saved.at(machine.saved.size() - 300)), 1);
}

INSTANTIATE_TEST_SUITE_P(, PassingReadErrors, testing::Values(300ms, 4s, 8s));

TEST(DeadDisk, DoesNotHoldUpARecorderThatIsBehind) {
  for (const size_t dead : {0, 1, 2}) {
    Rig rig;
    rig.on_air(rig.add_machine());
    rig.world.run_for(12s);
    const Viewer& recorder = rig.add_viewer({.cameras = {"camera"}, .mode = OutputMode::complete, .rewind = 8s});
    rig.seats[dead].drive->unreadable = true;
    rig.world.run_for(3s);
    EXPECT_GT(recorder.frames(), 8 * 50);
    EXPECT_EQ(recorder.gapped(GapReason::lost), 0);
  }
}

}  // namespace
}  // namespace framealign::rig
