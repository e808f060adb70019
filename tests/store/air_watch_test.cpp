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

// The source sends a frame every 20 ms, and each of `held` holds that many up on their way.
bool is_missed_within_100_ms_after(std::initializer_list<int> held, int frames_before_each = 10) {
  MachineTime now(100s);
  AirWatch watch;
  watch.start(now);
  EntryHeader frame{.run = 1, .rate = {50, 1}, .basis = Basis::measured};
  const auto arrive = [&](int frames, Duration spacing) {
    for (; frames > 0; --frames, ++frame.index, frame.capture += 20ms) watch.note_frame(frame, now += spacing);
  };
  arrive(150, 20ms);
  for (const int frames : held) {
    arrive(frames_before_each, 20ms);
    now += frames * 20ms;
    arrive(frames, 0ms);
    arrive(10, 20ms);
  }
  return watch.is_silent(now + 100ms);
}

TEST(AirWatch, APauseOfThePathIsUsualOnlyIfItRecurs) {
  EXPECT_TRUE(is_missed_within_100_ms_after({15}));
  EXPECT_FALSE(is_missed_within_100_ms_after({15, 15}));
  EXPECT_FALSE(is_missed_within_100_ms_after({15, 15}, 100));
}

TEST(AirWatch, APauseFromBeforeALongSilenceDoesNotRecurInIt) {
  EXPECT_TRUE(is_missed_within_100_ms_after({15, 250}, 60));
}

}  // namespace
}  // namespace framealign
