#include "beat/exact_cameras.h"

namespace framealign::beat {
namespace {

using enum Genlock;

constexpr FrameRate k50{50, 1};
constexpr FrameRate k60{60, 1};

class Declared : public ExactCameras {
 protected:
  // Three that keep step by chance, where the window of their tick would part a near camera from a distant one.
  void add_chance_party(Genlock declared) {
    for (uint64_t machine = 5; machine <= 7; ++machine) add_free(k60, machine, 3ms, 12, declared);
  }
  void add_pair(Genlock declared) {
    add_genlocked(k60, 1, declared);
    add_genlocked(k60, kDistantMachine, declared);
  }
};

TEST_F(Declared, TheGuessAloneFollowsALargerChancePartyAndSaysThatItIsInDoubt) {
  add_chance_party(undeclared);
  add_pair(undeclared);
  add_free(k60, 8, 9ms, 60);
  settle();
  EXPECT_GT(splits_within(10s), 0);
  EXPECT_TRUE(sharing_of(k60).findings.in_doubt);
}

// Three cameras and a pair keep step, 3 ms apart. Their stamps are the same whichever party is on the house signal, and
// the guess can serve only one.
class Twins : public Declared, public testing::WithParamInterface<bool> {
 protected:
  void add_parties(bool declares) {
    const bool pair_is_genlocked = GetParam();
    const auto word = [&](bool on_house) {
      const Genlock truth = on_house ? genlocked : free_running;
      return declares ? truth : undeclared;
    };
    for (const uint64_t machine : {uint64_t{5}, uint64_t{6}, uint64_t{7}})
      add({k60, machine, !pair_is_genlocked, word(!pair_is_genlocked), 3e-3});
    for (const uint64_t machine : {uint64_t{1}, kDistantMachine})
      add({k60, machine, pair_is_genlocked, word(pair_is_genlocked)});
    settle();
  }
};

TEST_P(Twins, WithoutDeclarationsTheGuessServesOnlyTheLargerParty) {
  add_parties(false);
  EXPECT_EQ(splits_within(10s) > 0, GetParam());
}

TEST_P(Twins, DeclarationsServeEither) {
  add_parties(true);
  EXPECT_EQ(splits_within(10s), 0);
}

INSTANTIATE_TEST_SUITE_P(PairIsGenlocked, Twins, testing::Bool());

TEST_F(Declared, APairOutvotesALargerChancePartyUnderEveryConductor) {
  add_chance_party(undeclared);
  add_pair(genlocked);
  settle();
  for (int change = 0; change < 6; ++change) {
    EXPECT_EQ(splits_within(7s * (change + 1)), 0) << change;
    change_conductor(1100us);
  }
  EXPECT_EQ(sharing_of(k60).basis, genlocked);
  EXPECT_EQ(sharing_of(k60).findings, BeatFindings{});
}

TEST_F(Declared, TimecodesGiveTheBeatOnlyUntilOneAnchoredCameraComes) {
  for (uint64_t machine = 5; machine <= 9; ++machine) add({k60, machine, false, genlocked, 5e-3, 0, true});
  settle();
  EXPECT_FALSE(sharing_of(k60).is_anchored);
  EXPECT_NEAR(to_ms(phase_of(k60)), 5, 0.5);
  add_genlocked(k60, 1, genlocked);
  for (int change = 0; change < 2; ++change, change_conductor(300us)) {
    settle();
    EXPECT_TRUE(sharing_of(k60).is_anchored);
    EXPECT_NEAR(to_ms(phase_of(k60)), 0, 0.5);
  }
}

TEST_F(Declared, ASlowAnchoredCameraOffersItsOwnTicksToTimecodes) {
  add_genlocked({30, 1}, 1, genlocked);
  settle();
  EXPECT_EQ(sharing_of(k60).anchored_level, -1);
}

TEST_F(Declared, OneThatExposesBetweenThoseOffersTheBaseRates) {
  add({{30, 1}, 5, false, genlocked, 1.0 / 60, 0, true});
  settle();
  add_genlocked({30, 1}, 1, genlocked);
  settle();
  ASSERT_NEAR(to_ms(phase_of({30, 1})), 16.7, 0.5);
  EXPECT_EQ(sharing_of(k60).anchored_level, 0);
}

TEST_F(Declared, APairThatJoinsInMidShowTakesTheBeat) {
  add_chance_party(undeclared);
  settle();
  add_pair(genlocked);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
}

TEST_F(Declared, FreeRunningCamerasHaveNoSay) {
  add_chance_party(free_running);
  add_pair(undeclared);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
  EXPECT_EQ(sharing_of(k60).findings, BeatFindings{});
}

TEST_F(Declared, ALoneCameraIsBorneOutByAnotherRate) {
  add_chance_party(undeclared);
  add_genlocked(k60, kDistantMachine, genlocked);
  add_genlocked(k50, 1, genlocked);
  settle();
  EXPECT_EQ(splits_within(1min), 0);
  EXPECT_EQ(sharing_of(k50).basis, genlocked);
}

TEST_F(Declared, FalseDeclarationsDoNotTakeTheBeatFromAnUndeclaredParty) {
  add_pair(undeclared);
  add_genlocked(k60, 2);
  add_free(k60, 5, 3ms, 30, genlocked);
  add_free(k60, 6, 9ms, -40, genlocked);
  add_free(k60, 7, -1ms, 80, genlocked);
  settle();
  EXPECT_EQ(splits_within(4min), 0);
}

TEST_F(Declared, ACameraAloneAtItsRateIsDisputedByTheOthers) {
  add_pair(genlocked);
  add_free(k50, 2, 4ms, 60, genlocked);
  settle();
  EXPECT_TRUE(sharing_of(k50).findings.disputed);
  EXPECT_FALSE(sharing_of(k60).findings.disputed);
}

TEST_F(Declared, CamerasSaidToRunFreeAreFoundToKeepStep) {
  add_pair(genlocked);
  add_genlocked(k60, 2, free_running);
  settle();
  EXPECT_FALSE(sharing_of(k60).findings.free_in_step) << "one may, by chance";
  add_genlocked(k60, 3, free_running);
  settle();
  EXPECT_TRUE(sharing_of(k60).findings.free_in_step);
}

}  // namespace
}  // namespace framealign::beat
