#include "node/sending/wire_estimate.h"

#include <gtest/gtest.h>

#include <cmath>

namespace framealign {
namespace {

constexpr double kWire = 400e6;

WireEstimate::Share all_queued(double rate) { return {rate, rate}; }

class WireEstimateTest : public testing::Test {
 protected:
  void review(const WireEstimate::Traffic& traffic) { wire_.review(traffic, now_ += WireEstimate::kReviewInterval); }

  // Senders always have more. Returns the least and the greatest allowance.
  std::pair<double, double> saturate(double capacity, Duration span) {
    std::pair<double, double> range{INFINITY, 0};
    for (const MachineTime end = now_ + span; now_ < end;) {
      const double rate = std::min(wire_.rate(), capacity);
      review({.links = {rate, wire_.rate() > capacity ? rate : 0}, .latest_rate = rate, .limited = true});
      range = {std::min(range.first, wire_.rate()), std::max(range.second, wire_.rate())};
    }
    return range;
  }

  WireEstimate wire_;
  MachineTime now_{1h};
};

TEST_F(WireEstimateTest, NothingIsLimitedUntilLinksQueue) {
  review({.links = {kWire}});
  EXPECT_TRUE(std::isinf(wire_.rate()));
  EXPECT_FALSE(wire_.full_lately(now_));
}

TEST_F(WireEstimateTest, StaysNearAFullWiresRateAndGoesUnderIt) {
  const auto [least, greatest] = saturate(kWire, 10s);
  EXPECT_GT(least, 0.85 * kWire);
  EXPECT_LT(least, 0.95 * kWire);
  EXPECT_LT(greatest, 1.1 * kWire);
  EXPECT_TRUE(wire_.full_lately(now_));
}

TEST_F(WireEstimateTest, ABurstShowsTheWiresRateAndNotTheAverage) {
  review({.links = all_queued(kWire / 2)});
  EXPECT_TRUE(std::isinf(wire_.rate()));
  review({.links = all_queued(kWire / 2), .latest_rate = kWire});
  EXPECT_GT(wire_.rate(), 0.85 * kWire);
  EXPECT_LT(wire_.rate(), kWire);
}

TEST_F(WireEstimateTest, FarLinksThatQueueBesideClearNearOnesAreNoFullWire) {
  review({.links = all_queued(kWire), .latest_rate = kWire, .near = WireEstimate::NearLinks::clear});
  EXPECT_TRUE(std::isinf(wire_.rate()));
  EXPECT_FALSE(wire_.full_lately(now_));
}

TEST_F(WireEstimateTest, WhatFarLinksAloneShowedDoesNotHoldBackANearOne) {
  ASSERT_LT(saturate(kWire / 100, 2s).second, kWire);
  review({.links = all_queued(kWire / 100), .limited = true, .near = WireEstimate::NearLinks::clear});
  EXPECT_TRUE(std::isinf(wire_.rate()));
}

TEST_F(WireEstimateTest, AnAllowanceThatNothingReachesIsForgotten) {
  ASSERT_LT(saturate(kWire / 100, 2s).second, kWire);
  for (const MachineTime end = now_ + 1100ms; now_ < end;) review({});
  EXPECT_TRUE(std::isinf(wire_.rate()));
}

TEST_F(WireEstimateTest, FollowsAWireThatShrinksAndGrowsAgain) {
  saturate(kWire, 2s);
  saturate(kWire / 4, 400ms);
  EXPECT_LT(wire_.rate(), 0.3 * kWire);
  EXPECT_GT(saturate(kWire, 1500ms).second, kWire);
}

TEST_F(WireEstimateTest, OneNarrowLinkDoesNotHoldTheOthersDown) {
  saturate(kWire / 10, 100ms);
  for (int step = 0; step < 80; ++step) {
    review({.links = all_queued(wire_.rate()), .latest_rate = wire_.rate(), .limited = true});
  }
  EXPECT_GT(wire_.rate(), kWire);
}

}  // namespace
}  // namespace framealign
