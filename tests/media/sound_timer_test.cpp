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
