#include "testbed/scenario/clock_model.h"

#include <gtest/gtest.h>

#include "testbed/scenario/random.h"

namespace framealign {
namespace {

constexpr TrueTime kOrigin(1000h);

double ppm_at(const ClockModel& clock, Duration since) {
  const TrueTime time = kOrigin + since;
  return to_seconds(clock.machine_time(time + 500ms) - clock.machine_time(time - 500ms) - 1s) * 1e6;
}

TEST(ClockModel, WandersAroundItsDrift) {
  const ClockModel clock({.drift_ppm = 100, .wander_ppm = 2, .wander_period = 400s, .wander_phase = 1}, kOrigin);
  EXPECT_NEAR(ppm_at(clock, 100s), 98, 0.01);
  EXPECT_NEAR(ppm_at(clock, 300s), 102, 0.01);
  EXPECT_NEAR(ppm_at(clock, 400s), 100, 0.02);
}

TEST(ClockModel, ChangesItsDriftEvenly) {
  ClockModel clock({.drift_ppm = -50}, kOrigin);
  clock.change_drift(kOrigin + 10s, 20s, 40);
  EXPECT_NEAR(ppm_at(clock, 5s), -50, 0.01);
  EXPECT_NEAR(ppm_at(clock, 20s), -30, 0.01);
  EXPECT_NEAR(ppm_at(clock, 1h), -10, 0.01);
}

TEST(ClockModel, AWallStepLeavesMachineTimeAlone) {
  ClockModel clock({.offset = 2h, .wall_offset = 100h}, kOrigin);
  clock.step_wall(kOrigin + 5s, -500ms);
  EXPECT_EQ(clock.wall_time(kOrigin + 4s), WallTime(100h + 4s));
  EXPECT_EQ(clock.wall_time(kOrigin + 6s), WallTime(100h + 5500ms));
  EXPECT_EQ(clock.machine_time(kOrigin + 6s), MachineTime(2h + 6s));
}

TEST(ClockModel, FindsTheFirstMomentThatReachesAMachineTime) {
  Random random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    ClockModel clock({.offset = 3h, .drift_ppm = random.between(-1e4, 1e4), .wander_ppm = 5, .wander_phase = 1.3},
                     kOrigin);
    clock.change_drift(kOrigin + 1h, 0s, random.between(-1e4, 1e4));
    const MachineTime wanted(3h + from_seconds(random.between(0, 50'000)));
    const TrueTime found = clock.true_time(wanted);
    ASSERT_GE(clock.machine_time(found), wanted);
    ASSERT_LT(clock.machine_time(found - 1ns), wanted);
  }
}

}  // namespace
}  // namespace framealign
