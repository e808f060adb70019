#include "playout/barrier/supply/transit.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

constexpr MachineTime kStart(100s);

TEST(Transit, TellsAWaitFromStampsThatWrapOrGoBack) {
  Transit transit;
  EXPECT_EQ(transit.extra_time_of(UINT32_MAX - 9, kStart), 0ns);
  EXPECT_NEAR(to_ms(transit.extra_time_of(10, kStart + 50ms)), 30, 0.1);
  EXPECT_NEAR(to_ms(transit.extra_time_of(UINT32_MAX, kStart + 59ms)), 50, 0.1);  // notices had passed it
  EXPECT_EQ(transit.extra_time_of(90, kStart + 100ms), 0ns);
}

TEST(Transit, TakesNoDriftForAWait) {
  Transit transit;
  for (SendStamp second = 1; second < 3600; ++second)
    ASSERT_EQ(transit.extra_time_of(second * 1000, kStart + second * (1s + 500us)), 0ns);
}

TEST(Transit, LearnsThatItsFirstMessageHadWaited) {
  Transit transit;
  transit.extra_time_of(1000, kStart + 200ms);
  EXPECT_EQ(transit.extra_time_of(1300, kStart + 300ms), 0ns);
  EXPECT_NEAR(to_ms(transit.extra_time_of(1400, kStart + 440ms)), 40, 0.2);
}

TEST(Transit, TakesNoWaitFromAStoreThatStampsNothing) {
  Transit transit;
  transit.extra_time_of(kNoStamp, kStart);
  EXPECT_EQ(transit.extra_time_of(kNoStamp, kStart + 1s), 0ns);
  EXPECT_FALSE(transit.is_known());
}

}  // namespace
}  // namespace framealign
