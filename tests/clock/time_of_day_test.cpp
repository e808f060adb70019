#include "time/clock/time_of_day.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

constexpr ClusterTime kStart{1'800'000'000s};

TEST(TimeOfDay, MapsBothWaysOnceThereIsATimebase) {
  View view;
  EXPECT_FALSE(time_of_day(view, kStart));
  const WallTime wall(kStart.time_since_epoch() - 3h);
  view.day = {{kStart, wall, 250'000}, {kStart + 1h, wall + 2h, 0}};
  EXPECT_LT(std::chrono::abs(*time_of_day(view, kStart + 4s) - (wall + 4001ms)), 2ns);
  EXPECT_LT(std::chrono::abs(*cluster_time_of(view, wall + 4001ms) - (kStart + 4s)), 2ns);
  EXPECT_EQ(time_of_day(view, kStart + 2h), wall + 3h);
  EXPECT_EQ(cluster_time_of(view, wall + 90min), kStart + 1h);
}

}  // namespace
}  // namespace framealign
