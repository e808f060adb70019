// Frames that wait in the agent for their times are spooled like any others.
#include "show/encoder.h"
#include "show/spool_fixtures.h"

namespace framealign::rig {
namespace {

class WaitForAnAnchor : public SpoolTest, public testing::WithParamInterface<int> {};

TEST_P(WaitForAnAnchor, KeepsNoFrameFromTheSpoolForOverASecond) {
  Machine& machine = start();
  const Viewer& keeper = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .keep_unaligned = true});
  rig.world.run_for(8s);
  Encoder take(machine, "stage", {.buffering = 0ms, .has_anchors = false});
  take.begin_take();
  rig.world.run_for(GetParam() * 20ms + 1s);
  machine.kill_agent();
  take.hang();
  come_back(machine);

  std::multiset<uint64_t> given;
  for (const Group& group : keeper.groups) {
    for (const Frame& frame : group.unaligned) given.insert(frame.header.seq);
  }
  for (int frame = 0; frame < GetParam(); ++frame) ASSERT_EQ(given.count(frame), 1U) << "frame " << frame;
  EXPECT_EQ(Fates(keeper.groups, take.taken).unaligned, take.taken.size());
  EXPECT_TRUE(machine.agent->spool_is_empty());
}

INSTANTIATE_TEST_SUITE_P(FramesBeforeTheLastSecond, WaitForAnAnchor, testing::Values(5, 60));

}  // namespace
}  // namespace framealign::rig
