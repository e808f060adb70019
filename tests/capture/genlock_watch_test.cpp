#include "agent/capture/genlock_watch.h"

#include <gtest/gtest.h>

#include "time/beat/grid.h"

namespace framealign {
namespace {

using enum GenlockFinding;

constexpr ClusterTime kTick{1'800'000'000s};
constexpr FrameRate kRate{60, 1};

class Watch : public testing::Test {
 protected:
  Watch() {
    const uint64_t family = beat::tempo_of(kRate).family;
    view_.beats = {{.family = family, .segments = {{.origin = kTick, .period = family}}}};
    view_.sharing = {{.family = family}};
  }

  GenlockFinding after(Duration span, Genlock declared, Duration lateness, Duration bound = 600us) {
    GenlockFinding finding = none;
    for (const MachineTime end = now_ + span; now_ < end; now_ += 200ms) {
      finding = watch_.look(view_, {kRate, kTick + lateness, bound, declared}, now_);
    }
    return finding;
  }
  BeatFindings& findings() { return view_.sharing[0].findings; }

 private:
  View view_;
  GenlockWatch watch_;
  MachineTime now_{1h};
};

TEST_F(Watch, AGenlockedCameraThatStaysOffTheBeatIsContradictedUntilItHasLongBeenBack) {
  EXPECT_EQ(after(5s, Genlock::genlocked, 5ms), none);
  EXPECT_EQ(after(5s, Genlock::genlocked, 5ms), contradicted);
  EXPECT_EQ(after(50s, Genlock::genlocked, 0ms), contradicted);
  EXPECT_EQ(after(20s, Genlock::genlocked, 0ms), none);
}

TEST_F(Watch, WhatItsClockOrADoubtfulBeatExplainsIsNoContradiction) {
  EXPECT_EQ(after(1min, Genlock::genlocked, 3ms, 3ms), none);
  findings().in_doubt = true;
  EXPECT_EQ(after(1min, Genlock::genlocked, 5ms), none);
}

TEST_F(Watch, ADisputedCameraIsContradictedThoughTheBeatFollowsIt) {
  findings().disputed = true;
  EXPECT_EQ(after(10s, Genlock::genlocked, 0ms), contradicted);
}

TEST_F(Watch, AFreeCameraOnTheBeatIsContradictedOnlyIfChanceDoesNotExplainIt) {
  EXPECT_EQ(after(1min, Genlock::free_running, 0ms), none);
  findings().free_in_step = true;
  EXPECT_EQ(after(1min, Genlock::free_running, 5ms), none);
  EXPECT_EQ(after(10s, Genlock::free_running, 0ms), contradicted);
}

TEST_F(Watch, AnUndeclaredCameraIsInDoubtWhileItsBeatIs) {
  EXPECT_EQ(after(1min, Genlock::undeclared, 5ms), none);
  findings().in_doubt = true;
  EXPECT_EQ(after(1s, Genlock::undeclared, 5ms), in_doubt);
}

}  // namespace
}  // namespace framealign
