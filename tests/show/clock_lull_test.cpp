#include "agent/uplink/clock_lull.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

// For how much of the span the backlog is held back.
Duration run(ClockLull& lull, MachineTime& now, Duration bound, Duration span) {
  Duration held{};
  for (const MachineTime end = now + span; now < end; now += 50ms) {
    lull.update(ClockReading{.bound = bound, .certified = bound < 2ms}, true, now);
    held += lull.is_on() ? 50ms : 0ms;
  }
  return held;
}

TEST(ClockLull, LastsUntilAFixButDoesNotStopTheBacklog) {
  ClockLull lull;
  MachineTime now;
  EXPECT_EQ(run(lull, now, 20ms, 60s), 0s) << "it has never locked";
  EXPECT_EQ(run(lull, now, 400us, 60s), 0s);
  EXPECT_EQ(run(lull, now, 1ms, 3s), 3s);
  EXPECT_EQ(run(lull, now, 500us, 10s), 0s);
  EXPECT_EQ(run(lull, now, 3ms, 100s), 20s);
}

}  // namespace
}  // namespace framealign
