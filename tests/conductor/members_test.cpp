#include "cluster/conductor/members.h"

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

TEST(RecalledMembers, CountOnlyWhereNothingElseListsTheMembers) {
  const std::vector<Member> recalled{{"a", {"one", 1}}, {"renamed", {"one", 1}}, {"", {"two", 1}}, {"d", {"four", 1}}};
  const View blank{.members = {recalled[0]}};
  View view = blank;
  EXPECT_TRUE(conductor::add_recalled_members(view, recalled));
  EXPECT_EQ(view.members, (std::vector<Member>{recalled[0], {"d", {"four", 1}, MemberState::absent}}));
  EXPECT_TRUE(view.newer_than(blank));
  EXPECT_FALSE(conductor::add_recalled_members(view, recalled));
  for (View informed : {View{.era = 9}, View{.version = 1'800'000'000'000'000'000}})
    EXPECT_FALSE(conductor::add_recalled_members(informed, recalled));
}

TEST(RecalledMembers, KeepTheirRacksAndShareThemByHost) {
  const std::vector<Member> recalled{{"b", {"one", 2}, MemberState::up, "left"}};
  View view{.members = {{"a", {"one", 1}}}};
  ASSERT_TRUE(conductor::add_recalled_members(view, recalled));
  for (const Member& member : view.members) EXPECT_EQ(member.rack, "left") << member.name;
}

TEST(RecalledMembers, DISABLED_GiveASeatTheRackThatItsSettingsLack) {
  const std::vector<Member> recalled{{"a", {"one", 1}, MemberState::up, "left"}};
  View view{.members = {{"a", {"one", 1}}}};
  conductor::add_recalled_members(view, recalled);
  EXPECT_EQ(view.members.front().rack, "left");
}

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
  TestNode& dead = *leader();
  dead.lose_power();
  run_for(300ms);
  leaver->leave();
  run_for(500ms);
  EXPECT_FALSE(leaver->has_left());
  EXPECT_TRUE(await_leader(1s));
  dead.start(seats);  // one seat alone would be no majority
  ASSERT_TRUE(run_until([&] { return dead->could_take_over(); }, 10s));
  EXPECT_TRUE(run_until([&] { return leaver->has_left(); }, 1s));
}

TEST_P(Members, AReplacementTakesOverASeatAtANewAddress) {
  for (size_t seat = 0; seat < 2; ++seat) {
    nodes[seat].lose_power();
    add_node(nodes[seat].name).start(seats);
    run_for(8s);
    ASSERT_NE(leader(), nullptr);
    EXPECT_EQ((*leader())->view().members[seat],
              (Member{nodes[seat].name, nodes.back().computer.address(), MemberState::up, "", true}));
  }
  // The two replacements are now the only majority, and neither was configured with the other's address.
  nodes[2].lose_power();
  run_for(3s);
  ASSERT_NE(leader(), nullptr);
  EXPECT_EQ((*leader())->view().era, first_era);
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
  EXPECT_EQ((*leader())->view().era, first_era);
}

TEST_P(Members, SettingsThatNameTheHeirMeanTheSameSeats) {
  const auto retire = [&](TestNode& node) {
    TestNode& heir = add_node(fmt::format("{}-heir", GetParam() % 2 == 0 ? node.name : "a" + node.name));
    heir.start(seats);
    run_for(3s);
    node->leave();
    run_for(3s);
    node.kill();
    *std::ranges::find(seats, node.name, &Member::name) = {heir.name, heir.computer.address()};
  };
  const auto restart_wiped = [&](TestNode& node) {
    node.kill();
    node.succession = {};
    node.start(seats);
    run_for(6s);
    EXPECT_TRUE(node->could_take_over());
  };
  const auto expect_to_survive_without = [&](TestNode& node) {
    node.lose_power();
    run_for(3s);
    EXPECT_NE(leader(), nullptr);
    node.start(seats);
    run_for(6s);
  };
  retire(nodes[2]);
  restart_wiped(nodes[0]);
  expect_to_survive_without(nodes[1]);
  retire(nodes[1]);
  restart_wiped(nodes[3]);
  expect_to_survive_without(nodes[0]);
  EXPECT_EQ((*leader())->view().era, first_era);
}

TEST_P(Members, ANodeWhoseSettingsNameOtherSeatsIsNotReady) {
  TestNode& node = follower();
  std::vector<Member> others = seats;
  std::ranges::find(others, follower(1).name, &Member::name)->name = "stranger";
  node.kill();
  node.start(others);
  run_for(8s);
  EXPECT_FALSE(node->could_take_over());
}

TEST_P(Members, ARetiredNodeAndOneSeatAreNoMajorityAfterTheyRestart) {
  join();
  run_for(3s);
  nodes[0]->leave();
  run_for(3s);
  for (const size_t index : {0, 1}) {
    nodes[index].kill();
    for (const size_t other : {2, 3}) nodes[index].computer.cut_off_from(nodes[other].computer);
    if (index == GetParam() % 2) nodes[index].succession = {};
    nodes[index].start(seats);
  }
  run_for(10s);
  EXPECT_TRUE(leader() == &nodes[2] || leader() == &nodes[3]);
}

TEST_P(Members, ASeatAndItsNamesakeDoNotVoteOnTwoSidesOfAPartition) {
  TestNode& conductor = *leader();
  TestNode& original = follower();
  TestNode& other = follower(1);
  TestNode& namesake = add_node(original.name);
  namesake.start(seats);
  run_for(5s + GetParam() * 20ms);
  EXPECT_FALSE(namesake->could_take_over());
  for (TestNode* near : {&conductor, &namesake}) {
    for (const TestNode* far : {&original, &other}) near->computer.cut_off_from(far->computer);
  }
  run_for(10s);
  EXPECT_TRUE(leader() == &original || leader() == &other);
}

TEST_P(Members, ASeatThatRestartsStillGivesAReplacedNodeNoVote) {
  TestNode& conductor = *leader();
  TestNode& replaced = follower();
  TestNode& restarting = follower(1);
  replaced.kill();
  TestNode& replacement = add_node(replaced.name);
  replacement.start(seats);
  run_for(6s);
  for (TestNode* near : {&restarting, &replaced}) {
    for (const TestNode* far : {&conductor, &replacement}) near->computer.cut_off_from(far->computer);
  }
  restarting.members = restarting->view().members;
  restarting.kill();
  restarting.start(seats);
  replaced.start(seats);
  run_for(10s);
  EXPECT_EQ(leader(), &conductor);
}

TEST_P(Members, SeatsThatAllMovedCanAllMoveBack) {
  for (TestNode& node : nodes) {
    node.kill();
    node.replaced_seats = seats;
    node.start(seats);
  }
  EXPECT_TRUE(await_leader(10s));
}

TEST_P(Members, ANodeTellsWhoseVotesItCanCount) {
  TestNode& one = follower();
  TestNode& other = follower(1);
  EXPECT_EQ(one->votes().counted.size(), 3U);
  one.computer.cut_off_from(other.computer);
  run_for(2s);
  EXPECT_EQ(one->votes().seats, 3U);
  EXPECT_EQ(one->votes().counted, (std::vector{one.name, leader()->name}));
  EXPECT_EQ((*leader())->votes().counted.size(), 3U);
}

TEST_P(Members, ASeatThatHasLeftStaysAwayThroughABlackout) {
  TestNode& retired = follower();
  retired->leave();
  ASSERT_TRUE(run_until([&] { return retired->has_left(); }, 3s));
  retired.kill();
  run_for(1s);
  for (TestNode& node : nodes) {
    if (&node == &retired) continue;
    node.members = node->view().members;
    node.kill();
    node.start(seats);
  }
  ASSERT_TRUE(await_leader(10s));
  EXPECT_EQ(state_of(retired), std::nullopt);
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

TEST_P(Members, ASecondNodeOfOneNameIsReportedWhileBothRun) {
  TestNode& original = follower();
  TestNode& second = add_node(original.name);
  second.start(seats);
  run_for(5s);
  EXPECT_EQ((*leader())->namesakes(), (std::vector<Member>{{original.name, second.computer.address()}}));
  original.computer.lose_power();
  run_for(2s);
  EXPECT_TRUE((*leader())->namesakes().empty());
}

TEST_P(Members, ASecondNodeThatClaimsTheSeatsAddressIsReportedAndNotReady) {
  TestNode& original = GetParam() % 2 == 0 ? follower() : *leader();
  TestNode& witness_node = follower(1);
  TestNode& second = add_node(original.name);
  second.advertise = original.computer.address();
  second.start(seats);
  run_for(6s);
  EXPECT_EQ(witness_node->namesakes(), (std::vector<Member>{{original.name, original.computer.address()}}));
  EXPECT_FALSE(second->could_take_over());
  EXPECT_TRUE(original->could_take_over());
  second.kill();
  run_for(4s);
  EXPECT_TRUE(witness_node->namesakes().empty());
}

TEST_P(Members, AQuickRestartIsNoSecondNode) {
  TestNode& restarting = follower();
  for (int round = 0; round < 100; ++round) {
    if (round % 7 == 0) {
      restarting.kill();
      restarting.start(seats);
    }
    run_for(GetParam() * 20ms);
    ASSERT_TRUE((*leader())->namesakes().empty());
  }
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
