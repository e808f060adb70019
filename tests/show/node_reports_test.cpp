// What `check`, `finish` and `drain` go by.
#include <gmock/gmock.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

class NodeReports : public testing::Test, protected Rig {
 protected:
  NodeReport report_of(size_t index) const { return seats[index].node->report(); }

  Machine& machine_ = on_air(add_machine());
};

TEST_F(NodeReports, NameAMemberThatCannotBeSentCopies) {
  std::vector<size_t> others{0, 1, 2};
  std::erase_if(others, [this](size_t index) { return seats[index].node->leading(); });
  EXPECT_THAT(report_of(others[0]).unreached, testing::IsEmpty());
  seats[others[0]].computer->cut_off_from(*seats[others[1]].computer);
  world.run_for(7s);
  EXPECT_THAT(report_of(others[0]).unreached, testing::ElementsAre(report_of(others[1]).name));
}

TEST_F(NodeReports, AWipedNodeDoesNotLeaveWhileAnAbsentOneMayHaveOnlyCopies) {
  const size_t added = add_node("added");
  for (int camera = 1; camera < 12; ++camera) machine_.add_camera(fmt::format("camera-{}", camera));
  world.run_for(10s);
  machine_.computer.lose_power();
  world.run_for(6s);
  for (const size_t index : {size_t{1}, added}) seats[index].computer->lose_power();
  seats[added].drive->contents() = {};
  start_node(added);
  world.run_for(15s);
  seats[added].node->drain(Departure::for_good);
  const auto has_left = [&] { return report_of(0).view.members.size() == 3; };
  EXPECT_FALSE(world.run_until(has_left, 30s));
  start_node(1);
  EXPECT_TRUE(world.run_until(has_left, 30s));
}

TEST_F(NodeReports, ARewindIsAReplayOnlyUntilItHasCaughtUp) {
  world.run_for(20s);
  const Viewer& recorder = add_viewer({.cameras = {"camera"}, .mode = OutputMode::complete, .rewind = 15s});
  ASSERT_TRUE(world.run_until([&] { return recorder.output->report().has_value(); }, 5s));
  EXPECT_TRUE(recorder.output->report().value_or(OutputReport{}).replay);
  world.run_for(10s);
  EXPECT_FALSE(recorder.output->report().value_or(OutputReport{.replay = true}).replay);
}

}  // namespace
}  // namespace framealign::rig
