#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

// Were the spool to call for another era, its machine would have no time that is in order until that took over.
TEST(LateSpool, ARecorderGetsTheFirstFramesOfAMachineWhoseSpoolIsAheadOfTheCluster) {
  Rig rig(uint64_t{1} << 30);
  Machine& machine = rig.add_machine();
  machine.spool.size_limit = uint64_t{4} << 30;
  rig.on_air(machine);
  for (Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  rig.world.run_for(30s);
  machine.kill_agent();
  for (size_t node = 0; node < rig.seats.size(); ++node) {
    rig.seats[node].computer->clock.step_wall(-2min);
    rig.start_node(node);
  }
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(4s);
  machine.taken.clear();
  machine.start_agent();
  machine.start_encoder();
  rig.world.run_for(5s);
  const auto owed = machine.taken;
  ASSERT_GT(owed.size(), 200U);
  rig.world.run_for(20s);
  EXPECT_EQ(std::ranges::count_if(owed, [&](const auto& frame) { return !recorder.got(frame.first, frame.second); }),
            0);
}

}  // namespace
}  // namespace framealign::rig
