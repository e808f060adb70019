#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

TEST(Heirs, ASeatStaysWithItsHeirThroughARestartOfAllNodes) {
  Rig rig;
  sim::Computer& computer = rig.world.add_computer("d");
  rig.seats.push_back({&computer, &computer.add_drive(kMinRingBytes)});
  rig.start_node(3);
  rig.world.run_for(8s);
  rig.seats[2].node->drain(Departure::for_good);
  rig.world.run_for(15s);
  for (Rig::Seat& seat : rig.seats) seat.computer->lose_power();

  // By the settings, these two have only one seat of three.
  for (const size_t node : {0, 3}) rig.start_node(node);
  EXPECT_TRUE(rig.world.run_until([&] { return rig.seats[0].node->leading() || rig.seats[3].node->leading(); }, 5s));
}

}  // namespace
}  // namespace framealign::rig
