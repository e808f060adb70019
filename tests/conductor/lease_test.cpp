#include "cluster/conductor/lease.h"

#include <set>

#include "conductor/cluster.h"

namespace framealign::test {
namespace {

using conductor::kLease;

constexpr MachineTime kBoot{1h};

TEST(Vote, WaitsOutALeaseAndThenBacksOneCandidateAtATime) {
  conductor::Vote vote(kBoot);
  EXPECT_FALSE(vote.grant(1, kBoot + kLease - 1ns));
  EXPECT_TRUE(vote.grant(1, kBoot + kLease));
  vote.release(2);
  EXPECT_FALSE(vote.grant(2, kBoot + 2 * kLease - 1ns));
  EXPECT_TRUE(vote.grant(2, kBoot + 2 * kLease));
  vote.release(2);
  EXPECT_TRUE(vote.grant(1, kBoot + 2 * kLease));
}

TEST(Candidacy, HoldsOnAMajorityAskedSinceItBeganAndEndsBeforeTheirVotes) {
  conductor::Candidacy claim(3, kBoot);
  claim.count(0, kBoot + 500ms);
  claim.count(0, kBoot + 600ms);
  claim.count(1, kBoot - 1ns);
  EXPECT_FALSE(claim.holds(kBoot + 600ms));
  claim.count(1, kBoot);
  EXPECT_TRUE(claim.holds(kBoot + 600ms));
  EXPECT_FALSE(claim.holds(kBoot + kLease - 1ms));
}

TEST(ConductorStart, RefusesBadSeats) {
  sim::World world;
  sim::Computer& computer = world.add_computer("a");
  const auto error_with = [&](std::vector<Member> seats) {
    const auto started =
        Conductor::start(computer.start_process(), {"a", computer.address(), {}, std::move(seats)}, {});
    return started ? "" : started.error();
  };
  EXPECT_EQ(error_with({{"a"}, {"b"}}), "a cluster needs 1, 3 or 5 seats, not 2");
  EXPECT_EQ(error_with({{"a"}, {"b"}, {"a"}}), "two seats are named a");
}

class Lease : public Cluster {
 protected:
  // Returns the leader of a cluster whose clocks have all locked.
  TestNode& settle(size_t seat_count = 3) {
    start(seat_count);
    run_for(8s);
    witness_uncertified = {};
    return *leader();
  }
  void expect_an_unbroken_era() { expect_an_unbroken_era(first_era); }
  void expect_an_unbroken_era(uint32_t era) {
    run_for(3s);
    ASSERT_NE(leader(), nullptr);
    EXPECT_EQ((*leader())->view().era, era);
    EXPECT_EQ(witness_uncertified, 0s);
  }
  void expect_three_eras_from_promotions_after(Duration cut);
};

TEST_P(Lease, AColdClusterHasATimebaseWithinTwoSeconds) {
  start(1 + GetParam() % 3 * 2);
  EXPECT_EQ(nodes[0]->view().members, seats);
  ASSERT_TRUE(await_leader(2s));
  const TestNode& first = *leader();
  EXPECT_LT(std::chrono::abs(first->now()->estimate.time_since_epoch() - first.process->wall_now().time_since_epoch()),
            1s);
  run_for(2s);
  for (const TestNode& node : nodes) {
    EXPECT_EQ(node->view().conductor, first.name);
    EXPECT_TRUE(node->now()->certified);
  }
}

TEST_P(Lease, ARestartedSeatDoesNotVoteUntilItHasTheView) {
  start(3);
  ASSERT_TRUE(await_leader(2s));
  run_for(5s);
  TestNode& informed = *leader();
  TestNode& restarted = follower(0);
  follower(1).lose_power();
  restarted.lose_power();
  run_for(2s);
  informed.refuses_links = true;
  restarted.start(seats);
  EXPECT_FALSE(await_leader(5s));
  EXPECT_FALSE(restarted->could_take_over());
  informed.refuses_links = false;
  EXPECT_TRUE(await_leader(5s));
  EXPECT_TRUE(run_until([&] { return restarted->could_take_over(); }, 5s));
}

TEST_P(Lease, PassesOnSoonAfterASilentDeath) {
  TestNode& first = settle(GetParam() % 2 == 0 ? 3 : 5);
  first.lose_power();
  EXPECT_TRUE(await_leader(1500ms));
  EXPECT_EQ(state_of(first), MemberState::absent);
  expect_an_unbroken_era();
}

TEST_P(Lease, APausedConductorWakesAsAFollower) {
  TestNode& first = settle();
  first.process->pause();
  ASSERT_TRUE(await_leader(1500ms));
  const TestNode& second = *leader();
  run_for(20s);
  first.process->resume();
  EXPECT_FALSE(first->leading());
  expect_an_unbroken_era();
  EXPECT_EQ(leader(), &second);
  EXPECT_EQ(first->view().conductor, second.name);
  EXPECT_TRUE(first->now()->certified);
}

TEST_P(Lease, LeavesAConductorThatHearsButIsNotHeard) {
  TestNode& first = settle();
  first.computer.cut_off({.one_way = true});
  EXPECT_TRUE(await_leader(1500ms, &first));
  expect_an_unbroken_era();
}

TEST_P(Lease, LeavesAConductorThatIsHeardButCannotHear) {
  TestNode& first = settle();
  for (TestNode& node : nodes) {
    if (&node != &first) node.computer.cut_off_from(first.computer, true);
  }
  EXPECT_TRUE(await_leader(2500ms, &first));
  expect_an_unbroken_era();
}

TEST_P(Lease, StaysPutWhenOneFollowerCannotReachIt) {
  TestNode& first = settle();
  TestNode& apart = follower();
  const uint64_t epoch = first->view().epoch;
  apart.computer.cut_off_from(first.computer);
  run_for(90s);
  EXPECT_TRUE(first->leading());
  EXPECT_EQ(first->view().epoch, epoch);
  EXPECT_FALSE(first->view().newer_than(apart->view()));
  EXPECT_TRUE(apart->now()->certified);
}

TEST_P(Lease, ADrainingConductorHandsOverAtOnce) {
  TestNode& first = settle();
  first->begin_draining();
  EXPECT_TRUE(await_leader(400ms, &first));
  EXPECT_EQ(state_of(first), MemberState::draining);
  expect_an_unbroken_era();
}

TEST_P(Lease, TimeOutlivesALostMajorityAndContinuesOnItsReturn) {
  TestNode& first = settle();
  TestNode& second = follower();
  first.lose_power();
  second.lose_power();
  run_for(20s);
  EXPECT_EQ(leader(), nullptr);
  first.start(seats);
  second.start(seats);
  EXPECT_TRUE(await_leader(2s));
  expect_an_unbroken_era();
}

TEST_P(Lease, APromotedSurvivorLeadsAlone) {
  TestNode& first = settle();
  TestNode& second = follower(0);
  TestNode& survivor = follower(1);
  EXPECT_EQ(survivor->promote().error(), fmt::format("node {} is conducting", first.name));
  first.lose_power();
  second.lose_power();
  run_for(5s);
  ASSERT_TRUE(survivor->promote());
  run_for(3s);
  const uint32_t era = survivor->view().era;
  EXPECT_GT(era, first_era);
  EXPECT_EQ(witness_reading().era, era);
  run_for(3min);
  EXPECT_TRUE(survivor->leading());
  first.start(seats);
  second.start(seats);
  expect_an_unbroken_era(era);
  EXPECT_EQ(state_of(first), MemberState::up);

  // With a majority back, the order has lapsed.
  survivor.computer.cut_off();
  EXPECT_TRUE(await_leader(2s, &survivor));
  expect_an_unbroken_era(era);
}

TEST_P(Lease, HalvesThatBothConductNeverShareAnEra) { expect_three_eras_from_promotions_after(3s); }

TEST_P(Lease, NodesThatArePromotedWithNoTimeNeverShareAnEra) { expect_three_eras_from_promotions_after(100s); }

TEST_P(Lease, AMajorityDoesNotContinueAnEraThatAPromotedNodeMayStillLead) {
  settle(5);
  witness_process->kill();
  TestNode& promoted = follower(0);
  TestNode& messenger = follower(1);
  for (TestNode& node : nodes) {
    if (&node == &promoted || &node == &messenger) continue;
    for (TestNode* apart : {&promoted, &messenger}) apart->computer.cut_off_from(node.computer);
  }
  world.run_for(3s);
  ASSERT_TRUE(promoted->promote());
  world.run_for(10s);
  for (TestNode& node : nodes) node.computer.heal();
  promoted.computer.cut_off();
  world.run_for(15s);
  std::multiset<uint32_t> eras;
  for (const TestNode& node : nodes) {
    if (node->leading()) eras.insert(node->now()->era);
  }
  ASSERT_EQ(eras.size(), 2U);
  EXPECT_EQ(eras.count(promoted->now()->era), 1U);
}

TEST_P(Lease, SeatsThatOnlyHearOfAMistakenPromotionKeepTheirTime) {
  settle(5);
  witness_process->kill();
  TestNode& conductor = *leader();
  TestNode& promoted = follower(0);
  promoted.computer.cut_off();
  world.run_for(3s);
  ASSERT_TRUE(promoted->promote());
  world.run_for(10s);
  // Only the conductor meets it, and passes the news on as it resigns.
  promoted.computer.heal();
  for (TestNode& node : nodes) {
    if (&node != &conductor && &node != &promoted) promoted.computer.cut_off_from(node.computer);
  }
  const ClusterTime before = promoted->now()->estimate;
  world.run_for(10s);
  for (const TestNode& node : nodes) EXPECT_LT(node->now()->estimate, before + 10s + 100ms) << node.name;
}

void Lease::expect_three_eras_from_promotions_after(Duration cut) {
  settle(5);
  const std::array apart{&follower(0), &follower(1)};
  witness_process->kill();
  for (TestNode* node : apart) node->computer.cut_off();
  world.run_for(cut);
  for (TestNode* node : apart) ASSERT_TRUE((*node)->promote());
  world.run_for(30s);
  std::set<uint32_t> eras;
  for (const TestNode& node : nodes) {
    if (node->leading()) eras.insert(node->now()->era);
  }
  EXPECT_EQ(eras.size(), 3U);

  for (TestNode* node : apart) node->computer.heal();
  world.run_for(10s);
  EXPECT_EQ(std::ranges::count_if(nodes, [](const TestNode& node) { return node->leading(); }), 1);
  for (const TestNode& node : nodes) {
    EXPECT_TRUE(node->now()->certified);
    EXPECT_EQ(node->now()->era, (*leader())->view().era);
  }
}

// Every reading is checked against every other as time passes, the cut-off machine's too.
TEST_P(Lease, HandoversOverALopsidedPathLeaveNoBoundShort) {
  start(3);
  while (leader() == nullptr) world.run_for(10us);
  // The followers err by 1.5 ms, and the machine hardly at all.
  for (const size_t which : {0, 1}) follower(which).computer.up.delay = 3ms;
  run_for(60s);
  witness_process->computer().cut_off();
  leader()->lose_power();
  ASSERT_TRUE(await_leader(2s));
  for (TestNode& node : nodes) node.computer.up.delay = 50us;
  run_for(50s);
  EXPECT_EQ((*leader())->view().era, first_era);
  EXPECT_TRUE(witness_reading().certified);
  run_for(90s);
  EXPECT_LT(follower()->now()->bound, 500us);
}

TEST_P(Lease, AConductorThatNobodyCanFollowGivesWay) {
  start(3);
  while (leader() == nullptr) world.run_for(10us);
  TestNode& first = *leader();
  first.computer.up.congestion = first.computer.down.congestion = {.floor = 30ms, .queue = 50ms};
  world.run_for(5s);
  EXPECT_NE(leader(), &first);
  EXPECT_TRUE(witness_reading().certified);
}

TEST_P(Lease, AConductorWhoseLinkTricklesHandsOver) {
  TestNode& first = settle();
  for (int round = 0; round < 30; ++round) {
    first.computer.up.congestion = first.computer.down.congestion = {.floor = 10ms + round % 5 * 9ms, .queue = 50ms};
    run_for(3s);
  }
  EXPECT_NE(leader(), &first);
  expect_an_unbroken_era();
}

TEST_P(Lease, AConductorStaysWhileEveryLinkIsAsSlowAsItsOwn) {
  TestNode& first = settle();
  const uint64_t epoch = first->view().epoch;
  for (TestNode& node : nodes) {
    node.computer.up.congestion = node.computer.down.congestion = {.floor = 5ms, .queue = 20ms, .clean_share = 0.3};
  }
  run_for(2min);
  EXPECT_EQ((*leader())->view().epoch, epoch);
}

TEST_P(Lease, NobodyWaitsForTheTimeOfAConductorThatWasTooSlow) {
  TestNode& first = settle();
  first.computer.up.congestion = first.computer.down.congestion = {.floor = 30ms, .queue = 200ms};
  EXPECT_TRUE(await_leader(9500ms, &first));
}

TEST_P(Lease, SeatsThatAreFarApartSettleOnOneEra) {
  start(3);
  for (TestNode& node : nodes) node.computer.up.delay = 10ms;
  world.run_for(30s);
  const uint32_t era = (*leader())->view().era;
  world.run_for(60s);
  EXPECT_EQ((*leader())->view().era, era);
}

TEST_P(Lease, ReplayedBeaconsKeepNoDeadConductorInOffice) {
  TestNode& first = settle();
  // A bystander at a member's old address is called by the conductor, with its claim on the lease.
  TestNode& member = join();
  run_for(2s);
  member.kill();
  std::vector<std::vector<std::byte>> recorded;
  const auto socket = member.computer.start_process()
                          .open_datagrams({member.computer.address()},
                                          [&](const Datagram& datagram) {
                                            recorded.emplace_back(datagram.bytes.begin(), datagram.bytes.end());
                                          })
                          .value();
  run_for(3s);
  ASSERT_FALSE(recorded.empty());
  first.lose_power();
  const auto replay = [&, all = recorded] {
    for (const auto& bytes : all) {
      for (const Member& seat : seats) socket->send(seat.address, bytes);
    }
    return leader() != nullptr;
  };
  EXPECT_TRUE(run_until(replay, 1500ms));
  EXPECT_EQ(state_of(first), MemberState::absent);
}

TEST_P(Lease, SurvivesAnyMixOfFaults) {
  settle(GetParam() % 2 == 0 ? 3 : 5);
  join();
  for (int round = 0; round < 150 && !HasFailure(); ++round) {
    TestNode& node = random() % 2 == 0 && leader() != nullptr ? *leader() : nodes[random() % nodes.size()];
    const uint64_t fault = random() % 8;
    if (!node.conductor) {
      node.start(seats);
    } else if (!node.running()) {
      node.process->resume();
    } else if (fault < 2) {
      fault == 0 ? node.kill() : node.lose_power();
    } else if (fault == 2) {
      node.process->pause();
    } else if (fault < 5) {
      node.computer.cut_off_from(nodes[random() % nodes.size()].computer, fault == 3);
    } else {
      for (TestNode& each : nodes) each.computer.heal();
    }
    run_for(random() % 2500 * 1ms);
  }
  for (TestNode& node : nodes) {
    node.computer.heal();
    if (!node.conductor) node.start(seats);
    if (!node.running()) node.process->resume();
  }
  run_for(10s);
  ASSERT_NE(leader(), nullptr);
  for (const TestNode& node : nodes) {
    EXPECT_EQ(state_of(node), MemberState::up);
    EXPECT_TRUE(node->now()->certified);
    EXPECT_EQ(node->now()->era, witness_reading().era);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Lease, testing::Range<uint64_t>(1, 41));

}  // namespace
}  // namespace framealign::test
