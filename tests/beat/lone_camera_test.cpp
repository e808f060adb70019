// One genlocked 50 fps camera among free-running 25s must meet the 60 fps house ten times a second.
#include "beat/exact_cameras.h"

namespace framealign::beat {
namespace {

class LoneCamera : public ExactCameras {
 protected:
  void SetUp() override {
    for (uint64_t machine = 1; machine <= kDistantMachine; ++machine) {
      add_genlocked({60, 1}, machine);
      add_genlocked({60, 1}, machine);
    }
    add_free({60, 1}, 1, 7ms, 50);
  }
};

TEST_F(LoneCamera, ADistantDropFrameCameraDoesNotDrawTheHouseAway) {
  add_genlocked({50, 1}, 1);
  add_free({25, 1}, 2, 8ms, 40);
  add_free({60000, 1001}, kDistantMachine, 3ms, 30);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
}

TEST_F(LoneCamera, ANewConductorWithWideBoundsKeepsItWithTheHouse) {
  add_genlocked({50, 1}, 1);
  add_free({25, 1}, 2, 8ms, 40);
  add_free({60000, 1001}, kDistantMachine, 3ms, 30);
  settle();
  for (int change = 0; change < 8; ++change) {
    change_conductor(1100us);
    EXPECT_EQ(splits_within(7s), 0) << change;
  }
}

TEST_F(LoneCamera, APassingFreeCameraDoesNotDrawItsTickAway) {
  add_genlocked({50, 1}, kDistantMachine);
  add_free({25, 1}, 2, -1ms, 1);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
}

TEST_F(LoneCamera, ItsMachinesOtherCamerasPickItOutAtADistantSite) {
  add_genlocked({50, 1}, kDistantMachine);
  add_free({25, 1}, 1, -2800us, -3);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
}

}  // namespace
}  // namespace framealign::beat
