#include <gmock/gmock.h>

#include "check/ideal_show.h"

namespace framealign {
namespace {

IdealShow show_at_60_ms(const std::string& keys) {
  return IdealShow(keys + R"(
    duration_s = 5
    machines = [{cameras = 2, keyframes_together = true, buffer_ms = 5, buffer_jitter_ms = 2}]
    outputs = [{delay_ms = 60}])");
}

TEST(Timely, AFrameThatIsDroppedAtALowDelayIsWithheld) {
  IdealShow show = show_at_60_ms("timely_ms = 50");
  EXPECT_TRUE(show.judge().held()) << show.judge().text();
  show.replace_with_gap(0, 1, 119, 119, GapReason::late);
  const Verdict verdict = show.judge();
  EXPECT_EQ(verdict.count(Breach::withheld), 1U);
  EXPECT_EQ(verdict.figures.on_air.whole - verdict.figures.on_air.part, 1U);
  EXPECT_EQ(verdict.figures.gap_frames.at("late"), 1U);
  EXPECT_EQ(verdict.figures.longest_hole.camera, 1U);
}

TEST(Timely, AShowThatJudgesNothingIsNeverSaidToHaveHeld) {
  EXPECT_EQ(show_at_60_ms("").judge().exit_code(), kExitBroken);
  const Verdict allowed = show_at_60_ms("needs_timely_frames = false").judge();
  EXPECT_EQ(allowed.exit_code(), kExitHeld);
  EXPECT_THAT(allowed.text(), testing::Not(testing::HasSubstr("every promise held")));
}

}  // namespace
}  // namespace framealign
