#include "agent/capture/stamper.h"
#include "capture/bench.h"

namespace framealign::test {
namespace {

class Suspend : public ::testing::Test {
 protected:
  static constexpr Duration kSleep = 20s;

  Suspend() {
    host.run_until(slept_at);
    stamp(slept_at - 900ms);
    host.suspended = clock.error = kSleep;
    clock.answered = clock.certified = false;
  }

  EntryHeader stamp(MachineTime captured) {
    EntryHeader header{.rate = {60, 1}};
    stamper.stamp(header, {.moment = {captured}}, host.now(), host.now());
    return header;
  }

  Duration error_of(const EntryHeader& header, MachineTime captured) const {
    return std::chrono::abs(header.capture - ScriptedClock::truth(captured) - (captured > slept_at ? kSleep : 0s));
  }

  ManualHost host;
  ScriptedClock clock;
  WakingClock waking_clock{host, clock};
  View view = view_with_a_beat();
  EraViews views{view};
  Stamper stamper{waking_clock, views};
  MachineTime slept_at = host.now() + 5s;
};

TEST_F(Suspend, FramesAreDatedByTheSleepUntilANodeAnswers) {
  for (const Duration awake : {1ms, 20ms, 100ms, 40'000ms}) {
    host.run_until(slept_at + awake);
    const EntryHeader header = stamp(host.now());
    EXPECT_EQ(header.kind, EntryKind::unsynced);
    EXPECT_LT(error_of(header, host.now()), 1ms);
  }
}

TEST_F(Suspend, AFrameThatWasInTheEncoderIsDatedBeforeIt) {
  host.run_until(slept_at + 1s);
  clock.answered = true;
  EXPECT_LT(error_of(stamp(slept_at - 500ms), slept_at - 500ms), 1ms);
}

TEST_F(Suspend, AGuessGivesWayToABetterOne) {
  host.run_until(slept_at + 10s);
  const CaptureTime capture{.moment = {host.now()}};
  EntryHeader header = stamp(host.now());
  clock.answered = true;
  clock.bound = 8ms;
  Stamper(waking_clock, views).stamp_again(header, &capture, ClusterTime::max());
  EXPECT_EQ(header.bound_us, 8000U);
}

}  // namespace
}  // namespace framealign::test
