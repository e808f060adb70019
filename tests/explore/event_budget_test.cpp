#include <gtest/gtest.h>

#include "testbed/explore/draw.h"
#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

TEST(EventBudget, EndsAShowThatNeedsMoreAndNoOther) {
  const Scenario scenario = draw_scenario(15, false);
  const uint64_t needed = simulate(scenario).value().events;
  EXPECT_TRUE(simulate(scenario, {.most_events = needed}).has_value());
  EXPECT_FALSE(simulate(scenario, {.most_events = needed - 1}).has_value());
}

}  // namespace
}  // namespace framealign::sim
