#include "testbed/check/plain_rule.h"

#include <gmock/gmock.h>

namespace framealign {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr TrueTime kStart{1h};
constexpr RunId kRun = 7;

// One camera, whose frame n is captured at second n and has the hash 100 + n. The last of ten is not acknowledged.
class PlainRuleTest : public testing::Test {
 protected:
  PlainRuleTest() {
    CaptureBatch batch;
    for (uint64_t index = 0; index < 10; ++index) {
      const TrueTime captured = kStart + 1s * index;
      batch.taken.push_back({0, kRun, index, index, captured, captured + 20ms, 100 + index});
      if (index < 9) batch.saved.push_back({.run = kRun, .first = index, .end = index + 1, .heard = captured + 30ms});
      recording.frames.push_back({0, 100 + index});
    }
    rule.take(batch);
  }

  void lose(uint64_t index) {
    std::erase_if(recording.frames, [&](const PlainRule::Kept& kept) { return kept.hash == 100 + index; });
  }
  std::vector<std::string_view> breaches() const {
    Verdict verdict;
    rule.judge({recording}, [this](uint32_t /*camera*/, Position /*position*/) { return is_on_a_disk; }, verdict);
    std::vector<std::string_view> names;
    names.reserve(verdict.violations.size());
    for (const Violation& violation : verdict.violations) names.push_back(name_of(violation.breach));
    EXPECT_EQ(verdict.held(), names.empty());
    return names;
  }

  PlainRule rule{1, 1, kStart, 60s};
  PlainRule::Recording recording{.cameras = {0}, .period = {kStart + 1s, checking::kNever}};
  bool is_on_a_disk = false;
};

TEST_F(PlainRuleTest, OwesTheAcknowledgedFramesOfItsPeriod) {
  lose(0);
  lose(9);
  EXPECT_THAT(breaches(), IsEmpty());
  lose(8);
  EXPECT_THAT(breaches(), ElementsAre("unrecorded"));
}

TEST_F(PlainRuleTest, CatchesASecondCopyEvenOfAFrameThatWasNeverNamed) {
  rule.take({.unanswered = {{.hash = 200}}});
  recording.frames.push_back({0, 200});
  EXPECT_THAT(breaches(), IsEmpty());
  recording.frames.push_back({0, 200});
  EXPECT_THAT(breaches(), ElementsAre("repeated"));
}

TEST_F(PlainRuleTest, CatchesAFrameThatWasNotCaptured) {
  recording.frames.push_back({0, 200});
  EXPECT_THAT(breaches(), ElementsAre("altered"));
}

TEST_F(PlainRuleTest, TwoLostDisksExcuseOnlyEarlierFramesThatNoDiskHas) {
  lose(3);
  rule.note_lost_disk(0, kStart + 2s);
  rule.note_lost_disk(1, kStart + 5s);
  rule.note_lost_disk(1, kStart + 6s);
  EXPECT_THAT(breaches(), ElementsAre("unrecorded"));
  rule.note_lost_disk(0, kStart + 7s);
  EXPECT_THAT(breaches(), IsEmpty());
  is_on_a_disk = true;
  EXPECT_THAT(breaches(), ElementsAre("unrecorded"));
}

TEST_F(PlainRuleTest, AFullDiskExcusesOnlyFramesBeyondTheHistory) {
  lose(3);
  rule.note_full_disk(kStart + 62s);
  EXPECT_THAT(breaches(), ElementsAre("unrecorded"));
  rule.note_full_disk(kStart + 64s);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(PlainRuleTest, SafeIsFalseIfAnEarlierFrameCameOnlyAfterwards) {
  const std::vector first_five(recording.frames.begin(), recording.frames.begin() + 5);
  rule.note_called_safe(0, kStart + 4500ms, kStart + 6s, first_five);
  EXPECT_THAT(breaches(), IsEmpty());
  rule.note_called_safe(0, kStart + 6500ms, kStart + 7s, first_five);
  rule.note_called_safe(0, kStart + 20s, kStart + 21s, recording.frames);
  EXPECT_THAT(breaches(), ElementsAre("unsafe"));
}

TEST_F(PlainRuleTest, OnlyTheLossOfEveryDiskAndOfTheMachineExcusesAFalseSafe) {
  lose(3);
  recording.has_healed = false;
  EXPECT_THAT(breaches(), IsEmpty());
  rule.note_called_safe(0, kStart + 20s, kStart + 21s, recording.frames);
  rule.note_lost_disk(0, kStart + 5s);
  rule.note_lost_disk(1, kStart + 5s);
  rule.note_all_disks_lost(kStart + 2s);
  EXPECT_THAT(breaches(), ElementsAre("unsafe"));
  rule.note_all_disks_lost(kStart + 5s);
  EXPECT_THAT(breaches(), ElementsAre("unsafe"));
  rule.note_machine_is_gone(0);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(PlainRuleTest, SoDoesTheDeathOfAnAgentThatHadYetToCountAFrameWhoseDisksWereLost) {
  lose(3);
  rule.note_called_safe(0, kStart + 20s, kStart + 21s, recording.frames);
  rule.note_lost_disk(0, kStart + 5s);
  rule.note_lost_disk(1, kStart + 5s);
  rule.note_agent_died(0, kStart + 4500ms);
  EXPECT_THAT(breaches(), ElementsAre("unsafe"));
  rule.note_agent_died(0, kStart + 3500ms);
  EXPECT_THAT(breaches(), ElementsAre("unsafe"));
  rule.note_agent_died(0, kStart + 3150ms);
  EXPECT_THAT(breaches(), IsEmpty());
}

}  // namespace
}  // namespace framealign
