#include <gtest/gtest.h>

#include "check/ideal_show.h"

namespace framealign {
namespace {

constexpr uint64_t kLate = 70;

// One frame leaves its encoder after it is due, and comes with the next group.
IdealShow show_with_a_late_reference(bool asks = true) {
  IdealShow show(fmt::format(R"(
    duration_s = 5
    timely_ms = 20
    machines = [{{cameras = 2, keyframes_together = true, buffer_ms = 5, buffer_jitter_ms = 0}}]
    outputs = [{{delay_ms = 60, late_references = {}}}])",
                             asks));
  show.captured(1, kLate).row.handed += 57ms;
  OutputRow row = show.frame(0, 1, kLate);
  row.kind = RowKind::reference;
  show.remove_frames(0, 1, kLate, kLate);
  std::vector<OutputRow>& rows = show.group(0, kLate + 1).rows;
  rows.insert(rows.begin(), row);
  return show;
}

TEST(LateReference, NeedsNoGapAndCountsAsAMissedPicture) {
  const Verdict verdict = show_with_a_late_reference().judge();
  EXPECT_TRUE(verdict.held()) << verdict.text();
  EXPECT_EQ(verdict.figures.late_references, 1U);
  EXPECT_EQ(verdict.figures.on_air.whole - verdict.figures.on_air.part, 1U);
}

TEST(LateReference, MustBeAskedFor) {
  EXPECT_EQ(show_with_a_late_reference(false).judge().count(Breach::unheeded), 1U);
}

TEST(LateReference, MustNotAlsoGetAGap) {
  IdealShow show = show_with_a_late_reference();
  show.replace_with_gap(0, 1, kLate, kLate, GapReason::late);
  EXPECT_EQ(show.judge().count(Breach::repeated), 1U);
}

TEST(LateReference, MustHaveItsBytes) {
  IdealShow show = show_with_a_late_reference();
  ++show.group(0, kLate + 1).rows.front().hash;
  EXPECT_EQ(show.judge().count(Breach::altered), 1U);
}

TEST(LateReference, IsNoExcuseForATimelyFrame) {
  IdealShow show = show_with_a_late_reference();
  show.captured(1, kLate).row.handed -= 57ms;
  EXPECT_EQ(show.judge().count(Breach::withheld), 1U);
}

TEST(LateReference, MakesTheRestOfItsGopTimely) {
  IdealShow show = show_with_a_late_reference();
  show.replace_with_gap(0, 1, kLate + 1, 119, GapReason::awaiting_keyframe);
  EXPECT_EQ(show.judge().count(Breach::withheld), 119 - kLate);
}

TEST(LateReference, MustKeepTheAgeLimit) {
  IdealShow show = show_with_a_late_reference();
  show.group(0, kLate + 1).rows.erase(show.group(0, kLate + 1).rows.begin());
  show.remove_frames(0, 1, kLate + 1, kLate + 90);
  show.group(0, kLate + 90)
      .rows.push_back(
          {.kind = RowKind::reference, .camera = 1, .run = IdealShow::kRun, .seq = kLate, .hash = ~kLate - 1});
  EXPECT_EQ(show.judge().count(Breach::overdue), 1U);
}

}  // namespace
}  // namespace framealign
