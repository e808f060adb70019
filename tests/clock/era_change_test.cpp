#include "time/clock/era_change.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

constexpr ClusterTime kStart{1000h};

// Each era lasts this long, and the next begins 10 s above its end.
std::vector<Skip> skips_of_eras(Duration lifetime) {
  std::vector<Skip> skips;
  for (uint32_t era = 2; era < 60; ++era) {
    const Skip skip{kStart + (era - 2) * (lifetime + 10s), 10s, era, false, 10s};
    merge_skips(skips, {&skip, 1});
  }
  return skips;
}

TEST(Skips, ARunOfBriefErasKeepsTheEndOfTheOneBefore) {
  for (const Duration lifetime : {500ms, 4000ms}) {
    std::vector<Skip> skips = skips_of_eras(lifetime);
    ASSERT_EQ(skips.size(), kMaxSkips);
    EXPECT_EQ(skips.front().to - most_of(skips.front()), kStart - 10s);
    const Skip again{kStart, 10s, 2, false, 10s};
    EXPECT_FALSE(merge_skips(skips, {&again, 1}));
  }
}

TEST(Skips, AnEraThatNeverTookOverIsTheBriefestOfAll) {
  const std::vector<Skip> skips = skips_of_eras(-500ms);
  EXPECT_EQ(skips.front().to - most_of(skips.front()), kStart - 10s);
}

TEST(Skips, LongErasAreForgottenOldestFirstAndLoseNoFrame) {
  const std::vector<Skip> skips = skips_of_eras(1min);
  EXPECT_EQ(skips.front().era, 60 - kMaxSkips);
  for (const Skip& skip : skips) EXPECT_EQ(most_of(skip), 10s);
}

}  // namespace
}  // namespace framealign
