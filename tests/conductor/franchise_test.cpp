// A blank disk does not vote until a majority has admitted it. The fixture checks that no two nodes lead.
#include "cluster/conductor/seating.h"
#include "conductor/cluster.h"

namespace framealign::test {
namespace {

class BlankDisks : public Cluster {
 protected:
  void SetUp() override {
    start(3);
    run_for(5s);
  }

  void restart_wiped(TestNode& node) {
    if (node.conductor) node.kill();
    node.wipe();
    node.start(seats);
  }

  static void part(std::array<TestNode*, 2> near, std::array<TestNode*, 2> far) {
    for (TestNode* one : near) {
      for (const TestNode* other : far) one->computer.cut_off_from(other->computer);
    }
  }

  TestNode& replace(TestNode& old) {
    old.kill();
    TestNode& replacement = add_node(old.name);
    replacement.start(seats);
    run_for(8s);
    return replacement;
  }

  void pass_every_seat_to_an_heir() {
    for (size_t seat = 0; seat < seats.size(); ++seat) join();
    run_for(3s);
    for (size_t seat = 0; seat < seats.size(); ++seat) {
      nodes[seat]->leave();
      ASSERT_TRUE(run_until([&] { return nodes[seat]->has_left(); }, 15s));
      nodes[seat].kill();
      run_for(3s);
    }
    run_for(15s);
  }

  void expect_no_conductor_beside_the_heirs() {
    ASSERT_NO_FATAL_FAILURE(pass_every_seat_to_an_heir());
    const TestNode* heir = leader();
    for (size_t seat = 0; seat < seats.size(); ++seat) {
      for (size_t other = seats.size(); other < nodes.size(); ++other)
        nodes[seat].computer.cut_off_from(nodes[other].computer);
      restart_wiped(nodes[seat]);
    }
    run_for(15s);
    EXPECT_EQ(leader(), heir);
  }
};

TEST_P(BlankDisks, FoundAClusterOnTheNewestProtocolButLeaveAnOlderClustersAsItIs) {
  for (TestNode& node : nodes) {
    EXPECT_EQ(node->enrolment().charter.protocol, kNewestVersion);
    node.kill();
    node.enrolment.charter.protocol = kOldestVersion;
  }
  nodes[0].wipe();
  for (TestNode& node : nodes) node.start(seats);
  run_for(8s);
  for (TestNode& node : nodes) EXPECT_EQ(node->enrolment().charter.protocol, kOldestVersion);
}

TEST_P(BlankDisks, EachReplacementOfASeatHasTheNextTurnButANewDiskDoesNot) {
  const auto turns = [&] {
    std::vector<uint32_t> each;
    for (const conductor::Holding& holding : nodes[0]->enrolment().charter.holdings) each.push_back(holding.turn);
    return each;
  };
  replace(replace(nodes[2]));
  restart_wiped(nodes[1]);
  run_for(5s);
  EXPECT_EQ(turns(), (std::vector<uint32_t>{0, 0, 2}));
}

TEST_P(BlankDisks, AWipedSeatMakesNoSecondMajorityWithAReplacedOne) {
  TestNode& replacement = replace(nodes[2]);
  part({&nodes[0], &nodes[2]}, {&nodes[1], &replacement});
  restart_wiped(nodes[0]);
  if (GetParam() % 2 == 0) nodes[2].wipe();
  nodes[2].start(seats);
  run_for(15s);
  EXPECT_TRUE(leader() == &nodes[1] || leader() == &replacement);
}

TEST_P(BlankDisks, AWipedSeatMakesNoSecondMajorityWithARetiredOne) {
  TestNode& heir = join();
  run_for(3s);
  nodes[0]->leave();
  run_for(4s);
  part({&nodes[0], &nodes[1]}, {&nodes[2], &heir});
  restart_wiped(nodes[0]);
  restart_wiped(nodes[1]);
  run_for(15s);
  EXPECT_TRUE(leader() == &nodes[2] || leader() == &heir);
}

// Each knows only the others of its settings, so the heirs must find them.
TEST_P(BlankDisks, SeatsThatHaveAllLeftAndStartAgainEmptyJoinTheirHeirs) {
  ASSERT_NO_FATAL_FAILURE(pass_every_seat_to_an_heir());
  const TestNode* heir = leader();
  ASSERT_NE(heir, nullptr);
  for (size_t seat = 0; seat < seats.size(); ++seat) restart_wiped(nodes[seat]);
  run_for(15s);
  EXPECT_EQ(leader(), heir);
  for (const TestNode& node : nodes) EXPECT_EQ(node->view().members.size(), nodes.size()) << node.name;
}

TEST_P(BlankDisks, SeatsThatAreCutOffFromTheirHeirsElectNoSecondConductor) {
  for (TestNode& seat : nodes) seat.may_found = false;  // the permit is withdrawn
  expect_no_conductor_beside_the_heirs();
}

TEST_P(BlankDisks, DISABLED_NorDoThoseWhoseKeysNeverHeardThatTheClusterHadBegun) {
  expect_no_conductor_beside_the_heirs();
}

TEST_P(BlankDisks, AWipedSeatThatHearsEverySeatStillDoesNotBackAReplacedOne) {
  TestNode& replacement = replace(nodes[2]);
  if (leader() != &replacement && GetParam() % 2 == 0) {
    (*leader())->begin_draining();
    run_for(3s);
  }
  for (TestNode* near : {&nodes[0], &nodes[2]}) near->computer.cut_off_from(replacement.computer);
  nodes[2].computer.cut_off_from(nodes[1].computer);
  nodes[1].refuses_links = true;
  restart_wiped(nodes[0]);
  nodes[2].start(seats);
  run_for(15s);
  EXPECT_TRUE(leader() == &nodes[1] || leader() == &replacement);
}

TEST_P(BlankDisks, AWipedSeatIsAdmittedAndThenVotes) {
  for (size_t turn = 0; turn < 3; ++turn) {
    restart_wiped(nodes[turn]);
    ASSERT_TRUE(run_until([&] { return nodes[turn]->could_take_over(); }, 6s));
    TestNode& other = nodes[(turn + 1) % 3];
    other.lose_power();
    run_for(3s);
    ASSERT_NE(leader(), nullptr);
    other.start(seats);
    run_for(6s);
  }
}

TEST_P(BlankDisks, OneIsNotAdmittedUntilBothOthersHaveThatOnDisk) {
  TestNode& wiped = follower();
  TestNode& failing = follower(1);
  failing.keeps_nothing = true;
  restart_wiped(wiped);
  run_for(10s);
  EXPECT_FALSE(wiped->could_take_over());
  failing.keeps_nothing = false;
  EXPECT_TRUE(run_until([&] { return wiped->could_take_over(); }, 1s));
}

TEST_P(BlankDisks, TwoThatAreWipedTogetherNeedNoOrderWhileEverySeatIsUp) {
  restart_wiped(nodes[GetParam() % 3]);
  restart_wiped(nodes[(GetParam() + 1) % 3]);
  run_for(10s);
  for (const TestNode& node : nodes) EXPECT_TRUE(node->could_take_over()) << node.name;
}

TEST_P(BlankDisks, OneThatIsWipedWhileAnotherIsDownNeedsAnOrder) {
  nodes[0].lose_power();
  restart_wiped(nodes[1]);
  run_for(10s);
  EXPECT_EQ(leader(), nullptr);
  EXPECT_TRUE(nodes[1]->votes().awaits_admission);
  ASSERT_TRUE(nodes[2]->promote());
  run_for(10s);
  EXPECT_TRUE(nodes[1]->could_take_over());
  nodes[2].kill();
  nodes[2].start(seats);
  EXPECT_TRUE(await_leader(10s));
}

TEST_P(BlankDisks, OneIsAdmittedBesideTheSeatOfARetiredNode) {
  TestNode& retired = nodes[GetParam() % 3];
  retired->leave();
  run_for(3s);
  retired.kill();
  run_for(3s);
  for (TestNode& node : nodes) {
    if (&node == &retired) continue;
    restart_wiped(node);
    ASSERT_TRUE(run_until([&] { return leader() != nullptr && node->could_take_over(); }, 10s));
    run_for(3s);
  }
}

TEST_P(BlankDisks, OneMakesNoSecondMajorityWithASeatThatMissedTheEndOfAVacancy) {
  TestNode& retired = follower();
  retired->leave();
  run_for(3s);
  retired.kill();
  TestNode& first = *leader();
  TestNode& stale = follower();
  // The conductor's lease lasts long enough for it to see two nodes join.
  stale.lose_power();
  TestNode& spare = join();
  TestNode& other_spare = join();
  run_for(conductor::kSeatGoneAfter + 10s);
  part({&first, &stale}, {&spare, &other_spare});
  restart_wiped(first);
  stale.start(seats);
  run_for(15s);
  EXPECT_TRUE(leader() == &first || leader() == &stale);
}

TEST_P(BlankDisks, TwoMakeNoSecondMajorityWithASeatThatKnowsOfSilentMembers) {
  const std::array spares{&join(), &join()};
  run_for(6s);
  for (const size_t seat : {2, 0}) {
    nodes[seat].kill();
    run_for(conductor::kSeatGoneAfter + 7s);
  }
  part({&nodes[0], &nodes[1]}, spares);
  part({&nodes[1], &nodes[2]}, spares);
  restart_wiped(nodes[0]);
  restart_wiped(nodes[1]);
  nodes[2].start(seats);
  run_for(15s);
  EXPECT_TRUE(leader() == spares[0] || leader() == spares[1]);
}

TEST_P(BlankDisks, DisksOfAnEarlierReleaseVoteAtOnce) {
  for (TestNode& node : nodes) {
    node.kill();
    node.enrolment = {.is_admitted = true};
  }
  nodes[0].start(seats);
  nodes[1].start(seats);
  EXPECT_TRUE(await_leader(10s));
}

class Retiring : public BlankDisks {};

TEST_P(Retiring, ASeatStaysWhileOneThatHasJustDiedLeavesNoMajorityWithoutIt) {
  TestNode& retiring = follower();
  TestNode& dead = GetParam() % 2 == 0 ? *leader() : follower(1);
  dead.lose_power();
  run_for(500ms);  // the view still has it up
  retiring->leave();
  run_for(15s);
  EXPECT_NE(leader(), nullptr);
  EXPECT_FALSE(retiring->has_left());
  dead.start(seats);
  EXPECT_TRUE(run_until([&] { return retiring->has_left(); }, 10s));
  run_for(5s);
  EXPECT_NE(leader(), nullptr);
}

TEST_P(Retiring, DISABLED_OrOneThatDiesInItsLastMoments) {
  TestNode& retiring = follower();
  follower(1).lose_power();
  retiring->leave();
  run_for(15s);
  EXPECT_NE(leader(), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Retiring, testing::Range<uint64_t>(1, 7));
INSTANTIATE_TEST_SUITE_P(Seeds, BlankDisks, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace framealign::test
