// A distant site's clock, whose two paths differ.
#include <gtest/gtest.h>

#include <random>

#include "time/clock/estimator.h"

namespace framealign::timing {
namespace {

struct Legs {
  Duration up;
  Duration down;
};

struct Outcome {
  Duration uncertified{};
  Duration outside_its_bound{};
  Estimator::Counts counts;
};

// The first network dies after 30 s.
Outcome follow(std::array<Legs, kMostNetworks> paths, Duration declared_asymmetry) {
  std::mt19937 random(1);
  const auto trip_at = [&](Duration time, Network network) {
    const auto jitter = [&] { return from_ms(std::uniform_real_distribution(0.0, 0.1)(random)); };
    const Duration there = time + paths.at(network).up + jitter();
    const ClusterTime answered(1h + there);
    RoundTrip trip{MachineTime(time), answered, answered, MachineTime(there + paths.at(network).down + jitter())};
    trip.network = network;
    return trip;
  };
  constexpr Duration kStep = 100ms;
  Estimator estimator(declared_asymmetry, trip_at(0s, 0));
  Outcome outcome;
  for (Duration time = kStep; time < 200s; time += kStep) {
    if (time % 1s == 0s) estimator.end_second(MachineTime(time));
    const Estimate estimate = estimator.at(MachineTime(time));
    if (time > 20s && !estimate.certified) outcome.uncertified += kStep;
    if (abs(estimate.time - ClusterTime(1h + time)) > estimate.bound) outcome.outside_its_bound += kStep;
    std::vector trips{trip_at(time, 1)};
    if (time < 30s) trips.push_back(trip_at(time, 0));
    std::ranges::sort(trips, {}, &RoundTrip::returned);
    for (const RoundTrip& trip : trips) estimator.add(trip);
  }
  outcome.counts = estimator.counts();
  return outcome;
}

void expect_no_harm(const Outcome& outcome) {
  EXPECT_EQ(to_seconds(outcome.uncertified), 0);
  EXPECT_EQ(to_seconds(outcome.outside_its_bound), 0);
  EXPECT_EQ(outcome.counts.clock_steps, 0U);
}

TEST(ChangeOfNetwork, ALongerPathKeepsTheLock) { expect_no_harm(follow({{{10ms, 10ms}, {30ms, 30500us}}}, 1ms)); }

TEST(ChangeOfNetwork, AShorterPathKeepsTheBoundTrue) { expect_no_harm(follow({{{30ms, 30500us}, {10ms, 10ms}}}, 1ms)); }

TEST(ChangeOfNetwork, APathThatIsLopsidedTheOtherWayIsNoStepOfTheClock) {
  expect_no_harm(follow({{{20ms, 23ms}, {23ms, 20ms}}}, 3ms));
}

}  // namespace
}  // namespace framealign::timing
