#include "base/core/tcp_steering.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

using enum TcpSteering::Order;

struct Steering : testing::Test {
  Steering() { EXPECT_EQ(steering.review(facts, now), restart_bbr); }

  // Its next order, if it gives one within `span`.
  TcpSteering::Order next_order(Duration span) {
    for (const MachineTime end = now + span; now < end;) {
      now += 30ms;
      if (const TcpSteering::Order order = steering.review(facts, now); order != none) return order;
    }
    return none;
  }

  TcpSteering steering;
  LinkFacts facts{.round_trip = 1ms, .least_round_trip = 1ms};
  MachineTime now;
};

TEST_F(Steering, BbrNeverRunsLongEnoughToPause) {
  for (const Duration round_trip : {1ms, 100ms}) {
    facts.round_trip = round_trip;
    EXPECT_EQ(next_order(7s), none);
    EXPECT_EQ(next_order(2s), restart_bbr);
  }
}

TEST_F(Steering, ARestartWaitsForARepairToEndButNotPastThePause) {
  facts.repairing = true;
  EXPECT_EQ(next_order(9s), none);
  EXPECT_EQ(next_order(900ms), restart_bbr);
}

TEST_F(Steering, RenoTakesALongerPathUntilItLosesAPacket) {
  facts.round_trip = 12ms;
  facts.unsent_bytes = 100000;
  EXPECT_EQ(next_order(100ms), use_reno);
  EXPECT_EQ(next_order(20s), none);
  facts.repairing = true;
  EXPECT_EQ(next_order(30ms), restart_bbr);
}

TEST_F(Steering, RenoGivesWayIfItOnlyLengthensTheRoundTrip) {
  facts.round_trip = 30ms;
  facts.unsent_bytes = 100000;
  EXPECT_EQ(next_order(100ms), use_reno);
  EXPECT_EQ(next_order(500ms), none);
  facts.round_trip = 70ms;
  EXPECT_EQ(next_order(30ms), restart_bbr);
  EXPECT_EQ(next_order(4s), none);
}

}  // namespace
}  // namespace framealign
