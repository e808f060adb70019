// Two buildings with an arbiter at a third place.
#include <gmock/gmock.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

constexpr size_t kArbiter = 2;
using Building = std::array<size_t, 2>;
constexpr std::array kBuildings{Building{0, 3}, Building{1, 4}};

class Buildings : public testing::Test, protected Rig {
 protected:
  void SetUp() override {
    add_node("east");
    add_node("west");
    seats[kArbiter].is_arbiter = true;
    for (size_t node = 0; node < seats.size(); ++node) {
      seats[node].rack = std::to_string(node % 3);
      seats[node].computer->lose_power();
      start_node(node);
    }
    const auto is_ready = [](const Seat& seat) { return seat.node->report().ready; };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(seats, is_ready); }, 30s));
  }

  size_t cameras_at(size_t node) const { return seats[node].node->report().store.cameras; }
};

TEST_F(Buildings, TheArbiterStoresNothingEvenWhenOnlyOneIsLeft) {
  const Machine& machine = on_air(add_machine());
  world.run_for(2s);
  for (const size_t node : kBuildings[0]) seats[node].computer->lose_power();
  const size_t saved = machine.saved.size();
  world.run_for(8s);
  EXPECT_GT(machine.saved.size(), saved + 300);
  EXPECT_TRUE(seats[1].node->leading());
  EXPECT_EQ(cameras_at(kArbiter), 0U);
  EXPECT_EQ(cameras_at(1) + cameras_at(4), 2U);
}

TEST_F(Buildings, ACutLineLeavesOneConductorAndLosesNoFrame) {
  Machine& machine = on_air(add_machine());
  const Viewer& recorder = add_viewer({.mode = OutputMode::complete});
  world.run_for(3s);
  const Position first = machine.taken.rbegin()->first;
  for (const size_t far : kBuildings[1]) {
    machine.computer.cut_off_from(*seats[far].computer);
    for (const size_t near : kBuildings[0]) seats[near].computer->cut_off_from(*seats[far].computer);
  }
  const auto have_two_conductors = [&] { return seats[0].node->leading() && seats[1].node->leading(); };
  EXPECT_FALSE(world.run_until(have_two_conductors, 15s));
  EXPECT_GT(machine.saved.size() + 10, machine.taken.size()) << "saving goes on in one building";
  for (const Seat& seat : seats) seat.computer->heal();
  machine.computer.heal();
  machine.stop_encoder();
  world.run_for(15s);
  std::set<Position> given;
  for (const Group& group : recorder.groups) {
    for (const Frame& frame : group.frames) given.insert(frame.header.position());
  }
  const auto is_missing = [&](const auto& frame) { return frame.first > first && !given.contains(frame.first); };
  EXPECT_EQ(std::ranges::count_if(machine.taken, is_missing), 0);
}

TEST_F(Buildings, ANodeThatHasFramesCannotBecomeAnArbiter) {
  on_air(add_machine());
  world.run_for(3s);
  const size_t holder = cameras_at(0) > 0 ? 0 : 3;
  seats[holder].computer->lose_power();
  seats[holder].is_arbiter = true;
  start_node(holder);
  world.run_for(3s);
  EXPECT_THAT(seats[holder].stopped_for, testing::HasSubstr("cannot be an arbiter"));
}

}  // namespace
}  // namespace framealign::rig
