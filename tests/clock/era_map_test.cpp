#include "time/clock/era_map.h"

#include <gtest/gtest.h>

#include "time/clock/era_change.h"

namespace framealign {
namespace {

constexpr ClusterTime kStart(1000s);
constexpr WallTime kNoon(500'004h);

class Eras : public testing::Test {
 protected:
  void hear(std::vector<Jump> jumps, std::vector<RunEra> eras = {}) {
    const Manifest manifest{.source = catalog.sources().size() + 1,
                            .version = 1,
                            .machine = "machine",
                            .runs = {{.camera = "cam", .run = 1, .eras = std::move(eras)}},
                            .jumps = std::move(jumps)};
    ASSERT_TRUE(catalog.merge(record_of(manifest)));
    map.follow(catalog, view);
  }

  View view{.era = 3,
            .day = {{kStart + 100s, kNoon + 70s}},
            .day_lines = {{.start = kStart + 100s, .era = 3, .is_fresh_start = true}}};
  Catalog catalog;
  EraMap map;
  Occasion now{3, kStart + 110s, kNoon + 80s};
};

TEST_F(Eras, TwoSourcesThatEachSawOneJumpRelateThreeEras) {
  const std::vector<RunEra> cut_off{{1, {kStart}, kStart + 85s}};
  hear({{2, 3, 20s}});
  EXPECT_FALSE(map.earlier_start(cut_off, now, now.time));
  hear({{1, 2, 10s}});
  EXPECT_EQ(map.earlier_start(cut_off, now, now.time), kStart + 80s);
  const std::vector<RunEra> over_by_then{{1, {kStart}, kStart + 79s}, {3, {kStart + 109s}}};
  EXPECT_FALSE(map.earlier_start(over_by_then, now, now.time));
}

TEST_F(Eras, ARunInAnEraThatIsAheadEndsLater) {
  hear({{3, 4, 1h}});
  EXPECT_EQ(map.later_end(std::vector<RunEra>{{4, {now.time + 1h - 1s}}}, now, now.time), now.time + 1h);
  EXPECT_FALSE(map.later_end(std::vector<RunEra>{{4, {now.time + 1h + 1s}}}, now, now.time));
}

TEST_F(Eras, AnEraThatNoDiskKeptAndNoClockOutlivedIsDatedByItsManifest) {
  const std::vector<RunEra> brief{{2, {kStart + 50s, kNoon + 40s}, kStart + 95s}};
  const Calendar calendar(view, &map);
  EXPECT_NE(calendar.time_of_day(kStart + 51s, 2), kNoon + 41s);
  hear({}, brief);
  EXPECT_EQ(calendar.time_of_day(kStart + 51s, 2), kNoon + 41s);
  EXPECT_EQ(map.earlier_start(brief, now, now.time), kStart + 90s);
}

TEST_F(Eras, AManifestOverrulesAGuessThatIsNearlyRightButNoMeasuredJump) {
  const WallTime by_the_next_era = kNoon + 30s;
  view.day_lines[0].is_fresh_start = false;
  view.skips = {{.era = 1}, {.to = kStart + 100s - kJumpNotice, .length = 10s, .era = 3, .measured = true}};
  const Calendar calendar(view, &map);
  hear({}, {{2, {kStart + 50s, by_the_next_era + 67ms}}});
  EXPECT_EQ(calendar.time_of_day(kStart + 50s, 2), by_the_next_era);

  view.skips.clear();
  view.day = {{kStart + 100s, kNoon + 80s}};
  ++view.version;
  map.follow(catalog, view);
  EXPECT_EQ(calendar.time_of_day(kStart + 50s, 2), by_the_next_era + 67ms);
}

TEST_F(Eras, TheViewDatesAnEraThatItKnows) {
  hear({}, {{3, {kStart + 100s, kNoon}}});
  EXPECT_EQ(Calendar(view, &map).time_of_day(now.time, 3), now.day);
}

}  // namespace
}  // namespace framealign
