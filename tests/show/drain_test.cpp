#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

// Five nodes in mid-show, and enough cameras that some rank any two nodes among their first three.
class Drain : public testing::Test, protected Rig {
 protected:
  Drain() {
    for (int camera = 1; camera < 16; ++camera) machine_.add_camera(cameras_.emplace_back(std::to_string(camera)));
    world.run_for(10s);
    live_ = &add_viewer({.cameras = cameras_});
    world.run_for(4s);
  }

  bool shrinks_to(size_t members) {
    return world.run_until([&] { return seats[0].node->report().view.members.size() == members; }, 20s);
  }

  void expect_no_break_after(size_t first_group) {
    world.run_for(2s);
    ASSERT_GT(live_->groups.size(), first_group + 100);
    for (const Group& group : std::span(live_->groups).subspan(first_group))
      ASSERT_EQ(group.frames.size(), cameras_.size());
  }

  size_t fourth_ = add_node("fourth");
  size_t fifth_ = add_node("fifth");
  std::vector<std::string> cameras_{"camera"};
  Machine& machine_ = on_air(add_machine());
  const Viewer* live_ = nullptr;
};

TEST_F(Drain, TwoNodesLeaveTogether) {
  const size_t first_group = live_->groups.size();
  seats[fourth_].node->drain(Departure::for_good);
  seats[fifth_].node->drain(Departure::for_good);
  EXPECT_TRUE(shrinks_to(3));
  expect_no_break_after(first_group);
}

TEST_F(Drain, ANodeLeavesWhileAnotherCannotSave) {
  const size_t first_group = live_->groups.size();
  seats[fourth_].drive->full = true;
  seats[fifth_].node->drain(Departure::for_good);
  EXPECT_TRUE(shrinks_to(4));
  expect_no_break_after(first_group);
}

}  // namespace
}  // namespace framealign::rig
