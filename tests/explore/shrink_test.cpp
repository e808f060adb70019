#include "testbed/explore/shrink.h"

#include <gmock/gmock.h>

#include "testbed/explore/draw.h"

namespace framealign::sim {
namespace {

TEST(Shrink, OffersOnlySmallerScenariosWithTheSameSeed) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    const Scenario drawn = draw_scenario(seed);
    const std::vector<Scenario> smaller = smaller_scenarios(drawn);
    EXPECT_GT(smaller.size(), drawn.events.size());
    for (const Scenario& scenario : smaller) {
      EXPECT_EQ(scenario.seed, seed);
      EXPECT_TRUE(to_toml(scenario).size() < to_toml(drawn).size() || scenario.duration_s < drawn.duration_s);
    }
  }
}

TEST(Trials, AreReportedInOrderUntilTheCallerHasHadEnough) {
  const Scenario calm = parse_scenario("duration_s = 2\n[[machines]]\ncameras = 1\n[[outputs]]", "calm").value();
  std::vector<uint64_t> reported;
  const auto longest_first = [&](uint64_t n) {
    Scenario scenario = calm;
    scenario.duration_s = n == 0 ? 60 : 2;
    return scenario;
  };
  ASSERT_TRUE(run_trials(10, 3, longest_first, [&](uint64_t n, const Trial& trial) {
    EXPECT_EQ(trial.symptom, "") << trial.detail;
    EXPECT_GT(trial.simulated, n == 0 ? 60s : 2s);
    reported.push_back(n);
    return n < 3;
  }));
  EXPECT_THAT(reported, testing::ElementsAre(0, 1, 2, 3));
}

}  // namespace
}  // namespace framealign::sim
