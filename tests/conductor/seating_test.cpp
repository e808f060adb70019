// Seats pass from nodes that are gone, and spread over racks. The fixture checks that no two nodes lead.
#include "cluster/conductor/seating.h"

#include <set>

#include "conductor/cluster.h"

namespace framealign::test {
namespace {

using conductor::kSeatGoneAfter;

class Seating : public Cluster {
 protected:
  void start_with_spares(size_t seat_count, size_t spares) {
    start(seat_count);
    while (spares-- > 0) join();
    run_for(6s);
  }

  bool has_seat(const TestNode& node) {
    return leader() != nullptr && std::ranges::count((*leader())->seats(), node.name, &Member::name) > 0;
  }

  TestNode& seated_follower() {
    return *std::ranges::find_if(nodes,
                                 [&](TestNode& node) { return node.running() && has_seat(node) && &node != leader(); });
  }

  void declare(std::string_view racks) {
    for (size_t index = 0; index < racks.size(); ++index) nodes[index]->move_to_rack(nodes[index].rack = racks[index]);
  }

  std::multiset<std::string> racks_of_seats() {
    std::multiset<std::string> racks;
    for (const TestNode& node : nodes) {
      if (has_seat(node)) racks.insert(node.rack);
    }
    return racks;
  }

  void cut_off_together(const std::vector<TestNode*>& side) {
    for (TestNode* one : side) {
      for (TestNode& other : nodes) {
        if (std::ranges::count(side, &other) == 0) one->computer.cut_off_from(other.computer);
      }
    }
  }
};

TEST_P(Seating, SeatsThatDieInTurnAreReplaced) {
  start_with_spares(3, 3);
  for (int death = 0; death < 4; ++death) {
    ((GetParam() + death) % 2 == 0 ? *leader() : seated_follower()).lose_power();
    run_for(kSeatGoneAfter + 6s);
    ASSERT_NE(leader(), nullptr) << "after death " << death;
  }
  EXPECT_EQ((*leader())->view().era, first_era);
}

TEST_P(Seating, AReplacedSeatAndAnotherAreNoMajority) {
  start_with_spares(3, 1);
  TestNode& gone = seated_follower();
  gone.lose_power();
  run_for(kSeatGoneAfter + 6s);
  ASSERT_TRUE(has_seat(nodes[3]));
  TestNode& first = *leader();
  TestNode& other = seated_follower();
  other.lose_power();
  if (GetParam() % 2 == 0) other.wipe();
  cut_off_together({&gone, &other});
  gone.start(seats);
  other.start(seats);
  run_for(15s);
  EXPECT_EQ(leader(), &first);
}

TEST_P(Seating, NoHeirIsNamedUntilAMajorityHasTheVacancyOnDisk) {
  start_with_spares(3, 1);
  seated_follower().lose_power();
  TestNode& failing = seated_follower();
  failing.keeps_nothing = true;
  run_for(kSeatGoneAfter + 10s);
  EXPECT_FALSE(has_seat(nodes[3]));
  failing.keeps_nothing = false;
  EXPECT_TRUE(run_until([&] { return has_seat(nodes[3]); }, 1s));
}

TEST_P(Seating, AHolderThatReturnsToItsVacantSeatNeedsNoWitnesses) {
  start_with_spares(3, 1);
  TestNode& away = seated_follower();
  away.lose_power();
  seated_follower().keeps_nothing = true;
  run_for(kSeatGoneAfter + 5s);
  ASSERT_FALSE(has_seat(away));
  away.start(seats);
  EXPECT_TRUE(run_until([&] { return has_seat(away); }, 2s));
}

TEST_P(Seating, NoSeatMovesToANodeWhoseClockCannotLock) {
  start_with_spares(3, 0);
  TestNode& distant = add_node("distant");
  distant.computer.up.delay = distant.computer.down.delay = 30ms;
  distant.start(seats);
  declare("aabc");
  run_for(15s);
  ASSERT_EQ(state_of(distant), MemberState::up);
  EXPECT_FALSE(has_seat(distant));
}

TEST_P(Seating, ASilentSeatStaysIfNoNodeCouldTakeIt) {
  start_with_spares(3, 0);
  TestNode& away = seated_follower();
  away.lose_power();
  run_for(kSeatGoneAfter + 10s);
  leader()->lose_power();
  away.start(seats);
  EXPECT_TRUE(await_leader(10s));
}

TEST_P(Seating, APromotedNodeTakesNoSeatAway) {
  start_with_spares(3, 2);
  nodes[0].lose_power();
  nodes[1].lose_power();
  run_for(3s);
  ASSERT_TRUE(nodes[2]->promote());
  run_for(kSeatGoneAfter + 10s);
  EXPECT_EQ(nodes[2]->seats(), seats);
}

TEST_P(Seating, ABlankNodeJoinsThoughItsSettingsNameAnHeirThatWasReplaced) {
  start_with_spares(3, 1);
  nodes[2]->leave();
  run_for(3s);
  nodes[2].kill();
  seats[2] = {nodes[3].name, nodes[3].computer.address()};
  for (const size_t index : {0, 1, 3}) {
    nodes[index].kill();
    nodes[index].start(seats);
    run_for(6s);
  }
  join();
  nodes[3].lose_power();
  run_for(kSeatGoneAfter + 6s);
  ASSERT_TRUE(has_seat(nodes[4]));
  TestNode& newcomer = join();
  EXPECT_TRUE(run_until([&] { return newcomer->could_take_over(); }, 6s));
}

TEST_P(Seating, SettingsThatWereRightBeforeTheLastMoveMeanTheSameSeats) {
  start_with_spares(3, 2);
  nodes[2]->leave();
  run_for(3s);
  nodes[2].kill();
  ASSERT_TRUE(has_seat(nodes[3]));
  nodes[3].lose_power();
  run_for(kSeatGoneAfter + 6s);
  ASSERT_TRUE(has_seat(nodes[4]));
  seats[2] = {nodes[3].name, nodes[3].computer.address()};
  for (const size_t index : {0, 1, 3, 4}) {
    if (nodes[index].conductor) nodes[index].kill();
    nodes[index].start(seats);
    run_for(6s);
    ASSERT_TRUE(leader() != nullptr && nodes[index]->could_take_over()) << index;
  }
}

TEST_P(Seating, SeatsSpreadOverRacksThatAreDeclaredLater) {
  start_with_spares(5, 4);
  declare("aaaaabbcc");
  run_for(4s);
  for (const char* rack : {"a", "b", "c"}) EXPECT_LE(racks_of_seats().count(rack), 2U);
  for (size_t index = 0; index < 5; ++index) nodes[index].lose_power();
  ASSERT_TRUE(await_leader(3s));
  EXPECT_EQ((*leader())->view().era, first_era);
}

TEST_P(Seating, AnyNodeMayDieWhileASeatMoves) {
  start_with_spares(3, 2);
  declare("aaabc");
  run_for(50ms * (GetParam() / 2));
  (GetParam() % 2 == 0 ? *leader() : nodes[random() % nodes.size()]).lose_power();
  run_for(4s);
  EXPECT_NE(leader(), nullptr);
}

TEST_P(Seating, TheConductorMayDieJustAsADrainedSeatLeaves) {
  start_with_spares(3, 1);
  TestNode& drained = GetParam() % 2 == 0 ? *leader() : seated_follower();
  drained->begin_retiring();
  run_for(2s + GetParam() * 7ms);
  ASSERT_NE(leader(), nullptr);
  leader()->lose_power();
  drained->leave();
  run_for(15s);
  EXPECT_NE(leader(), nullptr);
  EXPECT_TRUE(drained->has_left());
}

TEST_P(Seating, AnyNodeMayDieWhileARetiringSeatMoves) {
  start_with_spares(3, 1);
  seated_follower()->begin_retiring();
  run_for(GetParam() * 20ms);
  nodes[GetParam() % nodes.size()].lose_power();
  run_for(10s);
  EXPECT_NE(leader(), nullptr);
}

TEST_P(Seating, ASeatThatDrainsForARestartStays) {
  start_with_spares(3, 1);
  TestNode& restarting = seated_follower();
  restarting->begin_draining();
  run_for(5s);
  EXPECT_TRUE(has_seat(restarting));
}

TEST_P(Seating, ARackThatReturnsWithEmptyDisksGetsItsSeatBack) {
  start_with_spares(3, 3);
  declare("abcabc");
  run_for(1s);
  const std::array rack{&nodes[GetParam() % 3], &nodes[3 + (GetParam() % 3)]};
  for (TestNode* node : rack) node->lose_power();
  run_for(kSeatGoneAfter + 6s);
  EXPECT_EQ(racks_of_seats().count(rack[0]->rack), 0U);
  for (TestNode* node : rack) {
    node->wipe();
    node->start(seats);
  }
  run_for(3s);
  EXPECT_EQ(racks_of_seats(), (std::multiset<std::string>{"a", "b", "c"}));
}

// Long cuts and deaths, which often begin just as a seat is passing on.
TEST_P(Seating, SurvivesAnyMixOfLongFaults) {
  start_with_spares(GetParam() % 2 == 0 ? 3 : 5, 3);
  const auto mend = [&] {
    for (TestNode& node : nodes) {
      node.computer.heal();
      if (!node.conductor) node.start(seats);
    }
  };
  for (int step = 0; step < 10 && !HasFatalFailure(); ++step) {
    if (random() % 2 == 0) mend();
    TestNode& one = leader() != nullptr && random() % 2 == 0 ? *leader() : nodes[random() % nodes.size()];
    TestNode& other = nodes[random() % nodes.size()];
    if (other.conductor) other->move_to_rack(other.rack = random() % 2 == 0 ? "a" : "b");
    if (random() % 2 == 0 && one.conductor) {
      one.lose_power();
    } else {
      cut_off_together({&one, &other});
    }
    const auto is_passing = [&] { return leader() != nullptr && (*leader())->seats().size() < seats.size(); };
    run_until(is_passing, random() % 3 == 0 ? 1s : kSeatGoneAfter + 5s);
    run_for(1ms * (random() % 400));
  }
  mend();
  run_for(15s);
  ASSERT_NE(leader(), nullptr);
  EXPECT_EQ((*leader())->votes().counted.size(), seats.size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, Seating, testing::Range<uint64_t>(1, 31));

}  // namespace
}  // namespace framealign::test
