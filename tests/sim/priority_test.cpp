#include <gtest/gtest.h>

#include "support/checkout.h"
#include "testbed/sim/simulation.h"

namespace framealign::sim {
namespace {

Scenario shortage(const std::string& name) {
  return load_scenario(in_checkout("scenarios/shortage") / (name + ".toml")).value();
}

// The checker excuses the previews, so the timely frames are the switchers'.
TEST(Priority, ASwitcherLosesNothingWhilePreviewsAreShed) {
  for (const char* name : {"switcher-outranks-previews", "node-dies-at-peak-load"}) {
    const Outcome outcome = simulate(shortage(name)).value();
    const Figures& figures = outcome.verdict.figures;
    EXPECT_TRUE(outcome.verdict.held()) << outcome.text();
    EXPECT_GT(figures.timely.whole, 25'000) << name;
    EXPECT_EQ(figures.timely.part, figures.timely.whole) << name;
    EXPECT_EQ(figures.recorded.part, figures.recorded.whole) << name;
    EXPECT_GT(figures.gap_frames.at("shed"), 5'000) << name;
    EXPECT_GT(figures.delivered.fraction(), 0.5) << name;
  }
}

TEST(Priority, AmongEqualsNobodyIsExcused) {
  Scenario scenario = shortage("switcher-outranks-previews");
  scenario.duration_s = 12;
  scenario.outputs[0].priority = 0;
  EXPECT_GT(simulate(scenario).value().verdict.count(Breach::withheld), 0);
}

}  // namespace
}  // namespace framealign::sim
