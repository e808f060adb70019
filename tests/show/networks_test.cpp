// Every host has a cable to each of two networks.
#include <gtest/gtest.h>

#include "cluster/links/view_follower.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

sim::Computer& card_of(sim::Computer& computer, Network network) {
  return network == 0 ? computer : *computer.second_card();
}

class TwoNetworks : public testing::TestWithParam<Network>, protected Rig {
 protected:
  TwoNetworks() : Rig(kMinRingBytes, kMostNetworks) { world.run_for(3s); }

  void cut(Network network) {
    for (const Seat& seat : seats) card_of(*seat.computer, network).cut_off();
  }
  void mend(Network network) {
    for (const Seat& seat : seats) card_of(*seat.computer, network).heal();
  }

  void expect_one_copy_on_each_network() {
    const std::array before{machine.computer.sent.bytes, machine.computer.second_card()->sent.bytes};
    const uint64_t frames_before = machine.frames_handed();
    world.run_for(4s);
    const auto copy = static_cast<double>((machine.frames_handed() - frames_before) * machine.frame_bytes);
    for (const Network network : kNetworks) {
      const uint64_t sent = card_of(machine.computer, network).sent.bytes - before.at(network);
      EXPECT_NEAR(static_cast<double>(sent) / copy, 1.05, 0.06);
    }
  }

  void expect_every_frame_for(Duration span) {
    const size_t before = viewer.frames();
    world.run_for(span);
    EXPECT_EQ(viewer.frames() - before, static_cast<size_t>(span / machine.declared_rate.period()));
    EXPECT_LT(machine.taken.size() - machine.saved.size(), 10U);
  }

  NetworkReport what_the_agent_lacks() const {
    AgentReport newest;
    for (const Seat& seat : seats) {
      for (const AgentReport& report : seat.node->report().agents) {
        if (report.number > newest.number) newest = report;
      }
    }
    return newest.process.networks;
  }

  Machine& machine = on_air(add_machine());
  Viewer& viewer = add_viewer({.delay = 160ms});
};

TEST_P(TwoNetworks, TheCopiesTakeOneEachAndGoBackToThat) {
  expect_one_copy_on_each_network();
  cut(GetParam());
  expect_every_frame_for(20s);
  mend(GetParam());
  expect_every_frame_for(3s);
  expect_one_copy_on_each_network();
  EXPECT_EQ(world.count_of("conductor_lease_lapsed"), 0U);
}

TEST_P(TwoNetworks, TheCopiesTakeOneEachWhicheverNodeLacksACable) {
  for (const Seat& seat : seats) {
    card_of(*seat.computer, GetParam()).cut_off();
    expect_every_frame_for(5s);
    expect_one_copy_on_each_network();
    mend(GetParam());
    expect_every_frame_for(5s);
  }
}

TEST_P(TwoNetworks, AnOutputGetsEachFrameOnceFromEachHolderThatItAsksToSend) {
  const Viewer& doubled = add_viewer({.both_holders = true});
  const auto copies_at = [this](const sim::Computer& computer) {
    const auto received = [&] {
      return static_cast<double>(computer.received.bytes + computer.second_card()->received.bytes);
    };
    const double before = received();
    world.run_for(100 * machine.declared_rate.period());
    return (received() - before) / static_cast<double>(100 * machine.frame_bytes);
  };
  world.run_for(3s);
  EXPECT_NEAR(copies_at(viewer.computer), 1.1, 0.15);
  EXPECT_NEAR(copies_at(doubled.computer), 2.1, 0.15);
  cut(GetParam());
  world.run_for(5s);
  EXPECT_NEAR(copies_at(doubled.computer), 2.1, 0.15);
}

TEST_P(TwoNetworks, ANodeCanFailWhileOneIsDown) {
  cut(GetParam());
  world.run_for(2s);
  for (size_t node = 0; node < seats.size(); ++node) {
    seats[node].computer->lose_power();
    expect_every_frame_for(5s);
    start_node(node);
    expect_every_frame_for(10s);
    EXPECT_TRUE(seats[node].node->report().ready);
  }
}

TEST_P(TwoNetworks, DISABLED_OneCanDieSoonAfterHeavyLossOnTheOther) {
  const auto lose = [this](double share) {
    for (const Seat& seat : seats) {
      sim::Computer& card = card_of(*seat.computer, other_than(GetParam()));
      card.up.congestion.loss = card.down.congestion.loss = share;
    }
  };
  world.run_for(3s);
  for (const Duration respite : {5s, 3s, 2s, 1s}) {
    SCOPED_TRACE(respite / 1s);
    lose(0.36);
    world.run_for(7s);
    lose(0);
    world.run_for(respite);
    cut(GetParam());
    expect_every_frame_for(7s);
    mend(GetParam());
    world.run_for(5s);
  }
}

TEST_P(TwoNetworks, ACamerasNameStaysTakenWhileEitherIsHeard) {
  cut(GetParam());
  world.run_for(3s);
  const Machine& rival = add_machine();
  expect_every_frame_for(20s);
  EXPECT_EQ(rival.state.condition, CameraCondition::refused);
  EXPECT_EQ(machine.state.condition, CameraCondition::aligned);
}

TEST_P(TwoNetworks, AClientStaysInTouchAsEachFailsInTurn) {
  Host& host = world.add_computer("client").start_process();
  ViewFollower follower(host, {seats[0].computer->address(), seats[1].computer->address()}, {.name = "client"}, [] {});
  const Ticker upkeep(host, 200ms, [&] { follower.maintain(host.now()); });
  for (const Network network : {GetParam(), other_than(GetParam())}) {
    world.run_for(6s);
    cut(network);
    EXPECT_FALSE(world.run_until([&] { return !follower.in_touch(); }, 10s));
    mend(network);
  }
}

TEST_P(TwoNetworks, OnlyTheHostThatLacksACableReportsIt) {
  card_of(*seats[1].computer, GetParam()).cut_off();
  world.run_for(10s);
  EXPECT_TRUE(seats[1].node->report().networks.lacks(GetParam()));
  EXPECT_EQ(seats[0].node->report().networks.silent_for, 0ns);
  EXPECT_EQ(what_the_agent_lacks().silent_for, 0ns);

  mend(GetParam());
  card_of(machine.computer, GetParam()).cut_off({.one_way = true});
  expect_every_frame_for(6s);
  EXPECT_EQ(seats[1].node->report().networks.silent_for, 0ns);
  EXPECT_TRUE(what_the_agent_lacks().lacks(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(, TwoNetworks, testing::ValuesIn(kNetworks),
                         [](const auto& info) { return info.param == 0 ? "first" : "second"; });

}  // namespace
}  // namespace framealign::rig
