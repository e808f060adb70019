#include "media/timing/sound_timer.h"

#include <gtest/gtest.h>

#include "io/harness.h"

namespace framealign::media {
namespace {

using namespace framealign::testing;

constexpr FrameRate kRate{50, 1};

TEST(SoundTimer, SoundIsTimelyAgainAfterAStepThatIsNoJumpToThePicture) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  SoundTimer timer(stamps, {.declared_delay = 20ms});
  const MachineTime origin(1h);
  int timely = 0;
  for (int number = 0; number < 750; ++number) {
    const MachineTime capture = origin + number * kRate.period();
    const TimelineTime pts(1s + number * kRate.period() - (number >= 250 ? 300ms : 0ms));
    timer.add(1, {.timing = {.pts = pts}, .arrival = {capture + 20ms}, .stated_rate = kRate}, false);
    timer.follow({.pts = pts, .time = capture, .since = origin});
    for (const SoundTimer::Timed& timed : timer.take(capture + 20ms))
      timely += number >= 500 && timed.time.doubt.empty() && timed.time.time == capture ? 1 : 0;
  }
  EXPECT_EQ(timely, 250);
}

// ffmpeg's muxer gives up waiting for a picture after 10 s, and from then on holds the sound for that long.
TEST(SoundTimer, SoundThatAMuxerHoldsThroughALongStillKeepsItsTime) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, false);
  SoundTimer timer(stamps, {.declared_delay = 20ms});
  const MachineTime origin(1h);
  int placed = 0;
  for (int number = 0; number < 3000; ++number) {
    const TimelineTime pts(number * kRate.period());
    const MachineTime arrival = origin + pts.time_since_epoch() + (number < 100 ? 20ms : 10'040ms);
    timer.add(1, {.timing = {.pts = pts}, .arrival = {arrival}, .stated_rate = kRate}, number >= 250);
    if (number < 100) timer.follow({.pts = pts, .time = arrival - 20ms, .since = origin});
    for (const auto& [track, frame, time] : timer.take(arrival)) {
      EXPECT_EQ(time.doubt, "");
      placed += std::chrono::abs(time.time - origin - frame.timing.pts.time_since_epoch()) < 1ms ? 1 : 0;
    }
  }
  EXPECT_GT(placed, 2980);
}

TEST(SoundTimer, SoundBesideAPictureIsOnlyAssumedToKeepTimeUnlessItIsDeclaredLocked) {
  const auto host = must(RealHost::create());
  for (const bool is_locked : {false, true}) {
    for (const bool is_alone : {false, true}) {
      StampReader stamps(*host, true);
      SoundTimer timer(stamps, {.locked_sound = is_locked});
      const MachineTime now = host->now();
      if (!is_alone) timer.follow({.time = now, .since = now});
      const Timing timing{.stamp = {.reading = read_clock(SenderClock::wall)}};
      timer.add(1, {.timing = timing, .arrival = {now + 100ms}, .stated_rate = kRate}, is_alone);
      const Captured time = timer.take(now + 100ms).at(0).time;
      EXPECT_EQ(time.doubt, "");
      EXPECT_EQ(time.assumption.empty(), is_locked || is_alone);
    }
  }
}

TEST(StampReader, AnOldStampIsBelievedOnlyIfTheFrameBeforeLeadsToIt) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, true);
  const MachineTime origin = host->now();
  const Duration time_of_day = read_clock(SenderClock::wall);
  const auto read = [&](Duration captured, Duration arrived) {
    return stamps.read({.timing = {.stamp = {.reading = time_of_day + captured}}, .arrival = {origin + arrived}}, true);
  };
  EXPECT_NE(read(0s, 30s).doubt, "");
  EXPECT_EQ(read(30s, 30s + 100ms).doubt, "");
  // An encoder that keeps one frame in hand, and a slide each minute.
  for (Duration captured = 30s + 33ms; captured < 10min; captured += 1min) {
    const Captured time = read(captured, captured + 1min);
    EXPECT_EQ(time.doubt, "");
    EXPECT_LT(std::chrono::abs(time.time - origin - captured), 5ms);
  }
  EXPECT_NE(read(15min, 16min).doubt, "");
}

TEST(SoundTimer, AnEncoderThatRestartsWithALongerDelayHasNotFallenBehind) {
  const auto host = must(RealHost::create());
  StampReader stamps(*host, true);
  SoundTimer timer(stamps, {});
  const MachineTime origin = host->now();
  const Duration time_of_day = read_clock(SenderClock::wall);
  int vouched_for = 0;
  for (int number = 0; number < 500; ++number) {
    const bool restarted = number >= 200;
    const Duration since = number * kRate.period() + (restarted ? 1s : 0s);
    const MachineTime arrival = origin + since + (restarted ? 520ms : 500ms);
    const Timing timing{.pts = TimelineTime(since), .stamp = {.reading = time_of_day + since}};
    timer.add(1, {.timing = timing, .arrival = {arrival}, .stated_rate = kRate}, true);
    for (const SoundTimer::Timed& timed : timer.take(arrival)) vouched_for += timed.time.doubt.empty() ? 1 : 0;
  }
  EXPECT_EQ(vouched_for, 500);
}

}  // namespace
}  // namespace framealign::media
