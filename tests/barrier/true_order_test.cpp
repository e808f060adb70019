#include "playout/output/true_order.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

ClusterTime start_of(uint32_t era) { return ClusterTime(1000s + era * 100s); }

EntryHeader frame_of(uint32_t era, Duration into_it) {
  EntryHeader frame;
  frame.era = era;
  frame.capture = frame.instant = start_of(era) + into_it;
  return frame;
}

TEST(TrueOrder, ARecorderThatIsFarBehindDoesNotCrossAJumpThatWasForgotten) {
  constexpr uint32_t kLastEra = 2 * kMaxSkips;
  TrueOrder order;
  order.note_released(1, start_of(1) + 80s);
  const EntryHeader reaching_back = frame_of(2, -5s);
  for (uint32_t era = 2; era <= kLastEra; ++era) {
    const Skip skip{start_of(era), 10s, era, true};
    order.learn({&skip, 1});
    EXPECT_FALSE(order.admits(reaching_back)) << "in era " << era;
  }
  EXPECT_TRUE(order.admits(frame_of(1, 81s)));
  EXPECT_TRUE(order.admits(frame_of(kLastEra, 5s)));
}

TEST(TrueOrder, AJumpThatItMeasuredDoesNotCountAgainInALaterOne) {
  // Era 2 lasted 6 s, and the machine that measured the jump into era 3 had missed it.
  const std::vector<Skip> published{{start_of(2), 10s, 2, false, 10s}, {start_of(2) + 16s, 20s, 3, true}};
  TrueOrder order;
  order.note_measured({start_of(2), 10s, 2, true});
  order.learn(published);
  EntryHeader later = frame_of(2, 18s);
  later.era = 3;
  order.note_released(2, start_of(2) + 5s);
  EXPECT_TRUE(order.admits(frame_of(2, 6s)));
  EXPECT_FALSE(order.admits(frame_of(2, 7100ms)));
  EXPECT_TRUE(order.admits(later));
  order.note_released(2, start_of(2) + 8100ms);
  EXPECT_FALSE(order.admits(later));
}

TEST(TrueOrder, AnEraWhoseJumpWasMeasuredOnlyWithTheNextDoesNotReachBack) {
  const std::vector<Skip> published{{start_of(2), 10s, 2, false, 10s}, {start_of(2) + 15s, 20s, 3, true}};
  TrueOrder order;
  order.learn(published);
  order.note_present(3, start_of(2) + 20s);
  order.note_released(1, start_of(2) - 9s);
  EXPECT_FALSE(order.admits(frame_of(2, -5s)));  // it is from 6 s before what has been released
  EntryHeader later = frame_of(2, 17s);
  later.era = 3;
  EXPECT_TRUE(order.admits(later));
}

TEST(TrueOrder, ItsOwnMeasurementDoesNotHideABriefEraThatTheListHasDropped) {
  const auto skip_into = [](uint32_t era, bool measured) {
    const Duration lifetime = era == kMaxSkips ? 2s : 4s;
    return Skip{ClusterTime(1000s + era * 10s + (era - 1) * 4s + lifetime), 10s, era, measured, measured ? 0s : 10s};
  };
  TrueOrder order;
  std::vector<Skip> published;
  const auto publish = [&](const Skip& skip) {
    merge_skips(published, {&skip, 1});
    order.learn(published);
  };
  for (uint32_t era = 2; era < kMaxSkips; ++era) publish(skip_into(era, true));
  publish(skip_into(kMaxSkips, false));
  order.note_measured(skip_into(kMaxSkips, true));

  // Its machine was cut off, and coasted through the brief era.
  EntryHeader coasted;
  coasted.era = kMaxSkips - 2;
  coasted.capture = coasted.instant = skip_into(kMaxSkips - 1, true).to - 5s;
  for (uint32_t era = kMaxSkips + 1; era < kMaxSkips + 4; ++era) {
    publish(skip_into(era, true));
    EXPECT_FALSE(order.admits(coasted)) << "in era " << era;
  }
}

TEST(TrueOrder, AnEraThatBeganJustBelowTheFormerOvertakesOnlyFramesThatAreTrulyEarlier) {
  for (const Duration below : {3ms, 100ms}) {
    const Skip skip{start_of(2), -below, 2, true};
    TrueOrder order;
    order.learn({&skip, 1});
    order.note_present(2, start_of(2) + 5s);
    order.note_released(2, start_of(2) - 3s);
    EXPECT_EQ(order.admits(frame_of(1, 97s + 20ms)), below < 20ms);
  }
}

// Era 16 is too brief to stay in the list, so its jump passes to that of era 17, which nobody has measured yet.
class BriefEra : public testing::Test {
 protected:
  static constexpr uint32_t kBrief = kMaxSkips;
  static Skip skip_into(uint32_t era, bool measured) {
    const ClusterTime to(1000s + era * 14s - (era > kBrief ? 2s : 0s));
    return {to, 10s, era, measured, measured ? 0s : 10s};
  }
  BriefEra() {
    for (uint32_t era = 1; era < kBrief + 3; ++era) publish(skip_into(era, era <= kBrief));
    // Its machine was cut off, and it was captured a second after the brief era took over.
    coasted.era = kBrief - 1;
    coasted.capture = coasted.instant = takes_over_at(skip_into(kBrief, true)) - 9s;
  }
  void publish(const Skip& skip) { merge_skips(published, {&skip, 1}); }
  bool admits_coasted_frame() const {
    TrueOrder order;
    order.learn(published);
    order.note_present(kBrief + 2, skip_into(kBrief + 2, true).to + 5s);
    return order.admits(coasted);
  }

  std::vector<Skip> published;
  EntryHeader coasted;
};

TEST_F(BriefEra, ItsJumpStillCountsOnceTheNextIsMeasured) {
  ASSERT_EQ(std::ranges::count(published, kBrief, &Skip::era), 0);
  publish(skip_into(kBrief + 1, true));
  EXPECT_FALSE(admits_coasted_frame());
}

TEST_F(BriefEra, AndOnceTheNextTwoAreMeasuredAsOne) {
  ASSERT_EQ(std::ranges::count(published, kBrief, &Skip::era), 0);
  publish({skip_into(kBrief + 2, true).to, 20s, kBrief + 2, true});
  EXPECT_FALSE(admits_coasted_frame());
}

}  // namespace
}  // namespace framealign
