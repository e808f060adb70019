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

}  // namespace
}  // namespace framealign::rig
