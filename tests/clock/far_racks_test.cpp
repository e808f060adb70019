#include "time/clock/far_racks.h"

#include <gtest/gtest.h>

namespace framealign::timing {
namespace {

class TwoBuildings : public testing::Test {
 protected:
  TwoBuildings() {
    for (const char* name : {"a1", "a2", "b1"})
      view_.members.push_back({.name = name, .address = {name, 7400}, .rack = std::string(name, 1)});
    view_.members.push_back({.name = "office", .address = {"office", 7400}, .rack = "c", .is_arbiter = true});
  }

  Duration on_the_line(const char* node, Duration round_trip) {
    return racks_.time_on_the_line({node, 7400}, round_trip);
  }

  View view_;
  FarRacks racks_{{.round_trip = 10ms, .asymmetry = 1ms}};
};

TEST_F(TwoBuildings, AQueueToANearNodeIsNeverTakenForTheLine) {
  racks_.follow(view_, "");
  EXPECT_EQ(on_the_line("a1", 10ms), 0ns);
  EXPECT_EQ(on_the_line("b1", 10ms), 0ns);
  EXPECT_EQ(on_the_line("a2", 200us), 0ns);
  EXPECT_EQ(on_the_line("a1", 10ms), 0ns);
  EXPECT_EQ(on_the_line("b1", 10ms), 4500us);
}

TEST_F(TwoBuildings, ANodeKnowsWhereItStandsAndAShortRoundTripDisprovesTheLine) {
  racks_.follow(view_, "a1");
  EXPECT_EQ(on_the_line("b1", 10ms), 4500us);
  EXPECT_EQ(on_the_line("b1", 8ms), 0ns);
  EXPECT_EQ(on_the_line("b1", 10ms), 0ns);
}

TEST_F(TwoBuildings, ANearArbiterDoesNotShowWhichBuildingAMachineIsIn) {
  racks_.follow(view_, "");
  EXPECT_EQ(on_the_line("office", 4ms), 0ns);
  EXPECT_EQ(on_the_line("a1", 10ms), 0ns) << "that may be a queue in its own building";
  EXPECT_EQ(on_the_line("a2", 200us), 0ns);
  EXPECT_EQ(on_the_line("b1", 10ms), 4500us);
}

TEST_F(TwoBuildings, ThePathToAnArbiterIsNotTheLine) {
  racks_.follow(view_, "a1");
  EXPECT_EQ(on_the_line("office", 10ms), 0ns);
}

}  // namespace
}  // namespace framealign::timing
