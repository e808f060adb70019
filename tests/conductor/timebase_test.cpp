#include <algorithm>

#include "conductor/cluster.h"
#include "time/beat/instants.h"
#include "time/clock/time_of_day.h"

namespace framealign::test {
namespace {

class Eras : public Cluster {
 protected:
  void SetUp() override {
    start(3);
    run_for(8s);
  }
  ClusterTime cut_all_power() {
    const ClusterTime last = (*leader())->now()->estimate;
    for (TestNode& node : nodes) {
      node.lose_power();
      node.computer.clock.step_wall(-24h);
    }
    return last;
  }
  WallTime median_wall_time() {
    std::vector<WallTime> times;
    times.reserve(nodes.size());
    for (const TestNode& node : nodes) times.push_back(node.computer.clock.wall_now());
    std::ranges::sort(times);
    return times[times.size() / 2];
  }
  void start_all() {
    for (TestNode& node : nodes) node.start(seats);
  }
};

TEST_P(Eras, AWallClockStepMovesOnlyTheTimeOfDay) {
  TestNode& first = *leader();
  const ClusterTime before = first->now()->estimate;
  for (TestNode& node : nodes) node.computer.clock.step_wall(-2h);
  run_for(3s);
  EXPECT_LT(std::chrono::abs(first->now()->estimate - before - 3s), 1ms);
  const auto told = time_of_day(follower()->view(), follower()->now()->estimate);
  EXPECT_LT(std::chrono::abs(*told - median_wall_time()), 3ms);
}

TEST_P(Eras, ATimecodeNeverChangesAndNoHandoverStepsIt) {
  std::vector<std::pair<ClusterTime, WallTime>> told;
  const auto at_first = time_of_day(follower()->view(), follower()->now()->estimate);
  ASSERT_LT(std::chrono::abs(*at_first - median_wall_time()), 300ms);
  for (int handover = 0; handover < 3; ++handover) {
    TestNode& old = *leader();
    old.kill();
    old.start(seats);
    for (int second = 0; second < 200; ++second) {
      run_for(second == 0 ? 3s : 1s);
      const ClusterTime now = witness_reading().estimate;
      told.emplace_back(now, *time_of_day(follower(1)->view(), now));
    }
  }
  for (const auto& [time, wall] : told) ASSERT_EQ(time_of_day((*leader())->view(), time), wall);
  EXPECT_LT(std::chrono::abs(told.back().second - median_wall_time()), 300ms);
  EXPECT_LT((*leader())->view().day.size(), 12U);
}

TEST_P(Eras, AHundredHandoversKeepOneEraAndItsRate) {
  witness_uncertified = {};
  for (int handover = 0; handover < 100 && !HasFailure(); ++handover) {
    TestNode& old = *leader();
    old.lose_power();
    ASSERT_TRUE(await_leader(2s));
    old.start(seats);
    run_for(3s + random() % 5000 * 1ms);
  }
  EXPECT_EQ((*leader())->view().era, first_era);
  EXPECT_EQ(witness_uncertified, 0s);
  const ClusterTime before = (*leader())->now()->estimate;
  run_for(10s);
  EXPECT_LT(std::chrono::abs((*leader())->now()->estimate - before - 10s), 2500us);
}

TEST_P(Eras, ANewOneStartsAboveTheDisks) {
  witness_process->kill();
  const ClusterTime last = cut_all_power();
  nodes[2].stored_era = 70'000;
  nodes[2].stored_time = last;
  start_all();
  ASSERT_TRUE(await_leader(2s));
  EXPECT_TRUE(is_begun_afresh((*leader())->view().era));
  EXPECT_GT((*leader())->view().era, nodes[2].stored_era);
  EXPECT_GE((*leader())->now()->estimate, last + 10s);
}

TEST_P(Eras, OneThatEverybodyHasForgottenIsNotBegunAgain) {
  witness_process->kill();
  std::set<uint32_t> eras;
  for (int outage = 0; outage < 3; ++outage) {
    nodes[2].stored_time = cut_all_power();
    nodes[2].stored_era = 1;
    start_all();
    ASSERT_TRUE(await_leader(2s));
    EXPECT_TRUE(eras.insert((*leader())->view().era).second);
  }
}

TEST_P(Eras, ANewOneStartsAboveTheAgentsWhenTheDisksAreEmpty) {
  const ClusterTime last = cut_all_power();
  run_for(5min);
  start_all();
  ASSERT_TRUE(await_leader(2s));
  EXPECT_TRUE(is_begun_afresh((*leader())->view().era));
  EXPECT_GE((*leader())->now()->estimate, last + 5min + 9s);
  run_for(2s);
  EXPECT_EQ(witness_reading().era, (*leader())->view().era);
}

TEST_P(Eras, AWitnessThatWasMissedMovesTheClusterAboveIt) {
  const ClusterTime last = cut_all_power();
  witness_process->computer().cut_off();
  start_all();
  world.run_for(10s);
  witness_process->computer().heal();
  world.run_for(3s);
  EXPECT_GT((*leader())->now()->estimate, last + 20s);
  EXPECT_EQ(witness_reading().era, (*leader())->view().era);
  EXPECT_TRUE(witness_reading().certified);
}

TEST_P(Eras, StrayDatagramsChangeNothing) {
  const TestNode& first = *leader();
  const View before = first->view();
  const auto socket = witness_process->open_datagrams({}, [](const Datagram&) {}).value();
  for (int number = 0; number < 2000; ++number) {
    std::vector<std::byte> bytes(random() % 200 + 1, std::byte{1});
    if (number % 4 != 0) std::ranges::generate(bytes, [&] { return static_cast<std::byte>(random()); });
    bytes[0] = static_cast<std::byte>(number % 2 == 0 ? 1 : 16 + random() % 2);
    if (number == 1001) {
      bytes = wire::encode(TimeProbe{.era = first_era + 1, .used = first->now()->estimate + 1h});
      bytes.resize(wire::encoded_size(TimeReply{}));
    }
    for (const Member& seat : seats) socket->send(seat.address, bytes);
    world.run_for(1ms);
  }
  run_for(1s);
  EXPECT_TRUE(first->leading());
  EXPECT_EQ(first->view().epoch, before.epoch);
  EXPECT_EQ(first->view().members, before.members);
}

TEST_P(Eras, AJoinedNodeCarriesTheTimeAcrossARestartOfEverySeat) {
  TestNode& joined = join();
  run_for(10s);
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    nodes[seat].kill();
    nodes[seat].start(seats);
  }
  ASSERT_TRUE(await_leader(4s));
  EXPECT_EQ((*leader())->view().era, first_era);
  EXPECT_EQ(state_of(joined), MemberState::up);
}

TEST_P(Eras, AMemberRemindsSeatsOfASkipThatTheyForgot) {
  cut_all_power();
  start_all();
  TestNode& joined = join();
  run_for(10s);
  ASSERT_EQ(joined->view().skips.size(), 1U);
  joined.computer.cut_off();
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    nodes[seat].kill();
    nodes[seat].start(seats);
  }
  run_for(5s);
  joined.computer.heal();
  run_for(5s);
  EXPECT_EQ((*leader())->view().skips.size(), 2U);
}

TEST_P(Eras, BeatsReportedToAFollowerOutliveTheConductor) {
  constexpr FrameRate kRate{50, 1};
  // A lone camera's rate takes longer to measure than a full show's.
  const size_t cameras = GetParam() % 2 == 0 ? 60 : 1;
  TestNode& first = *leader();
  TestNode& reported_to = follower();
  const ClusterTime origin = first->now()->estimate;
  const auto last_exposure = [&] { return origin + (reported_to->now()->estimate - origin) / 20ms * 20'003us; };
  const auto report_for = [&](Duration span) {
    for (; span > 0s; span -= 250ms) {
      std::vector<CameraPhase> phases(cameras, {kRate, last_exposure(), 1ms});
      for (uint64_t name = 0; CameraPhase & phase : phases) phase.camera = name++;
      reported_to->on_phase_report(1, {first_era, phases}, {});
      run_for(250ms);
    }
  };
  report_for(cameras == 1 ? 7s : 3s);
  ASSERT_TRUE(beat_settled(reported_to->view(), kRate, last_exposure()));
  const View before = reported_to->view();
  first.lose_power();
  report_for(20s);
  const ClusterTime exposure = last_exposure();
  const ClusterTime instant = next_tick(reported_to->view(), kRate, exposure - 5ms);
  EXPECT_LT(std::chrono::abs(instant - exposure), 100us);
  EXPECT_EQ(instant, next_tick(before, kRate, exposure - 5ms));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Eras, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace framealign::test
