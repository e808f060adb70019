#include <gtest/gtest.h>

#include "media/timing/cadence.h"

namespace framealign::media {
namespace {

TEST(Cadence, AStepOfTheTimeOfDayDoesNotChangeThePeriod) {
  constexpr Duration kPeriod = 16'667us;
  for (const Duration step : {-12ms, -8ms, 4ms}) {
    Cadence cadence;
    for (int frame = 0; frame < 400; ++frame) {
      const Duration captured = 1h + frame * kPeriod;
      const bool is_near_the_step = frame > 194 && frame < 202;
      cadence.add(TimelineTime(captured + (frame >= 200 ? step : 0ns)),
                  is_near_the_step ? std::nullopt : std::optional(MachineTime(captured)));
      if (frame < 202) continue;
      ASSERT_EQ(cadence.read(32, 1500ms).value_or(Cadence::Reading{}).period, kPeriod) << frame;
      ASSERT_TRUE(cadence.keeps_to(kPeriod, 192)) << frame;
    }
  }
}

}  // namespace
}  // namespace framealign::media
