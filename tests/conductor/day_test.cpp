#include "conductor/cluster.h"
#include "time/clock/ntp.h"
#include "time/clock/time_of_day.h"

namespace framealign::test {
namespace {

// The nodes' wall clocks agree, as under NTP.
class Day : public Cluster {
 protected:
  void SetUp() override {
    start(3);
    const WallTime right = nodes[0].computer.clock.wall_now();
    for (TestNode& node : nodes) node.computer.clock.step_wall(right - node.computer.clock.wall_now());
    run_for(8s);
  }
  WallTime published() { return *time_of_day(follower()->view(), follower()->now()->estimate); }
};

TEST_P(Day, AStepOfTheConductorsClockAloneChangesNothing) {
  for (const Duration step : {-400ms, 5000ms, -5000ms, 400ms}) {
    const WallTime before = published();
    leader()->computer.clock.step_wall(step);
    run_for(5s);
    EXPECT_LT(std::chrono::abs(published() - before - 5s), 30ms);
  }
}

TEST_P(Day, ItFollowsOnceMostClocksHaveBeenSet) {
  leader()->computer.clock.step_wall(1h);
  run_for(10s);
  follower(1).computer.clock.step_wall(1h);
  run_for(3s);
  EXPECT_LT(std::chrono::abs(published() - leader()->computer.clock.wall_now()), 3ms);
}

TEST_P(Day, AFollowersRestartDoesNotLetALoneStepIn) {
  leader()->computer.clock.step_wall(5s);
  for (const size_t which : {0, 1}) {
    run_for(5s);
    TestNode& node = follower(which);
    node.kill();
    run_for(which * 3s);
    node.start(seats);
  }
  run_for(5s);
  EXPECT_LT(std::chrono::abs(published() - follower().computer.clock.wall_now()), 250ms);
}

TEST_P(Day, ANewConductorPutsItRightIfMostClocksAgreeWithItsOwn) {
  for (const size_t which : {0, 1}) follower(which).computer.clock.step_wall(-90s);
  run_for(5s);
  leader()->kill();
  run_for(6s);
  EXPECT_LT(std::chrono::abs(published() - leader()->computer.clock.wall_now()), 3ms);
}

TEST_P(Day, NoTimecodeChangesWhileARingHasItsFrame) {
  std::vector<std::pair<ClusterTime, WallTime>> told;
  for (int step = 0; step < 100; ++step) {
    for (TestNode& node : nodes) node.computer.clock.step_wall(1s);
    run_for(3s);
    const ClusterTime now = witness_reading().estimate;
    told.emplace_back(now, *time_of_day(follower()->view(), now));
  }
  for (const auto& [time, wall] : told) ASSERT_EQ(time_of_day(follower()->view(), time), wall);

  for (TestNode& node : nodes) node->note_horizon(told[90].first);
  run_for(2s);
  const View trimmed = follower()->view();
  EXPECT_LT(trimmed.day.size(), 50U);
  for (size_t kept = 90; kept < told.size(); ++kept)
    EXPECT_EQ(time_of_day(trimmed, told[kept].first), told[kept].second);
  run_for(2s);
  EXPECT_EQ(follower()->view().version, trimmed.version);
}

TEST_P(Day, AConductorThatBeganItFromAWrongClockIsOutvoted) {
  for (const size_t which : {0, 1}) follower(which).computer.clock.step_wall(10min);
  run_for(5s);
  EXPECT_LT(std::chrono::abs(published() - follower().computer.clock.wall_now()), 10ms);
  const size_t segments = follower()->view().day.size();
  run_for(10s);
  EXPECT_EQ(follower()->view().day.size(), segments);
}

TEST_P(Day, ANewEraDoesNotBeginItFromOneWrongClock) {
  for (size_t wrong = 0; wrong < nodes.size(); ++wrong) {
    for (TestNode& node : nodes) node.kill();
    nodes[wrong].computer.clock.step_wall(-10min);
    for (TestNode& node : nodes) node.start(seats);
    ASSERT_TRUE(await_leader(10s));
    for (int look = 0; look < 20; ++look) {
      const TestNode& conductor = *leader();
      const WallTime said = *time_of_day(conductor->view(), conductor->now()->estimate);
      ASSERT_LT(std::chrono::abs(said - nodes[(wrong + 1) % nodes.size()].computer.clock.wall_now()), 10ms);
      run_for(250ms);
    }
    nodes[wrong].computer.clock.step_wall(10min);
  }
}

TEST_P(Day, AnotherClockThatIsALittleOffDoesNotLetALoneStepIn) {
  follower(0).computer.clock.step_wall(-400ms);
  run_for(2s);
  leader()->computer.clock.step_wall(10min);
  run_for(10s);
  EXPECT_LT(std::chrono::abs(published() - follower(1).computer.clock.wall_now()), 250ms);
}

TEST_P(Day, AConductorsClockThatIsSlewedBackDoesNotDragIt) {
  run_for(90s);
  leader()->computer.clock.step_wall(2s);
  for (int step = 0; step < 250; ++step) {
    run_for(100ms);
    leader()->computer.clock.step_wall(-8ms);
  }
  for (int look = 0; look < 10; ++look) {
    run_for(10s);
    EXPECT_LT(std::chrono::abs(published() - follower().computer.clock.wall_now()), 100ms);
  }
}

// An NTP server that is locked to GNSS, and ten minutes ahead of every node's own clock.
class ReferencedDay : public Day {
 protected:
  WallTime house() const { return house_origin_ + world.now().time_since_epoch(); }

  void restart_all_with_references_at(std::initializer_list<size_t> places) {
    house_origin_ = nodes[0].computer.clock.wall_now() + 10min - world.now().time_since_epoch();
    for (TestNode& node : nodes) {
      node.kill();
      node.reference.reset();
    }
    for (const size_t place : places) nodes[place].reference = {{address_}};
    for (TestNode& node : nodes) node.start(seats);
    ASSERT_TRUE(await_leader(10s));
  }

  double ms_from(WallTime right) {
    const TestNode& conductor = *leader();
    return std::abs(to_ms(*time_of_day(conductor->view(), conductor->now()->estimate) - right));
  }

 private:
  WallTime house_origin_{};
  sim::Computer& computer_ = world.add_computer("gnss", {});
  Address address_{computer_.address().host, 123};
  std::unique_ptr<DatagramSocket> server_ =
      *computer_.start_process().open_datagrams({.bind = address_}, [this](const Datagram& datagram) {
        datagram.reply(ntp::answer_to(datagram.bytes, {house(), house(), 10us, true}));
      });
};

TEST_P(ReferencedDay, OneNodesReferenceOutranksTheOthersClocksWhoeverConducts) {
  for (size_t place = 0; place < nodes.size(); ++place) {
    restart_all_with_references_at({place});
    for (int look = 0; look < 40; ++look) {
      ASSERT_LT(ms_from(house()), 5) << "with a reference at node " << place << ", at look " << look;
      run_for(250ms);
    }
  }
}

TEST_P(ReferencedDay, ItSettlesWithinTwoMillisecondsOfTheReferenceWhoeverConducts) {
  for (size_t place = 0; place < nodes.size(); ++place) {
    restart_all_with_references_at({place});
    run_for(2min);
    EXPECT_LT(ms_from(house()), 2) << "with a reference at node " << place;
  }
}

TEST_P(ReferencedDay, OneWrongReferenceOfThreeIsOutvoted) {
  restart_all_with_references_at({0, 1, 2});
  run_for(5s);
  TestNode& wrong = follower();
  wrong.kill();
  wrong.reference = ReferenceOptions{};  // its own clock
  wrong.start(seats);
  run_for(10s);
  EXPECT_LT(ms_from(house()), 5);
}

TEST_P(ReferencedDay, TheNodesClocksCountAgainOnceNoneHasAReference) {
  restart_all_with_references_at({2});
  run_for(5s);
  nodes[2].kill();
  run_for(10s);
  EXPECT_LT(ms_from(nodes[0].computer.clock.wall_now()), 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReferencedDay, testing::Range<uint64_t>(1, 6));
INSTANTIATE_TEST_SUITE_P(Seeds, Day, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace framealign::test
