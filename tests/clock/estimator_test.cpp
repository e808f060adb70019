#include <gtest/gtest.h>

#include <random>

#include "clock/study/network.h"
#include "clock/study/trial.h"
#include "time/clock/path.h"

namespace framealign::study {
namespace {

std::vector<std::string> names_with_targets() {
  std::vector<std::string> names;
  for (const Condition& condition : all_conditions()) {
    if (condition.target) names.push_back(condition.name);
  }
  return names;
}

std::string test_name(const testing::TestParamInfo<std::string>& info) {
  std::string name = info.param;
  std::ranges::replace_if(name, [](char letter) { return std::isalnum(letter) == 0; }, '_');
  return name;
}

bool shows_step(double node_bound) {
  constexpr double kStep = 2.5 * timing::kMs;
  timing::Path path;
  for (int second = 0; second < 12; ++second) {
    const double time = second;
    const double offset = second < 9 ? 0 : kStep;
    path.add(
        {.leg = {timing::Point{time, 0.01 + offset}, timing::Point{time, 0.01 - offset}}, .node_bound = node_bound});
    path.end_second({.time = time});
  }
  return path.shows_clock_step(0);
}

TEST(ClockStep, IsNotWhatTheNodesOwnErrorsExplain) {
  EXPECT_TRUE(shows_step(0.1 * timing::kMs));
  EXPECT_FALSE(shows_step(1.5 * timing::kMs));
}

using Estimator = testing::TestWithParam<std::string>;

// `clock_study` runs the same on 200 seeds.
TEST_P(Estimator, MeetsItsTarget) {
  const Condition condition = condition_named(GetParam());
  Score score = run_trial(condition, 1000);
  score.add(run_trial(condition, 1001));
  EXPECT_TRUE(score.meets(*condition.target))
      << "error " << score.error_ms << " ms, on " << score.on_share() << ", outside " << score.out_of_bound_seeds;
}

INSTANTIATE_TEST_SUITE_P(, Estimator, testing::ValuesIn(names_with_targets()), test_name);

TEST(Squeeze, ARangeThatWasLedAstrayIsNotCertifiedAsALimitClosesIn) {
  constexpr uint64_t kSeedThatCertifiedTwelveMs = 50103;
  EXPECT_LT(run_trial(condition_named("both step, 100 ppm at 0 s"), kSeedThatCertifiedTwelveMs).error_ms, 4);
}

TEST(BlurredFloors, DoNotPutTheTruthOutsideTheBound) {
  constexpr uint64_t kSeedThatWasOneMsOutside = 90023;
  EXPECT_EQ(run_trial(condition_named("both bell"), kSeedThatWasOneMsOutside).out_of_bound_seeds, 0);
}

// A young clock meets queues, in which the downlink has no jitter for four seconds, but one small step.
timing::RoundTrip trip_with_a_quiet_spell(Duration time, Duration step, std::mt19937& random) {
  const auto queue = [&] { return from_ms(std::uniform_real_distribution(0.0, 5.0)(random)); };
  const bool has_floors = time > 4s && time < 12s;
  const bool in_spell = time > 8s && time < 12s;
  const Duration up = 600us + (time > 4s ? queue() : 0ms) + (has_floors ? 3ms : 0ms);
  Duration down = 600us + (time > 4s && !in_spell ? queue() : 0ms) + (has_floors ? 1ms : 0ms);
  if (in_spell && time > 9s) down += step;
  const ClusterTime answered(1h + time + up);
  return {MachineTime(time), answered, answered, MachineTime(time + up + down)};
}

TEST(ShortQuietSpell, LeavesNoFalseRateBehind) {
  std::mt19937 random(1);
  for (Duration step = -800us; step < 800us; step += 20us) {
    timing::Estimator estimator({}, trip_with_a_quiet_spell(0s, step, random));
    for (Duration time = 20ms; time < 40s; time += 20ms) {
      if (time % 1s == 0s) estimator.end_second(MachineTime(time));
      const timing::Estimate estimate = estimator.at(MachineTime(time));
      ASSERT_LE(to_ms(abs(estimate.time - ClusterTime(1h + time))), to_ms(estimate.bound))
          << "at " << to_seconds(time) << " s, after a step of " << to_ms(step) << " ms";
      estimator.add(trip_with_a_quiet_spell(time, step, random));
    }
  }
}

TEST(LongSilence, IsTimedThroughoutAsTightlyAsItsTwoEndsAllow) {
  const auto trip_at = [](Duration time) {
    const ClusterTime answered(1h + time + 100us);
    return timing::RoundTrip{MachineTime(time), answered, answered, MachineTime(time + 200us)};
  };
  timing::Estimator estimator({}, trip_at(0s));
  for (Duration time = 100ms; time < 153s; time += 100ms) {
    if (time % 1s == 0s) estimator.end_second(MachineTime(time));
    if (time < 30s || time > 150s) estimator.add(trip_at(time));
  }
  for (Duration time = 30s; time < 150s; time += 100ms) {
    const timing::Estimate estimate = estimator.at(MachineTime(time));
    ASSERT_TRUE(estimate.certified) << to_seconds(time);
    ASSERT_LT(to_ms(estimate.bound), 1) << to_seconds(time);
  }
}

// The cluster's time begins to gain while the uplink has a queue, so the one limit that it overtakes is never renewed.
TEST(Slew, BehindAOneWayQueueStaysWithinTheBound) {
  constexpr Duration kBegins = 60s;
  const auto truth = [&](Duration time) {
    return ClusterTime(1h + time + from_seconds(timing::kSlew * to_seconds(std::max(time - kBegins, 0ns))));
  };
  const auto trip_at = [&](Duration time) {
    const Duration up = time < kBegins ? 100us : 3ms + time % 1700ms / 400;
    return timing::RoundTrip{MachineTime(time), truth(time + up), truth(time + up), MachineTime(time + up + 100us)};
  };
  timing::Estimator estimator({}, trip_at(0s));
  for (Duration time = 20ms; time < kBegins + 10s; time += 20ms) {
    if (time % 1s == 0s) estimator.end_second(MachineTime(time));
    const timing::Estimate estimate = estimator.at(MachineTime(time));
    ASSERT_TRUE(estimate.certified) << to_seconds(time);
    ASSERT_LE(to_ms(truth(time) - estimate.time), to_ms(std::min(estimate.bound, estimate.most_after)))
        << to_seconds(time);
    estimator.add(trip_at(time));
  }
}

// The two conditions give the very same stamps, so no estimator can stay on air in one and be right in the other.
void expect_twins(const Condition& broken, Condition healthy, double change_ppm) {
  constexpr uint64_t kSeedWithFallingRate = 1;
  healthy.change_ppm = change_ppm;
  healthy.change_at_s = 0;
  healthy.change_for_s = 0.001;
  const auto one = Network::draw(broken, kSeedWithFallingRate);
  const auto other = Network::draw(healthy, kSeedWithFallingRate);
  for (int second = 0; second < 3600; ++second) {
    const auto first = one->probe(second);
    const auto twin = other->probe(second);
    ASSERT_LT(abs(first->received - twin->received), 10us);
    ASSERT_LT(abs(first->returned - twin->returned), 10us);
  }
  EXPECT_GT(abs(one->true_time(3600) - other->true_time(3600)), 7ms);
}

// The cluster's time is an hour and `ahead` past the machine's.
timing::RoundTrip trip_over(Duration time, Duration up, Duration down, Duration ahead) {
  const ClusterTime answered(1h + time + ahead + up);
  return {MachineTime(time), answered, answered, MachineTime(time + up + down)};
}

TEST(Twins, AOneWayQueueFromTheStartLooksLikeALongerPathUnlessTheRoundTripIsDeclared) {
  const auto queued = [](Duration time) { return trip_over(time, 20ms + 12ms, 20ms, 0ms); };
  const auto longer = [](Duration time) { return trip_over(time, 26ms, 26ms, 6ms); };
  timing::Estimator learns(1ms, queued(0s));
  timing::Estimator is_told(1ms, queued(0s), {timing::IdleRoundTrip(40ms)});
  for (Duration time = 20ms; time < 20s; time += 20ms) {
    ASSERT_EQ(queued(time).received, longer(time).received);
    ASSERT_EQ(queued(time).returned, longer(time).returned);
    for (timing::Estimator* estimator : {&learns, &is_told}) {
      if (time % 1s == 0s) estimator->end_second(MachineTime(time + 40ms));
      estimator->add(queued(time));
    }
  }
  const timing::Estimate learned = learns.at(MachineTime(20s));
  EXPECT_TRUE(learned.certified);
  EXPECT_NEAR(to_ms(learned.time - ClusterTime(1h + 20s)), 6, 0.5) << "which is right on the longer path";
  EXPECT_FALSE(is_told.at(MachineTime(20s)).certified);
}

// Both directions begin to queue. In one case the hosts slew the two clocks apart just then, and in the other the
// queues shift by as much, which is well within what they vary by.
TEST(Twins, ASuddenChangeOfRateBehindAQueueLooksLikeQueuesThatShift) {
  constexpr Duration kBegins = 60s;
  const auto gained = [&](Duration time) { return std::max(time - kBegins, 0ns) / 5000; };
  const auto queue = [&](Duration time, Duration cycle) { return time < kBegins ? 550us : 6ms + time % cycle / 200; };
  const auto slewed = [&](Duration time) {
    return trip_over(time, queue(time, 1700ms), queue(time, 1100ms), gained(time));
  };
  const auto steady = [&](Duration time) {
    return trip_over(time, queue(time, 1700ms) + gained(time), queue(time, 1100ms) - gained(time), 0ns);
  };
  timing::Estimator estimator({}, steady(0s));
  Duration beyond_bound = Duration::min();
  for (Duration time = 20ms; time < kBegins + 15s; time += 20ms) {
    ASSERT_EQ(slewed(time).received, steady(time).received);
    ASSERT_EQ(slewed(time).returned, steady(time).returned);
    if (time % 1s == 0s) estimator.end_second(MachineTime(time));
    const timing::Estimate estimate = estimator.at(MachineTime(time));
    estimator.add(steady(time));
    if (time < kBegins) continue;
    const Duration error = estimate.time - ClusterTime(1h + time);
    ASSERT_TRUE(estimate.certified) << "the steady clock's cameras must stay on air, at " << to_seconds(time);
    ASSERT_LE(abs(error), estimate.bound);
    beyond_bound = std::max(beyond_bound, abs(error - gained(time)) - estimate.bound);
  }
  EXPECT_GT(beyond_bound, 0ns) << "so the bound is conditional";
}

TEST(Twins, OppositeCreepLooksLikeASmallChangeOfRate) {
  expect_twins(condition_named("both creep oppositely"), condition_named("both"), 2);
}

TEST(Twins, CreepBesideASteppingFloorLooksLikeASmallChangeOfRate) {
  Condition healthy = condition_named("up steps");
  healthy.up_creep_ppm = 2;
  expect_twins(condition_named("up steps, down creeps 2"), healthy, 2);
}

}  // namespace
}  // namespace framealign::study
