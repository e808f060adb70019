#include <gmock/gmock.h>

#include "cluster/links/placement.h"
#include "ledger/reading.h"
#include "playout/complete/run_supply.h"

// A frame is `lost` or `expired` only if its source cannot send it, and no member can have it.
namespace framealign::rig {
namespace {

class Proof : public testing::Test {
 protected:
  Proof() { machine.spool.size_limit = uint64_t{4} << 30; }

  size_t holder(size_t rank) const {
    const View view = reading.reader->view();
    return rank_members(view, "stage")[rank]->name[0] - 'a';
  }
  void turn_the_rings() {
    std::deque<Encoder>& heavy = heavy_.emplace_back();
    for (int number = 0; number < 8; ++number)
      heavy.emplace_back(machine, std::to_string(number), Encoder::Options{.frame_bytes = 100'000}).begin_take();
    rig.world.run_for(30s);
    for (Encoder& encoder : heavy) encoder.end_take();
    rig.world.run_for(15s);
  }
  void restart(std::initializer_list<size_t> seats, bool wiped) {
    for (const size_t seat : seats) rig.seats[seat].computer->lose_power();
    for (const size_t seat : seats) {
      if (wiped) rig.seats[seat].drive->contents() = {};
      rig.start_node(seat);
    }
    rig.world.run_for(30s);
  }
  void list_from(ClusterTime from) {
    reading.list({{"stage"}, from});
    rig.world.run_for(2s);
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.frame_bytes = 200}};
  Reading reading{rig, "reader"};

 private:
  std::deque<std::deque<Encoder>> heavy_;
};

TEST_F(Proof, ARunThatNoManifestListsIsPendingWhileItsMachineIsSilent) {
  for (const Rig::Seat& seat : rig.seats) seat.drive->size_limit = uint64_t{8} << 30;
  Encoder backlog(machine, "stage", {.frame_bytes = 50'000});
  machine.computer.cut_off();
  backlog.begin_take();
  rig.world.run_for(8s);
  std::vector<Bytes> catalogs;
  catalogs.reserve(rig.seats.size());
  for (const Rig::Seat& seat : rig.seats) catalogs.push_back(seat.drive->contents().side_files[SideFile::catalog]);
  machine.computer.set_link_mbps(100);
  machine.computer.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return backlog.saved > 10; }, 20s));
  machine.computer.cut_off();
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
    rig.seats[seat].computer->lose_power();
    rig.seats[seat].drive->contents().side_files[SideFile::catalog] = catalogs[seat];
  }
  restart({0, 1, 2}, false);
  Reading later(rig, "later");
  later.list({{"stage"}});
  rig.world.run_for(3min);
  ASSERT_EQ(later.listing().runs.size(), 1);
  EXPECT_EQ(later.listing().runs.begin()->second.source, 0);
  EXPECT_THAT(later.ever_said, testing::ElementsAre(Standing::held, Standing::pending));
  EXPECT_EQ(later.standing_of("stage", backlog.taken.back()), Standing::pending);
}

TEST(RunOfNoManifest, ItsHoleIsLostOnlyIfAnEarlierReleaseSavedIt) {
  for (const Basis basis : {Basis::none, Basis::measured}) {
    RunSupply supply({.run = 1}, false);
    supply.follow({.stretches = {{0, 10, Standing::lost}, {10, 11, Standing::held}}, .entries = 11});
    supply.note_fetched({1, 10, 11}, {Entry{{.run = 1, .index = 10, .seq = 10, .basis = basis}}});
    EXPECT_EQ(supply.steps().empty(), basis == Basis::measured);
  }
}

TEST_F(Proof, AReaderThatWasAwayWhileNodesJoinedAsksThemToo) {
  for (const Rig::Seat& seat : rig.seats) seat.drive->size_limit = uint64_t{8} << 30;
  std::deque<Encoder> cameras;
  std::deque<Reading> readers;
  for (int number = 0; number < 24; ++number) {
    cameras.emplace_back(machine, std::to_string(number), Encoder::Options{.frame_bytes = 200}).begin_take();
    readers.emplace_back(rig, fmt::format("reader{}", number)).list({{"*"}});
  }
  for (Reading& each : readers) each.computer.cut_off();
  for (const char* name : {"d", "e", "f"}) rig.add_node(name);
  rig.world.run_for(14s);
  for (Reading& each : readers) {
    each.computer.heal();
    rig.world.run_for(130ms);
  }
  rig.world.run_for(8s);
  for (const Reading& each : readers) EXPECT_FALSE(each.ever_said.contains(Standing::lost)) << each.computer.name();
}

TEST_F(Proof, WhatOneRingOverwroteIsUnavailableWhileALongerOneIsSilent) {
  rig.seats[holder(0)].drive->size_limit = uint64_t{8} << 30;
  stage.begin_take();
  turn_the_rings();
  rig.seats[holder(0)].computer->lose_power();
  rig.world.run_for(5s);
  for (const bool replay : {false, true}) {
    reading.reader->set_replay(replay);
    list_from({});
    EXPECT_EQ(reading.standing_of("stage", stage.taken[100]), Standing::unavailable);
  }
  restart({holder(0)}, false);
  EXPECT_EQ(reading.standing_of("stage", stage.taken[100]), Standing::held);
}

TEST_F(Proof, ANodeThatDiedLongAgoHoldsUpNoReplayOfTheWholeHistory) {
  stage.begin_take();
  turn_the_rings();
  rig.seats[holder(0)].computer->lose_power();
  turn_the_rings();
  machine.stop_encoder();
  stage.end_take();
  rig.world.run_for(kDefaultPatience);
  const Viewer& replay = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 1h});
  rig.world.run_for(2s);
  EXPECT_GT(replay.frames(), 500);
}

class ProofOfLostDisks : public Proof, public testing::WithParamInterface<bool> {};

TEST_P(ProofOfLostDisks, TheirFramesAreLostThoughTheRunsStartHasExpired) {
  stage.begin_take();
  turn_the_rings();
  const ClusterTime from = reading.now() - 8s;
  const Position frame = stage.taken[stage.taken.size() - 200];
  if (GetParam()) stage.end_take();
  rig.world.run_for(2s);
  restart({holder(0), holder(1)}, true);
  list_from(from);
  ASSERT_GT(reading.listing().horizon, ClusterTime{});
  EXPECT_EQ(reading.standing_of("stage", frame), Standing::lost);
  list_from({});
  EXPECT_EQ(reading.standing_of("stage", stage.taken.front()), Standing::expired);
  EXPECT_EQ(reading.standing_of("stage", frame), Standing::lost);
}

INSTANTIATE_TEST_SUITE_P(TakeIsOver, ProofOfLostDisks, testing::Bool());

// The still hides where the frames that were overwritten end, and those that went with the disks begin.
TEST_F(Proof, AHoleThatMustEndPastTheHorizonIsNotCalledExpired) {
  stage.begin_take();
  turn_the_rings();
  stage.hang();
  rig.world.run_for(30s);
  stage.end_still();
  rig.world.run_for(5s);
  const Position frame = stage.taken[stage.taken.size() - 200];
  restart({holder(0), holder(1)}, true);
  const Viewer& replay = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 1h});
  rig.world.run_for(10s);
  EXPECT_GT(replay.frames(), 500);
  EXPECT_THAT(Fates(replay.groups, {frame}).reasons, testing::ElementsAre(GapReason::lost));
}

TEST_F(Proof, OneThatOnlyEndsInAStillIs) {
  stage.begin_take();
  rig.world.run_for(10s);
  stage.hang();
  turn_the_rings();
  const std::vector<Position> before = stage.taken;
  stage.end_still();
  rig.world.run_for(5s);
  const Viewer& replay = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 1h});
  rig.world.run_for(10s);
  EXPECT_THAT(Fates(replay.groups, before).reasons, testing::ElementsAre(GapReason::expired));
}

TEST_F(Proof, SoIsOneThatANodeLacksWhileItStillChecksItsRing) {
  stage.begin_take();
  rig.world.run_for(10s);
  const std::vector<Position> before = stage.taken;
  turn_the_rings();
  rig.seats[0].drive->read_latency = 150ms;
  restart({0}, false);
  const Viewer& replay = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 1h});
  rig.world.run_for(10s);
  EXPECT_THAT(Fates(replay.groups, before).reasons, testing::ElementsAre(GapReason::expired));
}

TEST_F(Proof, SoIsOneThatFollowsWhatAnAgentDropped) {
  Machine& cramped = rig.on_air(rig.add_machine("beside", {.usual = 3'000'000, .most = 3'000'000}));
  Encoder take{cramped, "take", {.frame_bytes = 200}};
  take.begin_take();
  rig.world.run_for(3s);
  cramped.computer.cut_off();
  rig.world.run_for(5s);
  cramped.computer.heal();
  turn_the_rings();
  const Viewer& replay = rig.add_viewer({.cameras = {"take"}, .mode = OutputMode::complete, .rewind = 1h});
  rig.world.run_for(10s);
  EXPECT_GT(replay.frames(), 500);
  EXPECT_GT(replay.gapped(GapReason::agent_overflow), 0);
  EXPECT_GT(replay.gapped(GapReason::expired), 500);
  EXPECT_EQ(replay.gapped(GapReason::lost), 0);
}

TEST_F(Proof, AStillThatOutlastsTheHistoryIsNoLoss) {
  stage.begin_take();
  rig.world.run_for(10s);
  stage.hang();
  turn_the_rings();
  const ClusterTime from = reading.now();
  const Position before = stage.taken.back();
  rig.world.run_for(2s);
  stage.end_still();
  rig.world.run_for(5s);
  ASSERT_EQ(stage.taken.back().run, before.run);
  list_from(from);
  EXPECT_EQ(reading.standing_of("stage", before), std::nullopt);
  EXPECT_EQ(reading.standing_of("stage", {before.run, before.index + 50}), Standing::held);
}

TEST_F(Proof, WhatADeadMachineHadCountedIsOlderThanItsLastWatermark) {
  Machine& other = rig.on_air(rig.add_machine("stage"));
  rig.world.run_for(5s);
  other.computer.lose_power();
  rig.world.run_for(5s);
  const ClusterTime from = reading.now();
  turn_the_rings();
  list_from(from);
  const ListedRun& run = reading.listing().runs.at({"stage", other.saved.back().run});
  ASSERT_EQ(run.stretches.front().standing, Standing::expired);
  EXPECT_LT(run.stretches.front().latest, from);
}

TEST_F(Proof, ATakeThatExpiredBeforeTheQueryStaysOutOfItOnceTheRingsPassItsStart) {
  Machine& other = rig.on_air(rig.add_machine("stage"));
  rig.world.run_for(5s);
  const Position frame = other.saved.front();
  other.kill_agent();
  turn_the_rings();
  const ClusterTime from = reading.now();
  list_from(from);
  other.start_agent();
  turn_the_rings();
  ASSERT_GT(reading.listing().horizon, from);
  EXPECT_EQ(reading.standing_of("stage", frame), std::nullopt);
}

TEST_F(Proof, ASilentSpareMattersOnceTheCamerasTakeIsOver) {
  stage.begin_take();
  rig.on_air(rig.add_machine("spare")).computer.cut_off();
  const ClusterTime cut_at = reading.now();
  list_from({});
  rig.world.run_for(10s);
  EXPECT_GT(reading.listing().through, cut_at);
  stage.end_take();
  rig.world.run_for(5s);
  EXPECT_LT(reading.listing().through, cut_at);
}

}  // namespace
}  // namespace framealign::rig
