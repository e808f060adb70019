#include "time/beat/instants.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/core/limits.h"
#include "time/beat/grid.h"

namespace framealign {
namespace {

constexpr ClusterTime kStart{1'800'000'000s};
constexpr Duration kBound = 900us;

Beat beat_for(FrameRate rate, ClusterTime origin) {
  const uint64_t family = beat::tempo_of(rate).family;
  return {family, kStart - 1s, {{kStart - 1s, origin, family}}};
}

ClusterTime exposure(FrameRate rate, int64_t number) {
  return kStart + Duration(number * 1'000'000'000 * rate.seconds / rate.frames);
}

ChosenInstant choose(const View& view, FrameRate rate, ClusterTime capture, ClusterTime after = {}) {
  const auto chosen = choose_instant(view, rate, capture - kBound, capture + kBound, after);
  EXPECT_TRUE(chosen.has_value());
  return chosen.value_or(ChosenInstant{});
}

TEST(Tempo, RatesAnOctaveApartShareAFamily) {
  const auto sixty = beat::tempo_of({60, 1});
  EXPECT_EQ(sixty.level, 0);
  for (const auto& [rate, level] : {std::pair{FrameRate{30, 1}, -1}, {{240, 1}, 2}, {{600, 10}, 0}, {{15, 2}, -3}}) {
    EXPECT_EQ(beat::tempo_of(rate).family, sixty.family);
    EXPECT_EQ(beat::tempo_of(rate).level, level);
  }
  EXPECT_NE(beat::tempo_of({60000, 1001}).family, sixty.family);
  EXPECT_EQ(beat::tempo_of({60000, 1001}).family, beat::tempo_of({30000, 1001}).family);
}

TEST(Tempo, AnyRateHasABasePeriodInOneOctave) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 100'000; ++trial) {
    auto draw = [&] { return std::max<uint32_t>(1, static_cast<uint32_t>(random()) >> (random() % 32)); };
    const Duration period = beat::spacing_at(beat::tempo_of({draw(), draw()}).family, 0);
    ASSERT_GE(period, 15625us);
    ASSERT_LT(period, 31250us);
  }
}

TEST(ChooseInstant, ATickIsWithinAPeriodWhereABeatJumps) {
  constexpr FrameRate kRate{25, 1};
  View view;
  view.beats = {beat_for(kRate, kStart)};
  view.beats[0].segments.push_back({kStart + 37ms, kStart + 60ms, view.beats[0].family});
  for (ClusterTime capture = kStart; capture < kStart + 100ms; capture += 1ms) {
    const ChosenInstant chosen = choose(view, kRate, capture);
    ASSERT_LE(chosen.tick, chosen.instant);
    ASSERT_LT(chosen.instant - chosen.tick, kRate.period());
  }
}

TEST(ChooseInstant, EveryFrameOfAnyRateFitsItsWindowAndIncreases) {
  View view;
  view.beats = {beat_for({60, 1}, kStart + 3ms), beat_for({25, 1}, kStart), beat_for({24, 1}, kStart + 1ms)};
  view.beats[0].segments.push_back({kStart + 1s, kStart + 8ms, view.beats[0].family});
  std::mt19937_64 random(2);
  for (const FrameRate rate : {FrameRate{1, 10}, {24, 1}, {25, 1}, {60, 1}, {240, 1}, {48000, 1024}, {10000, 1}}) {
    ClusterTime last{};
    for (int number = 0; number < 20'000; ++number) {
      const ClusterTime capture = exposure(rate, number) + Duration(random() % 80'000);
      const auto chosen = choose(view, rate, capture, last);
      ASSERT_GT(chosen.instant, last);
      ASSERT_LE(std::chrono::abs(chosen.instant - capture) + kBound, kHalfWindow);
      ASSERT_LE(chosen.tick, chosen.instant);
      ASSERT_LT(chosen.instant - chosen.tick, rate.period() + 1ms + 5ms);
      last = chosen.instant;
    }
  }
}

TEST(ChooseInstant, RefusesAnIntervalWiderThanTheWindow) {
  EXPECT_FALSE(choose_instant(View{}, {60, 1}, kStart, kStart + 8400us, {}));
  EXPECT_FALSE(choose_instant(View{}, {60, 1}, kStart, kStart + 1ms, kStart + 5ms));
}

TEST(ChooseInstant, CoincidingExposuresOfDifferentFamiliesTakeOneInstant) {
  View view;
  view.beats = {beat_for({60000, 1001}, kStart + 5ms), beat_for({30, 1}, kStart + 700us),
                beat_for({25, 1}, kStart + 600us), beat_for({24, 1}, kStart + 650us)};
  for (int second = 0; second < 2000; ++second) {
    std::set<ClusterTime> instants;
    Duration clock_error = -300us;
    for (const uint32_t fps : {24, 25, 30, 50, 120, 240}) {
      instants.insert(choose(view, {fps, 1}, kStart + second * 1s + (clock_error += 100us)).instant);
    }
    ASSERT_EQ(instants.size(), 1U) << second;
  }
}

TEST(ChooseInstant, FreeRunningCamerasNeedFourGroupsThatNameOneTick) {
  for (const FrameRate rate : {FrameRate{48, 1}, {50, 1}, {60, 1}, {120, 1}}) {
    View view;
    view.beats = {beat_for(rate, kStart)};
    std::set<ClusterTime> instants;
    for (Duration phase = -30ms; phase < 50ms; phase += 10us) {
      const auto chosen = choose(view, rate, kStart + phase);
      if (chosen.tick == kStart) instants.insert(chosen.instant);
    }
    EXPECT_GE(instants.size(), 1U);
    EXPECT_LE(instants.size(), 4U);
  }
}

TEST(ChooseInstant, AVeryFastCameraReturnsToItsOwnTicks) {
  constexpr FrameRate kRate{960, 1};
  View view;
  view.beats = {beat_for(kRate, kStart)};
  ClusterTime last = kStart + 1ms;
  for (int number = 0; number < 20; ++number) last = choose(view, kRate, exposure(kRate, number), last).instant;
  EXPECT_EQ(last, choose(view, kRate, exposure(kRate, 19)).instant);
}

TEST(NextTick, StepsThroughTheInstantsOfGenlockedFrames) {
  View view;
  view.beats = {beat_for({60, 1}, kStart + 200us), beat_for({25, 1}, kStart)};
  view.beats[1].segments.push_back({kStart + 1010ms, kStart + 100us, view.beats[1].family});
  ClusterTime tick = kStart - 1ms;
  for (int number = 0; number < 100; ++number) {
    tick = next_tick(view, {25, 1}, tick);
    ASSERT_EQ(tick, choose(view, {25, 1}, exposure({25, 1}, number)).instant);
  }
}

// A 59.94 fps tick lies `apart` after one of 60 fps.
class TwoBeats : public testing::Test {
 protected:
  ClusterTime instant(Duration apart) const {
    View view{.beats = {beat_for({60, 1}, kStart), beat_for(kDropFrame, kStart + apart)}};
    view.sharing = {older, younger};
    return choose(view, kDropFrame, kStart + apart).instant;
  }

  static constexpr FrameRate kDropFrame{60000, 1001};
  Sharing older{.family = beat::tempo_of({60, 1}).family};
  Sharing younger{.family = beat::tempo_of(kDropFrame).family, .earliest = -2ms, .latest = 2ms};
};

TEST_F(TwoBeats, ReachAsFarAsTheirDoubtsTogether) {
  EXPECT_NE(instant(900us), kStart);
  older.doubt = younger.doubt = 300us;
  EXPECT_EQ(instant(900us), kStart);
  EXPECT_NE(instant(1100us), kStart);
}

TEST_F(TwoBeats, MoveNoFurtherThanTheirRoom) {
  younger.doubt = 1h;
  EXPECT_EQ(instant(1500us), kStart);
  younger.earliest = -1400us;
  EXPECT_EQ(instant(1500us), kStart + 1500us);
}

TEST_F(TwoBeats, SpareATickWhoseDistantCamerasHaveLittleRoom) {
  older = {.family = older.family, .earliest = -200us, .latest = 500us, .is_sure = true};
  younger = {.family = younger.family, .doubt = 1500us, .earliest = -1400us, .latest = 1400us, .is_sure = true};
  EXPECT_EQ(instant(-1400us), kStart - 200us);
  EXPECT_EQ(instant(-1650us), kStart - 250us - 1ns);  // a likely twin draws it no further than it must
  EXPECT_EQ(instant(-1800us), kStart - 1800us);
}

TEST_F(TwoBeats, LeaveEveryInstantATickWithinAPeriod) {
  younger.doubt = 1h;
  View view{.beats = {beat_for({60, 1}, kStart), beat_for(kDropFrame, kStart + 1500us)}};
  view.sharing = {older, younger};
  for (ClusterTime capture = kStart; capture < kStart + 1s; capture += 137us) {
    const auto chosen = choose_instant(view, kDropFrame, capture - 4ms, capture + 4ms, {});
    if (!chosen) continue;
    ASSERT_LE(chosen->tick, chosen->instant);
    ASSERT_LE(chosen->instant - chosen->tick, kDropFrame.period());
  }
}

TEST_F(TwoBeats, JoinOnlyPointsAtWhichCamerasExpose) {
  const Duration half = FrameRate{120, 1}.period();
  EXPECT_EQ(instant(half + 200us), kStart + half + 200us);
  older.level = 1;
  EXPECT_EQ(instant(half + 200us), kStart + half);
}

// Families whose ticks lie near kStart, oldest first.
class NearTicks : public testing::Test {
 protected:
  void add(FrameRate rate, Duration late, Duration doubt, Duration room) {
    view_.beats.push_back(beat_for(rate, kStart + late));
    view_.sharing.push_back({.family = beat::tempo_of(rate).family, .doubt = doubt, .earliest = -room, .latest = room});
    exposures_.emplace_back(rate, kStart + late);
  }
  Duration instant_of(size_t family) const {
    return choose(view_, exposures_[family].first, exposures_[family].second).instant - kStart;
  }

  View view_;
  std::vector<std::pair<FrameRate, ClusterTime>> exposures_;
};

TEST_F(NearTicks, TheOlderComesToOneThatCannotReachIt) {
  add({60, 1}, 0us, 0us, 3ms);
  add({60000, 1001}, 1500us, 1400us, 1400us);
  EXPECT_EQ(instant_of(0), 600us);
  EXPECT_EQ(instant_of(1), 600us);
}

TEST_F(NearTicks, OneThatMayBeTheTwinOfTwoOthersJoinsThemAll) {
  add({48, 1}, 0us, 0us, 3ms);
  add({50, 1}, 1700us, 0us, 3ms);
  add({60000, 1001}, 700us, 1ms, 2ms);
  for (const size_t family : {0, 1, 2}) EXPECT_EQ(instant_of(family), 0us);
}

TEST_F(NearTicks, ABeatOfFreeRunningCamerasDrawsNoTwinsApart) {
  add({50, 1}, -900us, 0us, 0us);
  add({60, 1}, 0us, 1400us, 1500us);
  add({48, 1}, 1ms, 0us, 500us);
  EXPECT_EQ(instant_of(1), instant_of(2));
  EXPECT_EQ(instant_of(0), -900us);
}

TEST(ChooseInstant, AWideIntervalTakesAFinerPointRatherThanNone) {
  constexpr Duration kWide = 3900us;
  for (Duration phase{}; phase < 17ms; phase += 10us) {
    const auto chosen = choose_instant(View{}, {60, 1}, kStart + phase - kWide, kStart + phase + kWide, {});
    ASSERT_TRUE(chosen.has_value());
    ASSERT_LE(std::chrono::abs(chosen->instant - (kStart + phase)) + kWide, kHalfWindow);
  }
}

TEST(BeatSettled, HoldsOnlyFromAFittedSegmentOn) {
  View view;
  EXPECT_FALSE(beat_settled(view, {60, 1}, kStart));
  view.beats = {beat_for({60, 1}, kStart)};
  EXPECT_TRUE(beat_settled(view, {30, 1}, kStart));
  EXPECT_FALSE(beat_settled(view, {30, 1}, kStart - 2s));
  EXPECT_FALSE(beat_settled(view, {25, 1}, kStart));
}

}  // namespace
}  // namespace framealign
