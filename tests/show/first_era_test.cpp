#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

// The new first era's number can be above the old one's or below it, by how long the show has run.
class SecondFirstEra : public testing::TestWithParam<int>, protected Rig {};
INSTANTIATE_TEST_SUITE_P(AfterSeconds, SecondFirstEra, testing::Values(5, 60, 110));
// The two eras then begin 124 s apart, and so have one number.
INSTANTIATE_TEST_SUITE_P(OfTheSameNumber, SecondFirstEra, testing::Values(114));

TEST_P(SecondFirstEra, TakesNoFrameOfAMachineThatWentOnWithTheForgottenTime) {
  Machine& cut_off = on_air(add_machine("old"));
  cut_off.frame_bytes = 100;
  world.run_for(GetParam() * 1s);
  cut_off.computer.cut_off();
  for (Seat& seat : seats) {
    seat.computer->lose_power();
    seat.drive->contents() = {};
    seat.computer->restore_power();
    seat.computer->clock.step_wall(300ms);
  }
  for (size_t seat = 0; seat < seats.size(); ++seat) start_node(seat);
  const Machine& newcomer = on_air(add_machine("new"));
  const Position first_in_the_cut = cut_off.taken.rbegin()->first;
  world.run_for(10s);
  const Position last_in_the_cut = cut_off.taken.rbegin()->first;
  const auto meanwhile = *std::prev(newcomer.taken.end(), 100);
  cut_off.computer.heal();
  world.run_for(15s);

  const Viewer& replay = add_viewer({.cameras = {"old", "new"}, .mode = OutputMode::complete, .rewind = 30s});
  const auto afterwards = *cut_off.taken.rbegin();
  world.run_for(15s);
  size_t grouped = 0;
  size_t unnamed = 0;
  for (auto frame = cut_off.taken.find(first_in_the_cut); frame->first < last_in_the_cut; ++frame) {
    grouped += replay.got(frame->first, frame->second) ? 1 : 0;
    unnamed += replay.mentions(frame->first) == 0 ? 1 : 0;
  }
  EXPECT_EQ(grouped, 0U);
  EXPECT_EQ(unnamed, 0U);
  EXPECT_TRUE(replay.got(meanwhile.first, meanwhile.second));
  EXPECT_TRUE(replay.got(afterwards.first, afterwards.second));
}

class SecondFirstEraOfOneNumber : public testing::Test, protected Rig {};

TEST_F(SecondFirstEraOfOneNumber, NorDoesItTakeThoseInTheSpoolOfAnAgentThatHasCrashed) {
  Machine& cut_off = add_machine("old");
  cut_off.spool.size_limit = uint64_t{1} << 30;
  cut_off.frame_bytes = 100;
  on_air(cut_off);
  const uint32_t era = seats[0].node->report().view.era;
  world.run_for(114s);
  cut_off.computer.cut_off();
  for (Seat& seat : seats) {
    seat.computer->lose_power();
    seat.drive->contents() = {};
    seat.computer->clock.step_wall(300ms);
  }
  for (size_t seat = 0; seat < seats.size(); ++seat) start_node(seat);
  on_air(add_machine("new"));
  ASSERT_EQ(seats[0].node->report().view.era, era);
  const Position first = cut_off.taken.rbegin()->first;
  world.run_for(5s);
  const Position last = cut_off.taken.rbegin()->first;
  world.run_for(3s);
  cut_off.kill_agent();
  cut_off.start_agent();
  cut_off.computer.heal();
  world.run_for(15s);

  const Viewer& replay = add_viewer({.cameras = {"old", "new"}, .mode = OutputMode::complete, .rewind = 28s});
  world.run_for(15s);
  const auto is_amiss = [&](const auto& frame) {
    return replay.got(frame.first, frame.second) || replay.mentions(frame.first) != 1;
  };
  EXPECT_EQ(std::count_if(cut_off.taken.find(first), cut_off.taken.find(last), is_amiss), 0);
}

}  // namespace
}  // namespace framealign::rig
