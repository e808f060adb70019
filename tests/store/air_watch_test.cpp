#include "node/store/index/air_watch.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

TEST(AirWatch, ADeadEncodersLastPictureDoesNotEndItsSilence) {
  const EntryHeader frame{.rate = {25, 1}};
  MachineTime now(100s);
  AirWatch watch;
  watch.start(now);
  for (int each = 0; each < 100; ++each) watch.note_frame(frame, now += 40ms);
  EXPECT_FALSE(watch.is_silent(now + 40ms));
  watch.note_frame(frame, now += 200ms);
  EXPECT_TRUE(watch.is_silent(now));
  EXPECT_TRUE(watch.is_silent(now + 100ms));
  watch.note_frame(frame, now += 110ms);
  EXPECT_FALSE(watch.is_silent(now + 200ms));
}

TEST(AirWatch, NorDoesTheRestOfAGopAfterACrash) {
  MachineTime now(100s);
  AirWatch watch;
  watch.start(now);
  for (uint64_t index = 0; index < 100; ++index) watch.note_frame({.run = 1, .index = index}, now += 16ms);
  for (uint64_t index = 0; index < 10; ++index) watch.note_frame({.run = 2, .index = index}, now += 16ms);
  EXPECT_TRUE(watch.is_silent(now));
  watch.note_frame({.run = 2, .index = 10, .key = true}, now += 16ms);
  EXPECT_FALSE(watch.is_silent(now));
}

TEST(AirWatch, AStoreThatStandsInForAnotherMissesTheSourceAsSoon) {
  for (const Duration idle : {20ms, 5000ms}) {
    MachineTime now(100s);
    AirWatch watch;
    watch.start(now);
    now += idle;
    for (uint64_t index = 100; index < 110; ++index) watch.note_frame({.run = 1, .index = index}, now += 16ms);
    EXPECT_FALSE(watch.is_silent(now + 16ms));
    EXPECT_TRUE(watch.is_silent(now + 60ms));
  }
}

}  // namespace
}  // namespace framealign
