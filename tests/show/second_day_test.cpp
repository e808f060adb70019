#include <gtest/gtest.h>

#include "show/encoder.h"

// A node that stood in for another holds the middle of a take, and never saw its end.
namespace framealign::rig {
namespace {

class SecondDay : public testing::TestWithParam<std::tuple<size_t, bool>>, protected Rig {
 protected:
  SecondDay() : Rig(uint64_t{1} << 30) {}

  Machine& machine = on_air(add_machine("neighbour"));
  Encoder stage{machine, "stage"};
};

TEST_P(SecondDay, ANewLiveOutputNamesNothingOfTheFirst) {
  const auto [restarted, is_idle] = GetParam();
  stage.begin_take();
  world.run_for(3s);
  seats[restarted].computer->lose_power();
  world.run_for(5s);
  start_node(restarted);
  world.run_for(12s);
  stage.end_take();
  world.run_for(5s);
  machine.kill_agent();
  for (const Seat& seat : seats) seat.computer->lose_power();
  world.run_for(5s);

  for (size_t node = 0; node < seats.size(); ++node) start_node(node);
  machine.start_agent();
  world.run_for(5s);
  if (!is_idle) stage.begin_take();
  world.run_for(15s);
  const Viewer& live = add_viewer({.cameras = {"stage"}});
  world.run_for(3s);
  EXPECT_EQ(live.late_marks(), 0);
  if (is_idle) stage.begin_take();
  world.run_for(5s);
  EXPECT_GT(live.frames(), 50);
  for (const Group& group : live.groups) {
    for (const Gap& gap : group.gaps) {
      EXPECT_EQ(gap.run, stage.taken.back().run);
      EXPECT_EQ(name_of(gap.reason), name_of(GapReason::awaiting_keyframe));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AfterTheRestartOfNode, SecondDay,
                         testing::Combine(testing::Range<size_t>(0, 3), testing::Bool()));

}  // namespace
}  // namespace framealign::rig
