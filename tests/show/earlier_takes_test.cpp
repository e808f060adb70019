#include <gtest/gtest.h>

#include "show/encoder.h"

// Repair brings a node the runs that were over before a live output began. They are none of that output's business.
namespace framealign::rig {
namespace {

enum class Past : uint8_t { unsynced, before_a_restart };
enum class Present : uint8_t { idle, new_take, same_take };

class EarlierTakes : public testing::TestWithParam<std::tuple<Past, Present, size_t>> {
 protected:
  void make_runs() {
    stage.begin_take();
    for (int run = 0; run < 2; ++run) {
      rig.world.run_for(2s);
      stage.begin_run();
    }
    rig.world.run_for(2s);
  }

  Rig rig{uint64_t{1} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage"};
};

TEST_P(EarlierTakes, AreInNoGapOfALiveOutputWhenANodeDies) {
  const auto [past, present, seat] = GetParam();
  stage.set_anchors(past != Past::unsynced);
  make_runs();
  stage.end_take();
  rig.world.run_for(3s);
  make_runs();
  ASSERT_GT(stage.saved, 0);
  stage.set_anchors(true);
  present == Present::same_take ? stage.begin_run() : stage.end_take();
  if (past == Past::before_a_restart) {
    rig.world.run_for(3s);
    for (const Rig::Seat& each : rig.seats) each.computer->lose_power();
    for (size_t each = 0; each < rig.seats.size(); ++each) rig.start_node(each);
  }
  rig.world.run_for(30s);
  if (present == Present::new_take) stage.begin_take();
  rig.world.run_for(5s);

  const Viewer& live = rig.add_viewer({.cameras = {"stage"}});
  rig.world.run_for(5s);
  rig.seats[seat].computer->lose_power();
  rig.world.run_for(20s);
  if (present == Present::idle) stage.begin_take();
  rig.world.run_for(8s);
  EXPECT_GT(live.frames(), 200);
  for (const Group& group : live.groups) {
    for (const Gap& gap : group.gaps) EXPECT_EQ(gap.run, stage.taken.back().run) << name_of(gap.reason);
  }
}

INSTANTIATE_TEST_SUITE_P(, EarlierTakes,
                         testing::Combine(testing::Values(Past::unsynced, Past::before_a_restart),
                                          testing::Values(Present::idle, Present::new_take, Present::same_take),
                                          testing::Range<size_t>(0, 3)));

}  // namespace
}  // namespace framealign::rig
