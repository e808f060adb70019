#include "playout/barrier/live/auto_delay.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

void pass_second(SteadyAge& age, uint32_t age_ms, bool key) {
  age.observe({.age_us = age_ms * 1000, .key = key});
  age.next_second(true);
}

TEST(SteadyAge, LeavesRoomForRareKeyframesThatAreAlwaysSlow) {
  SteadyAge age;
  for (int second = 0; second < 30; ++second) pass_second(age, second % 5 == 0 ? 250 : 20, second % 5 == 0);
  EXPECT_EQ(age.value(), 250ms);
}

TEST(SteadyAge, LeavesOutAKeyframeThatWasInAStall) {
  SteadyAge age;
  for (int second = 0; second < 3; ++second) pass_second(age, 20, false);
  for (const uint32_t keyframe_ms : {900U, 20U, 20U, 900U}) {
    pass_second(age, keyframe_ms, true);
    EXPECT_EQ(age.value(), 20ms);
  }
}

}  // namespace
}  // namespace framealign
