#include <gtest/gtest.h>

#include "testbed/drill/reference_clock.h"
#include "testbed/scenario/random.h"

namespace framealign::drill {
namespace {

TEST(ReferenceFit, FollowsADriftingClockPastOneWayQueuesWithoutAJump) {
  const TrueLine reference{0s, TrueTime(1000h), 80e-6};
  TrueLine line{0s, TrueTime(1000h + 2ms), 0};
  ReferenceFit fit;
  Random random(1);
  for (Duration raw = 1s; raw <= 120s; raw += 1s) {
    const Duration error = reference.at(raw - 500ms) - line.at(raw - 500ms);
    const Duration queue = random.chance(0.5) ? from_ms(random.between(2, 9)) : 0ms;
    const TrueLine next = fit.steer(line, raw, {error - 500us, error + 500us + queue});
    EXPECT_EQ(next.at(raw), line.at(raw));
    line = next;
    if (raw > 30s) {
      EXPECT_LT(std::chrono::abs(reference.at(raw) - line.at(raw)), 50us);
    }
  }
}

TEST(ReferenceLimits, BoundTheErrorByTheFartherOne) { EXPECT_EQ((ReferenceLimits{-700us, 300us}.bound()), 700us); }

}  // namespace
}  // namespace framealign::drill
