#include "time/clock/time_of_day.h"

#include <gtest/gtest.h>

#include "time/clock/era_change.h"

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

TEST(TimeOfDay, APastTimeIsFoundBeforeAClockThatWasSlow) {
  const ClusterTime start(1000h);
  const WallTime wall(500'000h);
  View view{.day = {{start, wall}, {start + 10min, wall + 10min - 1h}}};
  EXPECT_EQ(cluster_time_of(view, wall + 5min, start + 11min), start + 5min);
  view.day.push_back({start + 12min, wall + 12min});
  EXPECT_EQ(cluster_time_of(view, wall + 5min), start + 5min);
}

TEST(TimeOfDay, ATimeToComeIsNotLookedForInASkip) {
  const ClusterTime start(1000h);
  const WallTime wall(500'000h);
  const View view{.day = {{start, wall}, {start + 71s, wall + 61s}}, .skips = {{start + 70s, 10s, 2, true}}};
  EXPECT_EQ(cluster_time_of(view, wall + 60s, start + 72s), start + 60s);
  EXPECT_EQ(cluster_time_of(view, wall + 65s, start + 72s), start + 75s);
}

TEST(TimeOfDay, AFrameThatCoastedIntoTheSkippedTimeKeepsItsOwnErasLine) {
  const WallTime wall(500'000h);
  const View view{.day = {{kStart, wall}, {kStart + 71s, wall + 61s}},
                  .day_lines = {{kStart, kStart, kStart, 1, true}, {kStart + 71s, kStart + 65s, kStart, 1016}}};
  EXPECT_EQ(time_of_day(view, kStart + 68s, 1), wall + 68s);
  EXPECT_EQ(time_of_day(view, kStart + 68s, 2), wall + 68s);  // a branch of it
  EXPECT_EQ(time_of_day(view, kStart + 68s, 1016), wall + 58s);
  EXPECT_EQ(time_of_day(view, kStart + 68s), wall + 58s);
}

TEST(TimeOfDay, SoDoesOneThatCoastedPastTheNextErasStart) {
  const WallTime wall(500'000h);
  const View view{.day = {{kStart, wall}, {kStart + 71s, wall + 61s}, {kStart + 91s, wall + 71s}},
                  .skips = {{kStart + 70s, 10s, 1016, true}, {kStart + 90s, 10s, 1032, true}},
                  .day_lines = {{kStart, kStart, kStart, 1, true},
                                {kStart + 71s, kStart + 65s, kStart, 1016},
                                {kStart + 91s, kStart + 85s, kStart, 1032}}};
  for (const Duration since : {80s, 88s, 120s}) {
    EXPECT_EQ(time_of_day(view, kStart + since, 1), wall + since);
    EXPECT_EQ(time_of_day(view, kStart + since, 2), wall + since);  // a branch of it
    EXPECT_EQ(time_of_day(view, kStart + since, 1016), wall + since - 10s);
  }
  EXPECT_EQ(time_of_day(view, kStart + 120s, 1032), wall + 100s);
  EXPECT_EQ(time_of_day(view, kStart + 120s), wall + 100s);
}

TEST(TimeOfDay, AnEraWhoseLineIsLostIsDatedFromTheJumpThatEndedIt) {
  const WallTime wall(500'000h);
  View view{.day = {{kStart, wall}, {kStart + 91s, wall + 71s}},
            .skips = {stand_in_skip(1016, kStart + 60s, kStart + 80s), {kStart + 90s, 10s, 1032, true}},
            .day_lines = {{kStart, kStart, kStart, 1, true}, {kStart + 91s, kStart + 85s, kStart, 1032}}};
  EXPECT_EQ(time_of_day(view, kStart + 80s, 1016), wall + 70s);
  EXPECT_EQ(time_of_day(view, kStart + 80s, 1017), wall + 70s);  // a branch of it
  EXPECT_EQ(time_of_day(view, kStart + 50s, 1), wall + 50s);
  EXPECT_EQ(time_of_day(view, kStart + 88s, 1032), wall + 68s);

  // After a night that no clock measured, the next line says nothing.
  view.skips.back().measured = false;
  EXPECT_EQ(time_of_day(view, kStart + 80s, 1016), wall + 70s);
  view.day.back().wall += 8h;
  EXPECT_LE(time_of_day(view, kStart + 80s, 1016), wall + 80s);
}

TEST(TimeOfDay, ARewindCountsASkipOnceThoughALaterMeasurementSpansIt) {
  View view{.skips = {{kStart + 28s, 10s, 2, true}, {kStart + 44s, 10s, 3, true}}};
  EXPECT_EQ(rewound(view, kStart + 47s, 12s), kStart + 15s);
  view.skips.back().length = 20s;
  EXPECT_EQ(rewound(view, kStart + 47s, 12s), kStart + 15s);
  EXPECT_EQ(rewound(view, kStart + 47s, 6s), kStart + 21s);
}

TEST(TimeOfDay, ARewindCountsTheJumpsThatTheListOfSkipsHasNoRoomFor) {
  const WallTime wall(500'000h);
  View view{.day = {{kStart, wall}}};
  view.day_lines = {{.start = kStart, .era = 1}};
  constexpr uint32_t kJumps = 2 * kMaxSkips;
  for (uint32_t jump = 1; jump <= kJumps; ++jump) {
    const ClusterTime start = kStart + jump * 15s;
    const uint32_t era = kFirstFreshEra + (jump * kEraStride);
    merge_skips(view.skips, std::vector<Skip>{{start - kJumpNotice, 10s, era, true}});
    view.day.push_back({start, wall + jump * 5s});
    view.day_lines.push_back({.start = start, .era = era});
  }
  for (uint32_t back = 0; back <= kJumps; ++back)
    EXPECT_EQ(rewound(view, kStart + kJumps * 15s + 2s, back * 5s), kStart + (kJumps - back) * 15s + 2s) << back;
}

}  // namespace
}  // namespace framealign
