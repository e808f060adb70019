// Pairs of venues that send the same stamps, though other cameras are genlocked in each.
#include "beat/exact_cameras.h"

namespace framealign::beat {
namespace {

constexpr FrameRate k50{50, 1};
constexpr FrameRate k60{60, 1};

// A split must come with the doubt that fails `check`.
int count_twins_that_split(std::array<Venue, 2>& twins, FrameRate rate) {
  int split = 0;
  for (Venue& venue : twins) {
    venue.settle();
    if (venue.splits_within(30s) == 0) continue;
    ++split;
    EXPECT_TRUE(venue.sharing_of(rate).findings.in_doubt);
  }
  EXPECT_TRUE(twins[0].reports() == twins[1].reports());
  return split;
}

// 50 fps can meet the house's 60 at any of six phases.
TEST(GenlockTwins, ALoneCameraAndAFreeOneThatAlsoMeetsTheHouse) {
  int split = 0;
  for (int house_ticks = 1; house_ticks < 6; ++house_ticks) {
    SCOPED_TRACE(house_ticks);
    const std::array<Duration, 2> meetings{0ns, k60.period() * house_ticks};
    std::array<Venue, 2> twins;
    for (size_t genlocked = 0; genlocked < twins.size(); ++genlocked) {
      Venue& venue = twins[genlocked];
      for (uint64_t camera = 0; camera < 6; ++camera) venue.add_genlocked(k60, 1 + camera / 2);
      for (size_t lone = 0; lone < meetings.size(); ++lone)
        venue.add({k50, 5 + lone, lone == genlocked, Genlock::undeclared, to_seconds(meetings[lone])});
      venue.meet_at(meetings[genlocked]);
    }
    split += count_twins_that_split(twins, k50);
  }
  EXPECT_GT(split, 0);
}

TEST(GenlockTwins, ALoneCameraAndAFalselyDeclaredOneThatAlsoMeetsTheHouse) {
  int split = 0;
  for (int house_ticks = 1; house_ticks < 6; ++house_ticks) {
    SCOPED_TRACE(house_ticks);
    const Duration other_meeting = k60.period() * house_ticks;
    Venue right;
    Venue wrong;
    for (Venue* venue : {&right, &wrong}) {
      venue->add_genlocked(k60, 1, Genlock::genlocked);
      venue->add({k50, 2, venue == &right, Genlock::genlocked});
      venue->add({k50, 3, venue == &wrong, Genlock::undeclared, to_seconds(other_meeting)});
      venue->meet_at(venue == &right ? 0ns : other_meeting);
      venue->settle();
    }
    EXPECT_EQ(right.splits_within(10s), 0);
    split += wrong.splits_within(10s) > 0 ? 1 : 0;
    EXPECT_TRUE(right.reports() == wrong.reports());
  }
  EXPECT_GT(split, 0);
}

TEST(GenlockTwins, TwoPairsWhoseCamerasEachHaveAMachine) {
  int split = 0;
  for (Duration apart = 500us; apart < k60.period(); apart += 500us) {
    SCOPED_TRACE(to_ms(apart));
    std::array<Venue, 2> twins;
    for (size_t genlocked = 0; genlocked < twins.size(); ++genlocked) {
      for (const uint64_t machine : {uint64_t{1}, kDistantMachine})
        twins[genlocked].add({k60, machine, genlocked == 0});
      for (const uint64_t machine : {uint64_t{2}, kOtherDistantMachine})
        twins[genlocked].add({k60, machine, genlocked == 1, Genlock::undeclared, to_seconds(apart)});
    }
    split += count_twins_that_split(twins, k60);
  }
  EXPECT_GT(split, 0);
}

// Two lone cameras are all that is left while a genlocked one is away. Which of them it will join shows only on its
// return.
int count_returns_that_split(FrameRate rate, Duration apart, const Venue::Source& returning, bool declares) {
  const std::array<Duration, 2> phases{0ns, apart};
  std::array<Venue, 2> twins;
  for (size_t genlocked = 0; genlocked < twins.size(); ++genlocked) {
    for (size_t lone = 0; lone < phases.size(); ++lone) {
      const Genlock truth = lone == genlocked ? Genlock::genlocked : Genlock::free_running;
      twins[genlocked].add(
          {rate, 1 + lone, lone == genlocked, declares ? truth : Genlock::undeclared, to_seconds(phases[lone])});
    }
    twins[genlocked].settle();
    EXPECT_EQ(twins[genlocked].sharing_of(rate).findings.in_doubt, !declares);
  }
  EXPECT_EQ(twins[0].reports() == twins[1].reports(), !declares);
  int split = 0;
  for (size_t genlocked = 0; genlocked < twins.size(); ++genlocked) {
    Venue::Source camera = returning;
    camera.phase += to_seconds(phases[genlocked]);
    camera.declared = declares ? Genlock::genlocked : Genlock::undeclared;
    twins[genlocked].add(camera);
    split += twins[genlocked].splits_within(10s) > 0 ? 1 : 0;
  }
  return split;
}

TEST(GenlockTwins, ACameraThatReturnsToOneOfTwoLoneOnes) {
  const Venue::Source distant{k60, kDistantMachine, true};
  EXPECT_EQ(count_returns_that_split(k60, 3ms, distant, false), 1);
  EXPECT_EQ(count_returns_that_split(k60, 3ms, distant, true), 0);
}

// Its stamps differ a little from its mate's, and the other camera's ticks lie on each side of them.
TEST(GenlockTwins, AFastCameraThatReturnsToOneOfTwoLoneOnes) {
  constexpr FrameRate k240{240, 1};
  int split = 0;
  for (const double phase : {-60e-6, 60e-6}) {
    const Venue::Source beside{.rate = k240, .machine = 3, .genlocked = true, .phase = phase};
    split += count_returns_that_split(k240, k240.period() / 2, beside, false);
    EXPECT_EQ(count_returns_that_split(k240, k240.period() / 2, beside, true), 0);
  }
  EXPECT_GT(split, 0);
}

TEST(GenlockTwins, ADeclaredPairAndOneThatKeepsStepByChance) {
  int split = 0;
  for (Duration apart = 500us; apart < k60.period(); apart += 500us) {
    SCOPED_TRACE(to_ms(apart));
    Venue right;
    Venue wrong;
    for (Venue* venue : {&right, &wrong}) {
      for (int camera = 0; camera < 2; ++camera) venue->add({k60, 1, venue == &right, Genlock::genlocked});
      for (const uint64_t machine : {uint64_t{2}, kOtherDistantMachine})
        venue->add({k60, machine, venue == &wrong, Genlock::undeclared, to_seconds(apart)});
      venue->settle();
    }
    EXPECT_EQ(right.splits_within(30s), 0);
    split += wrong.splits_within(30s) > 0 ? 1 : 0;
    EXPECT_TRUE(right.reports() == wrong.reports());
  }
  EXPECT_GT(split, 0);
}

}  // namespace
}  // namespace framealign::beat
