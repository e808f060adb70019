#include <gmock/gmock.h>

#include "show/encoder.h"

namespace framealign::rig {
namespace {

constexpr Duration kPeriod = 20ms;

class FreezeReport : public testing::Test {
 protected:
  FreezeReport() {
    encoder.begin_take();
    rig.world.run_for(5100ms);
    viewer = &rig.add_viewer({.cameras = {"stage"}});
    rig.world.run_for(5s);
  }

  std::vector<Freeze> reported() const { return viewer->output->report().value().freezes; }

  Duration longest_wait_for_a_picture() const {
    Duration longest{};
    std::optional<ClusterTime> last;
    for (const Group& group : viewer->groups) {
      if (group.frames.empty()) continue;
      longest = std::max(longest, group.instant - last.value_or(group.instant) - kPeriod);
      last = group.instant;
    }
    return longest;
  }

  Rig rig;
  Encoder encoder{rig.on_air(rig.add_machine()), "stage"};
  Viewer* viewer = nullptr;
};

TEST_F(FreezeReport, JoiningInMidGopIsNoFreeze) {
  EXPECT_GT(viewer->frames(), 100U);
  EXPECT_THAT(reported(), testing::IsEmpty());
}

TEST_F(FreezeReport, AStalledEncoderIsOneFreezeUpToTheNextKeyframe) {
  encoder.hang();
  rig.world.run_for(4s);
  ASSERT_EQ(reported().size(), 1U);
  const uint64_t number = reported()[0].number;
  encoder.recover();
  rig.world.run_for(4s);
  ASSERT_EQ(reported().size(), 1U);
  const Freeze freeze = reported()[0];
  EXPECT_EQ(std::pair(freeze.number, freeze.reason), std::pair(number, GapReason::late));
  EXPECT_NEAR(to_ms(freeze.to - freeze.from), to_ms(longest_wait_for_a_picture()), 1);
  EXPECT_NEAR(to_ms(kPeriod * freeze.frames), to_ms(longest_wait_for_a_picture()), 9);
  rig.world.run_for(Freeze::kReportedFor);
  EXPECT_THAT(reported(), testing::IsEmpty());
}

TEST_F(FreezeReport, AnEncoderThatRestartsAtOnceMakesNoGapButAFreeze) {
  encoder.end_take();
  rig.world.run_for(600ms);
  encoder.begin_take();
  rig.world.run_for(4s);
  ASSERT_EQ(reported().size(), 1U);
  const Freeze freeze = reported()[0];
  EXPECT_TRUE(freeze.nothing_was_sent());
  EXPECT_NEAR(to_ms(freeze.to - freeze.from), to_ms(longest_wait_for_a_picture()), 1);
}

TEST_F(FreezeReport, ACameraThatIsDroppedAndAddedAgainHasNoFreeze) {
  for (const Duration away : {9s, 1s, 4s}) {
    viewer->output->drop_camera("stage");
    rig.world.run_for(away + 7ms);
    EXPECT_THAT(reported(), testing::IsEmpty());
    ASSERT_TRUE(viewer->output->add_camera("stage"));
    rig.world.run_for(4s);
    EXPECT_THAT(reported(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace framealign::rig
