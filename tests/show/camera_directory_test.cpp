#include "cluster/links/camera_directory.h"

#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

class Directory : public testing::Test {
 protected:
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  const Viewer& viewer = rig.add_viewer({.cameras = {"camera"}});
  Host& host = rig.world.add_computer("truck").start_process();
  CameraDirectory directory{host, "recorder"};
  Ticker upkeep{host, 100ms, [this] { directory.maintain(viewer.output->view(), {}); }};
};

TEST_F(Directory, AMachineIsSilentOnlyWhileNoNodeHearsIt) {
  for (const Rig::Seat& seat : rig.seats) {
    rig.world.run_for(6s);
    EXPECT_FALSE(directory.silent_since());
    machine.computer.cut_off_from(*seat.computer);
  }
  rig.world.run_for(6s);
  EXPECT_TRUE(directory.silent_since());
  machine.computer.heal();
  rig.world.run_for(6s);
  EXPECT_FALSE(directory.silent_since());
}

TEST_F(Directory, ItKnowsWhenAMachineWasLostHoweverLongAgo) {
  rig.world.run_for(6s);
  EXPECT_FALSE(directory.last_lost_machine_at());
  const MachineTime cut = host.now();
  machine.computer.cut_off();
  rig.world.run_for(100s);
  EXPECT_FALSE(directory.silent_since());
  EXPECT_LT(std::chrono::abs(directory.last_lost_machine_at().value_or(MachineTime{}) - cut), 3s);
  machine.computer.heal();
  rig.world.run_for(6s);
  EXPECT_FALSE(directory.last_lost_machine_at());
}

}  // namespace
}  // namespace framealign::rig
