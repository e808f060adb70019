// A machine's frames from a cut that outlasts its clock's coasting are stamped again before they leave it.
#include "show/encoder.h"
#include "show/spool_fixtures.h"

namespace framealign::rig {
namespace {

class LongCut : public testing::Test, protected Rig {
 protected:
  explicit LongCut(size_t networks = 1) : Rig(uint64_t{4} << 30, networks) {
    machine.spool.size_limit = kRoom;
    on_air(machine);
    world.run_for(10s);
    take.begin_take();
    world.run_for(2s);
  }

  void cut_for(Duration length) {
    machine.computer.cut_off();
    world.run_for(length);
  }

  Fates replayed() {
    const Viewer& replay = add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 1h});
    world.run_for(60s);
    return {replay.groups, take.taken};
  }

  void come_back_and_end_take() {
    machine.computer.heal();
    world.run_for(40s);
    take.end_take();
    for (int second = 0; second < 300 && take.saved < take.taken.size(); ++second) world.run_for(1s);
    ASSERT_EQ(take.saved, take.taken.size());
  }

  void restart(size_t seat) {
    seats[seat].computer->lose_power();
    start_node(seat);
  }

  void restart_conductors(int times) {
    for (; times > 0; --times) {
      world.run_for(12s);
      const auto conductor = std::ranges::find_if(seats, [](const Seat& seat) { return seat.node->leading(); });
      ASSERT_NE(conductor, seats.end());
      restart(static_cast<size_t>(conductor - seats.begin()));
    }
  }

  void expect_no_times_once_the_clock_wanders() {
    const MachineTime start = machine.computer.clock.now();
    const double second = to_seconds(machine.computer.clock.at(world.now() + 1s) - start);
    machine.computer.clock.follow([from = world.now(), start, second](TrueTime time) {
      return start + from_seconds(to_seconds(time - from) * (second + 40e-6));
    });
    world.run_for(100s);
    come_back_and_end_take();
    const Fates fates = replayed();
    EXPECT_GT(fates.only_named, 100 * Encoder::kFramesPerSecond);
    EXPECT_EQ(fates.released + fates.only_named, take.taken.size());
  }

  Machine& machine = add_machine();
  Encoder take{machine, "stage", {.b_frames = 2, .frame_bytes = 500}};
};

TEST_F(LongCut, EveryFrameOfFiveMinutesIsAligned) {
  cut_for(5min);
  come_back_and_end_take();
  const Fates fates = replayed();
  EXPECT_EQ(fates.released, take.taken.size());
  EXPECT_EQ(fates.reasons, std::set<GapReason>{});
}

TEST_F(LongCut, SoIsATakeThatEndsInside) {
  cut_for(100s);
  take.end_take();
  world.run_for(10s);
  machine.computer.heal();
  world.run_for(40s);
  EXPECT_EQ(replayed().released, take.taken.size());
}

TEST_F(LongCut, SoIsOneThatBeginsInsideThoughItsNameComesBeforeTheClock) {
  take.end_take();
  world.run_for(2s);
  take.taken.clear();
  take.saved = 0;
  cut_for(85s);
  take.begin_take();
  world.run_for(15s);
  const Duration usual = std::exchange(machine.computer.up.delay, 30ms);
  machine.computer.heal();
  world.run_for(4s);
  machine.computer.up.delay = usual;
  come_back_and_end_take();
  EXPECT_EQ(replayed().released, take.taken.size());
}

TEST_F(LongCut, ANodeThatIsCutOffWithItChangesNothing) {
  sim::Computer& node = *std::ranges::find_if(seats, [](const Seat& seat) { return !seat.node->leading(); })->computer;
  const sim::Partition island{
      [&](const sim::Computer& other) { return &other != &node && &other != &machine.computer; }};
  node.cut_off(island);
  machine.computer.cut_off(island);
  world.run_for(150s);
  node.heal();
  come_back_and_end_take();
  EXPECT_EQ(replayed().released, take.taken.size());
}

class LongCutOnTwoNetworks : public LongCut {
 protected:
  LongCutOnTwoNetworks() : LongCut(kMostNetworks) {}
};

TEST_F(LongCutOnTwoNetworks, TwoLinksToANodeThatIsCutOffWithItAreNotTwoNodes) {
  sim::Computer& node = *std::ranges::find_if(seats, [](const Seat& seat) { return !seat.node->leading(); })->computer;
  const sim::Partition island{
      [&](const sim::Computer& other) { return &other.whole() != &node && &other.whole() != &machine.computer; }};
  const std::array cards{&node, node.second_card(), &machine.computer, machine.computer.second_card()};
  for (sim::Computer* card : cards) card->cut_off(island);
  world.run_for(150s);
  for (sim::Computer* card : cards) card->heal();
  come_back_and_end_take();
  EXPECT_EQ(replayed().released, take.taken.size());
}

TEST_F(LongCut, AChangeOfConductorInsideCostsNothing) {
  cut_for(90s);
  const auto conductor = std::ranges::find_if(seats, [](const Seat& seat) { return seat.node->leading(); });
  conductor->computer->cut_off();
  world.run_for(5s);
  conductor->computer->heal();
  world.run_for(20s);
  come_back_and_end_take();
  EXPECT_EQ(replayed().released, take.taken.size());
}

TEST_F(LongCut, NorDoNineRestartsOfTheConductorThatAnotherNodeHasSeen) {
  machine.computer.cut_off();
  restart_conductors(9);
  world.run_for(27s);
  come_back_and_end_take();
  EXPECT_EQ(replayed().released, take.taken.size());
}

TEST_F(LongCut, DISABLED_NorDoNineThatNoNodeHasRunThrough) {
  machine.computer.cut_off();
  restart_conductors(9);
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    restart(seat);
    world.run_for(9s);
  }
  come_back_and_end_take();
  EXPECT_EQ(replayed().released, take.taken.size());
}

TEST_F(LongCut, AClockThatWanderedVouchesForNothingAfterItsCoasting) {
  cut_for(100s);
  expect_no_times_once_the_clock_wanders();
}

TEST_F(LongCut, NorDoesOneWhoseWanderTheHandoversCouldHide) {
  machine.computer.cut_off();
  restart_conductors(9);
  expect_no_times_once_the_clock_wanders();
}

TEST_F(LongCut, TheNextAgentSendsTheNewTimes) {
  cut_for(110s);
  take.end_take();
  world.run_for(5s);
  machine.computer.set_link_mbps(2);  // so that the backlog is still there
  machine.computer.heal();
  world.run_for(12s);
  ASSERT_LT(take.saved, take.taken.size() - 30 * Encoder::kFramesPerSecond);
  machine.kill_agent();
  machine.computer.set_link_mbps(1000);
  machine.start_agent();
  world.run_for(40s);
  EXPECT_EQ(replayed().released, take.taken.size());
  EXPECT_TRUE(machine.agent->spool_is_empty());
}

}  // namespace
}  // namespace framealign::rig
