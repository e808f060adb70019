#include <algorithm>

#include "conductor/cluster.h"

namespace framealign::test {
namespace {

class Members : public Cluster {
 protected:
  void SetUp() override {
    start(3);
    run_for(5s);
  }
};

TEST_P(Members, AHundredJoinAndTheViewThenRests) {
  while (nodes.size() < 100) join();
  world.run_for(2s);
  for (const TestNode& node : nodes) {
    ASSERT_EQ(state_of(node), MemberState::up);
    ASSERT_EQ(node->view().members.size(), 100U);
    ASSERT_TRUE(node->now()->certified);
  }
  const int before = nodes.back().views_seen;
  world.run_for(10s);
  EXPECT_LE(nodes.back().views_seen - before, 3);
}

TEST_P(Members, ASilentOneIsAbsentAndIsRememberedByLaterConductors) {
  TestNode& joined = join();
  run_for(1s);
  joined.lose_power();
  EXPECT_TRUE(run_until([&] { return state_of(joined) == MemberState::absent; }, 1200ms));
  for (int change = 0; change < 4; ++change) {
    TestNode& old = *leader();
    old.kill();
    old.start(seats);
    run_for(6s);
    EXPECT_EQ(state_of(joined), MemberState::absent);
  }
  joined.start(seats);
  EXPECT_TRUE(run_until([&] { return state_of(joined) == MemberState::up; }, 700ms));
}

TEST_P(Members, OneThatLeavesIsTakenOffTheList) {
  for (TestNode* node : {&join(), leader()}) {
    run_for(2s);
    (*node)->leave();
    run_for(500ms);
    node->kill();
    run_for(15s);
    ASSERT_NE(leader(), nullptr);
    EXPECT_EQ(state_of(*node), std::nullopt);
  }
  EXPECT_EQ((*leader())->view().members.size(), 2U);
}

TEST_P(Members, OneThatLeavesAsTheConductorDiesStaysToElectTheNext) {
  run_for(5s);
  TestNode& leaver = follower();
  leader()->lose_power();
  run_for(300ms);
  leaver->leave();
  run_for(500ms);
  EXPECT_FALSE(leaver->has_left());
  EXPECT_TRUE(await_leader(1s));
  EXPECT_TRUE(run_until([&] { return leaver->has_left(); }, 1s));
}

TEST_P(Members, AReplacementTakesOverASeatAtANewAddress) {
  for (size_t seat = 0; seat < 2; ++seat) {
    nodes[seat].lose_power();
    add_node(nodes[seat].name).start(seats);
    run_for(8s);
    ASSERT_NE(leader(), nullptr);
    EXPECT_EQ((*leader())->view().members[seat], (Member{nodes[seat].name, nodes.back().computer.address()}));
  }
  // The two replacements are now the only majority, and neither was configured with the other's address.
  nodes[2].lose_power();
  run_for(3s);
  ASSERT_NE(leader(), nullptr);
  EXPECT_EQ((*leader())->view().era, 1U);
}

TEST_P(Members, TheSeatOfOneThatLeavesPassesToASpare) {
  const auto retire = [&](TestNode& node) {
    node->leave();
    run_for(500ms);
    node.kill();
  };
  join();
  run_for(3s);
  retire(nodes[0]);
  run_for(3s);
  retire(nodes[1]);  // with no spare, until one joins
  run_for(3s);
  join();
  run_for(5s);
  nodes[0].start(seats);  // it finds its seat taken
  run_for(3s);
  EXPECT_EQ(std::ranges::count(nodes[0]->seats(), nodes[0].name, &Member::name), 0);
  for (int change = 0; change < 4; ++change) {
    TestNode& old = *leader();
    old.lose_power();
    ASSERT_TRUE(await_leader(1500ms, &old));
    old.start(seats);
    run_for(6s);
  }
  EXPECT_EQ((*leader())->view().era, 1U);
}

TEST_P(Members, ASilentSeatIsNotGivenAway) {
  join();
  follower().lose_power();
  run_for(30s);
  EXPECT_EQ((*leader())->seats(), seats);
}

TEST_P(Members, ASecondNodeOfOneNameDisplacesNothing) {
  TestNode& original = follower();
  add_node(original.name).start(seats);
  run_for(5s);
  const auto& members = (*leader())->view().members;
  EXPECT_EQ(std::ranges::find(members, original.name, &Member::name)->address, original.computer.address());
}

TEST_P(Members, AKeyThatIsNotANodesCannotJoin) {
  TestNode& stranger = add_node("stranger");
  stranger.start(seats, {.role = Role::agent});
  run_for(3s);
  EXPECT_EQ(state_of(stranger), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Members, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace framealign::test
