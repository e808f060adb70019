#include <gmock/gmock.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class ListOfCameras : public testing::Test {
 protected:
  CameraList list() { return rig.seats[0].node->cameras_since({}); }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(ListOfCameras, AMachineIsSilentOnlyWhileNoNodeHearsIt) {
  for (const Rig::Seat& seat : rig.seats) {
    rig.world.run_for(6s);
    EXPECT_THAT(list().silent, IsEmpty());
    machine.computer.cut_off_from(*seat.computer);
  }
  rig.world.run_for(6s);
  EXPECT_THAT(list().silent, SizeIs(1));
  EXPECT_THAT(list().heard, IsEmpty());
  machine.computer.heal();
  rig.world.run_for(6s);
  EXPECT_THAT(list().silent, IsEmpty());
  EXPECT_THAT(list().heard, SizeIs(1));
  EXPECT_THAT(list().names, ElementsAre("camera"));
}

TEST_F(ListOfCameras, ItKnowsWhenAMachineWasLostHoweverLongAgo) {
  rig.world.run_for(6s);
  EXPECT_THAT(list().long_silent, IsEmpty());
  machine.computer.cut_off();
  rig.world.run_for(100s);
  EXPECT_THAT(list().silent, IsEmpty());
  EXPECT_LT(std::chrono::abs(list().long_silent.at(0).silent_for - 100s), 3s);
  machine.computer.heal();
  rig.world.run_for(6s);
  EXPECT_THAT(list().long_silent, IsEmpty());
}

}  // namespace
}  // namespace framealign::rig
