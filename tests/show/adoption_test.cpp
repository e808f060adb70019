// A ring belongs to one cluster, until another adopts it.
#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

class AdoptionTest : public testing::Test, protected Rig {
 protected:
  AdoptionTest() {
    EXPECT_TRUE(all_start_as({.cluster = 1}));
    on_air(add_machine()).computer.lose_power();
    world.run_for(1s);
  }

  bool all_start_as(const RingOwner& owner) {
    for (const Seat& seat : seats) seat.computer->lose_power();
    for (size_t index = 0; index < seats.size(); ++index) {
      seats[index].ring_owner = owner;
      start_node(index);
    }
    const auto is_ready = [](const Seat& seat) { return seat.node->report().ready; };
    return world.run_until([&] { return std::ranges::all_of(seats, is_ready); }, 30s);
  }
};

TEST_F(AdoptionTest, OneStartAdoptsARingThoughNoFrameIsSaved) {
  ASSERT_TRUE(all_start_as({.cluster = 2, .adopts = true}));
  EXPECT_TRUE(all_start_as({.cluster = 2}));
  EXPECT_FALSE(all_start_as({.cluster = 3}));
  EXPECT_TRUE(all_start_as({.cluster = 2}));
}

TEST_F(AdoptionTest, AClusterWithNoKeysKeepsItsRingsWhenOneSeatChanges) {
  std::vector<Member> named = seats[0].node->report().view.members;
  ASSERT_TRUE(all_start_as({.cluster = 1, .known_by_seats = named}));
  world.run_for(1s);
  named[2].name = "heir";
  EXPECT_TRUE(all_start_as({.cluster = 2, .known_by_seats = named}));
  named[1].name = "stranger";
  EXPECT_FALSE(all_start_as({.cluster = 3, .known_by_seats = named}));
}

}  // namespace
}  // namespace framealign::rig
