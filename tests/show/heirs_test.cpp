#include <gtest/gtest.h>

#include "show/promote.h"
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

void start_blank(Rig& rig, size_t node) {
  rig.seats[node].drive->contents() = {};
  rig.start_node(node);
}

size_t conductors_among(const Rig& rig, std::initializer_list<size_t> nodes) {
  return static_cast<size_t>(
      std::ranges::count_if(nodes, [&](size_t node) { return rig.seats[node].node->leading(); }));
}

// In both worlds, a and b are blank, and hear each other and nobody else.
TEST(Heirs, BlankSeatsCannotTellARetiredThirdFromOneThatConductsWithTheirHeirs) {
  Rig retired;
  retired.add_node("d");
  retired.world.run_for(8s);
  retired.seats[2].node->drain(Departure::for_good);
  retired.world.run_for(15s);
  for (Rig::Seat& seat : retired.seats) seat.computer->lose_power();

  Rig cut_off;
  for (const char* name : {"d", "e"}) cut_off.add_node(name);
  cut_off.world.run_for(8s);
  for (const size_t node : {0, 1}) {
    cut_off.seats[node].computer->lose_power();
    cut_off.world.run_for(45s);
    for (const size_t other : {2, 3, 4}) cut_off.seats[node].computer->cut_off_from(*cut_off.seats[other].computer);
  }

  for (Rig* rig : {&retired, &cut_off}) {
    for (const size_t node : {0, 1}) start_blank(*rig, node);
    rig->world.run_for(30s);
    EXPECT_EQ(conductors_among(*rig, {0, 1}), 0U);
  }
  EXPECT_EQ(wire::encode(retired.seats[0].node->report().view), wire::encode(cut_off.seats[0].node->report().view));
  EXPECT_EQ(wire::encode(retired.seats[0].node->report().votes), wire::encode(cut_off.seats[0].node->report().votes));
  EXPECT_EQ(conductors_among(cut_off, {2, 3, 4}), 1U);

  promote(retired, 0);
  retired.world.run_for(2s);
  EXPECT_EQ(conductors_among(retired, {0, 1}), 1U);
}

}  // namespace
}  // namespace framealign::rig
