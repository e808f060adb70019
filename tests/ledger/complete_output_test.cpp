#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "playout/output/cursor.h"
#include "show/encoder.h"

namespace framealign::rig {
namespace {

using testing::Contains;

class Merge : public testing::Test {
 protected:
  Merge() {
    machine.spool.size_limit = uint64_t{4} << 30;
    stage.begin_take();
    rig.world.run_for(3s);
  }

  Viewer& record(OutputOptions options = {}) {
    options.mode = OutputMode::complete;
    options.cameras = {"healthy", "stage"};
    Viewer& viewer = rig.add_viewer(std::move(options));
    rig.world.run_for(2s);
    return viewer;
  }

  bool keeps_up(const Viewer& viewer) const {
    const auto frame = std::prev(healthy.taken.end(), 6 * Encoder::kFramesPerSecond);
    return viewer.got(frame->first, frame->second);
  }

  void restart_nodes() {
    for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) rig.start_node(seat);
    rig.world.run_for(8s);
  }

  // Those from `first` on that were taken some seconds ago.
  std::vector<Position> settled(const Encoder& encoder, size_t first) {
    const std::vector<Position> frames(encoder.taken.begin() + static_cast<ptrdiff_t>(first), encoder.taken.end());
    rig.world.run_for(8s);
    return frames;
  }

  Rig rig{uint64_t{8} << 30};
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage"};
};

TEST_F(Merge, WaitsForASilentMachineForItsPatienceAndNamesWhatComesLaterOnce) {
  const Viewer& recorder = record();
  const Viewer& keeper = record({.keep_unaligned = true});
  const size_t first = stage.taken.size();
  machine.computer.cut_off();
  rig.world.run_for(kDefaultPatience - 10s);
  EXPECT_FALSE(keeps_up(recorder));
  rig.world.run_for(20s);
  EXPECT_TRUE(keeps_up(recorder));
  EXPECT_TRUE(keeps_up(keeper));

  machine.computer.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return stage.saved + 50 > stage.taken.size(); }, 3min));
  rig.world.run_for(15s);
  const std::vector<Position> frames = settled(stage, first);
  for (const Viewer* each : {&recorder, &keeper}) {
    const Fates fates(each->groups, frames);
    EXPECT_EQ(fates.unmentioned + fates.repeated + fates.blanket_gaps, 0);
    EXPECT_THAT(fates.reasons, Contains(GapReason::late));
    EXPECT_FALSE(fates.reasons.contains(GapReason::lost));
    EXPECT_GT(fates.released, 500);
    EXPECT_TRUE(keeps_up(*each));
  }
  EXPECT_EQ(Fates(keeper.groups, frames).only_named, 0);
}

TEST_F(Merge, OneThatOpensLongAfterAMachineDiedDoesNotWaitForIt) {
  machine.computer.cut_off();
  rig.world.run_for(kDefaultPatience + 10s);
  const Viewer& recorder = record();
  rig.world.run_for(8s);
  EXPECT_TRUE(keeps_up(recorder));
}

TEST_F(Merge, OfTwoMachinesWithOneCameraTheLaterIsGroupedAndTheOtherSuperseded) {
  Encoder stand_in(healthy, "stage");
  const Viewer& keeper = record({.keep_unaligned = true});
  const size_t first = stage.taken.size();
  machine.computer.cut_off();
  rig.world.run_for(5s);
  stand_in.begin_take();
  rig.world.run_for(10s);
  stage.end_take();
  machine.computer.heal();
  rig.world.run_for(10s);
  const std::vector<Position> spares = settled(stand_in, 0);
  const Fates displaced(keeper.groups, settled(stage, first));
  EXPECT_EQ(Fates(keeper.groups, spares).released, spares.size());
  EXPECT_GT(displaced.released, 200);
  EXPECT_GT(displaced.unaligned, 400);
  EXPECT_EQ(displaced.unmentioned + displaced.repeated + displaced.only_named, 0);
  EXPECT_EQ(displaced.reasons, std::set{GapReason::superseded});
}

TEST_F(Merge, ItsCursorHasAPlaceInARunThatItHasPassedAndOneInTheSpares) {
  Encoder stand_in(healthy, "stage");
  Viewer& before = record({.patience = 10s, .keep_unaligned = true});
  const size_t first = stage.taken.size();
  machine.computer.cut_off();
  rig.world.run_for(8s);
  stage.end_take();
  stand_in.begin_take();
  rig.world.run_for(20s);
  ASSERT_GT(Fates(before.groups, stand_in.taken).released, 500);
  const std::vector<std::byte> cursor = before.output->cursor();
  before.output.reset();

  machine.computer.heal();
  rig.world.run_for(10s);
  const Viewer& after = record({.keep_unaligned = true, .cursor = cursor});
  const std::vector<Position> spares = settled(stand_in, 0);
  std::vector<Group> groups = before.groups;
  groups.insert(groups.end(), after.groups.begin(), after.groups.end());
  EXPECT_EQ(Fates(groups, spares).released, spares.size());
  const Fates backlog(groups, {stage.taken.begin() + static_cast<ptrdiff_t>(first), stage.taken.end()});
  EXPECT_GT(backlog.unaligned, 300);
  EXPECT_EQ(backlog.unmentioned + backlog.repeated + backlog.only_named, 0);
}

// A live output's cursor has the one place for each camera that earlier releases kept.
TEST_F(Merge, GoesOnFromACursorWithOnePlaceForEachCamera) {
  Viewer& before = rig.add_viewer({.cameras = {"stage"}});
  rig.world.run_for(3s);
  const size_t first = stage.taken.size();
  rig.world.run_for(3100ms);
  const std::vector<std::byte> cursor = before.output->cursor();
  ASSERT_FALSE(decode_cursor(cursor).value().tracks.front().places);
  before.output.reset();
  rig.world.run_for(2s);
  stage.begin_run();
  rig.world.run_for(5s);

  const Viewer& after = record({.cursor = cursor});
  const std::vector<Position> frames = settled(stage, first);
  std::vector<Group> groups = before.groups;
  groups.insert(groups.end(), after.groups.begin(), after.groups.end());
  EXPECT_EQ(Fates(groups, frames).released, frames.size());
}

// Nor did those releases keep manifests, so after an upgrade only such a cursor shows that a machine may have more.
class Upgrade : public Merge {
 protected:
  void SetUp() override {
    Viewer& before = rig.add_viewer({.cameras = {"healthy", "stage"}});
    rig.world.run_for(3s);
    cursor = before.output->cursor();
    before.output.reset();
    first_owed = stage.taken.size();
    machine.computer.cut_off();
    rig.world.run_for(5s);
    stage.end_take();
    rig.world.run_for(3s);
    machine.computer.lose_power();
    for (const Rig::Seat& seat : rig.seats) {
      seat.computer->lose_power();
      seat.drive->contents().side_files.erase(SideFile::catalog);
    }
    restart_nodes();
  }

  std::vector<std::byte> cursor;
  size_t first_owed = 0;
};

TEST_F(Upgrade, ARecorderWaitsForTheSpoolOfAMachineThatStartsLate) {
  const Viewer& after = record({.cursor = cursor});
  rig.world.run_for(40s);
  machine.computer.restore_power();
  machine.computer.heal();
  machine.start_agent();
  rig.world.run_for(20s);
  const std::vector<Position> frames = settled(stage, first_owed);
  EXPECT_EQ(Fates(after.groups, frames).released, frames.size());
  EXPECT_TRUE(keeps_up(after));
}

TEST_F(Upgrade, AndGoesOnAfterItsPatienceIfThatNeverStarts) {
  const Viewer& after = record({.cursor = cursor});
  rig.world.run_for(kDefaultPatience + 20s);
  EXPECT_TRUE(keeps_up(after));
}

TEST_F(Merge, ACameraThatIsDroppedWhileItsHoldersAreDownIsOwedNothingAfterTheDrop) {
  std::deque<Encoder> cameras;
  OutputOptions options{.mode = OutputMode::complete};
  for (int number = 0; number < 8; ++number)
    cameras.emplace_back(machine, options.cameras.emplace_back(std::to_string(number))).begin_take();
  rig.world.run_for(3s);
  Viewer& recorder = rig.add_viewer(options);
  rig.world.run_for(5s);
  const size_t groups_before = recorder.groups.size();
  recorder.computer.cut_off();
  rig.world.run_for(3s);
  for (const size_t seat : {0, 1}) rig.seats[seat].computer->lose_power();
  recorder.computer.heal();
  rig.world.run_for(5s);
  for (const std::string& camera : options.cameras) recorder.output->drop_camera(camera);
  rig.world.run_for(8s);
  for (const size_t seat : {0, 1}) rig.start_node(seat);
  rig.world.run_for(15s);
  size_t drops = 0;
  for (const Group& group : recorder.groups | std::views::drop(groups_before)) {
    drops += group.dropped.size();
    for (const Gap& gap : group.gaps) ADD_FAILURE() << name_of(gap.reason) << " from " << gap.first_seq;
  }
  EXPECT_EQ(drops, cameras.size());
}

TEST_F(Merge, DISABLED_TheEndOfATakeDoesNotPauseTheOtherCameras) {
  const Viewer& recorder = record();
  stage.end_take();
  for (int second = 0; second < 8; ++second) {
    const size_t frames = recorder.frames();
    rig.world.run_for(1s);
    EXPECT_GT(recorder.frames(), frames) << second;
  }
}

TEST(FullRings, ARecorderDoesNotWaitAgainForACrashedTakeWhenTheyOverwriteIt) {
  Rig rig(uint64_t{512} << 20);
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& doomed = rig.on_air(rig.add_machine("doomed"));
  const Viewer& recorder = rig.add_viewer({.cameras = {"healthy", "doomed"}, .mode = OutputMode::complete});
  rig.world.run_for(3s);
  rig.seats[2].computer->lose_power();
  rig.world.run_for(5s);
  doomed.kill_agent();
  doomed.start_agent();
  rig.world.run_for(15s);
  healthy.frame_bytes = 300'000;
  const auto is_behind = [&] { return recorder.groups.back().instant < rig.seats[0].node->report().now - 8s; };
  for (int second = 0; second < 80; ++second) {
    rig.world.run_for(1s);
    ASSERT_FALSE(is_behind()) << second;
  }
  EXPECT_GT(rig.world.count_of("ring_segment_reused"), 10);
}

class RefusingRings : public testing::Test {
 protected:
  RefusingRings() {
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      rig.seats[seat].computer->lose_power();
      rig.seats[seat].when_full = WhenFull::refuse;
      rig.start_node(seat);
    }
    for (const char* camera : {"filler", "0", "1", "2"}) {
      machines.push_back(&rig.add_machine(camera));
      machines.back()->spool.size_limit = uint64_t{16} << 30;
      rig.on_air(*machines.back());
    }
    recorder = &rig.add_viewer({.cameras = {"0", "1", "2"}, .mode = OutputMode::complete, .patience = 24h});
    recorder->output->set_resumes(Resumes::always);
    rig.world.run_for(5s);
    for (const char* camera : {"a", "b", "c"}) machines[0]->add_camera(camera);
    machines[0]->frame_bytes = 60'000;
  }

  Rig rig{uint64_t{512} << 20};
  std::vector<Machine*> machines;
  Viewer* recorder = nullptr;
};

TEST_F(RefusingRings, ARecorderThatCatchesUpWaitsForWhatIsInTheSpools) {
  recorder->computer.cut_off();
  rig.world.run_for(140s);
  const ClusterTime healed = rig.seats[0].node->report().now;
  recorder->computer.heal();
  rig.world.run_for(3min);
  EXPECT_EQ(recorder->gapped(GapReason::late) + recorder->gapped(GapReason::expired), 0);
  EXPECT_GT(recorder->groups.back().instant, healed);
}

// The rings fill with the other cameras' later frames, which it cannot take before that machine's.
TEST_F(RefusingRings, TheyHaveRoomForTheMachineThatARecorderWaitsFor) {
  machines[1]->computer.cut_off();
  ASSERT_TRUE(rig.world.run_until([&] { return rig.world.count_of("store_stopped_saving") >= 3; }, 2min));
  rig.world.run_for(10s);
  const ClusterTime healed = rig.seats[0].node->report().now;
  machines[1]->computer.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return recorder->groups.back().instant > healed; }, 2min));
  EXPECT_EQ(recorder->gapped(GapReason::late) + recorder->gapped(GapReason::expired), 0);
}

TEST_F(RefusingRings, SavingInOrderCrossesALongBreakPromptly) {
  recorder->computer.cut_off();
  ASSERT_TRUE(rig.world.run_until([&] { return rig.world.count_of("store_stopped_saving") >= 3; }, 2min));
  for (Machine* machine : machines) machine->stop_encoder();
  rig.world.run_for(10min);
  Encoder later(*machines[1], "0");
  later.begin_take();
  rig.world.run_for(5s);
  later.end_take();
  ASSERT_EQ(later.saved, 0);
  recorder->computer.heal();
  EXPECT_TRUE(rig.world.run_until([&] { return later.saved == later.taken.size(); }, 1min));
}

// Its backlog is several times the reserve, and lies behind frames that the recorder needs later.
TEST_F(RefusingRings, AlsoIfThatMachineIsHeavyAndTheNodesRestart) {
  machines[1]->computer.cut_off();
  machines[1]->frame_bytes = 150'000;
  ASSERT_TRUE(rig.world.run_until([&] { return rig.world.count_of("store_stopped_saving") >= 3; }, 2min));
  const ClusterTime healed = rig.seats[0].node->report().now;
  machines[1]->frame_bytes = machines[0]->frame_bytes = 1000;
  machines[1]->computer.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return rig.world.count_of("ring_reused_out_of_turn") > 0; }, 2min));
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
    rig.seats[seat].computer->lose_power();
    rig.start_node(seat);
    rig.world.run_for(5s);
  }
  ASSERT_TRUE(rig.world.run_until([&] { return recorder->groups.back().instant > healed; }, 5min));
  for (const GapReason reason : {GapReason::late, GapReason::expired, GapReason::lost, GapReason::unavailable})
    EXPECT_EQ(recorder->gapped(reason), 0);
}

TEST_F(Merge, FramesOfAbsentHoldersAreUnavailableOnceItsPatienceIsOver) {
  rig.add_node("d");
  rig.add_node("e");
  std::vector<std::unique_ptr<Encoder>> cameras;
  std::vector<std::string> names;
  rig.world.run_for(8s);
  for (int number = 0; number < 30; ++number) {
    cameras.push_back(std::make_unique<Encoder>(healthy, names.emplace_back(std::to_string(number))));
    cameras.back()->begin_take();
  }
  rig.world.run_for(10s);
  for (const size_t seat : {3, 4}) rig.seats[seat].computer->lose_power();
  rig.world.run_for(5s);
  const Viewer& replay =
      rig.add_viewer({.cameras = names, .mode = OutputMode::complete, .rewind = 12s, .patience = 10s});
  rig.world.run_for(30s);
  EXPECT_GT(replay.gapped(GapReason::unavailable), 100);
  EXPECT_EQ(replay.gapped(GapReason::lost), 0);
  EXPECT_GT(replay.frames(), 30 * 1000);
}

TEST_F(Merge, AReplayHasABacklogThoughTheNodesRestartBeforeAndAfterItIsSaved) {
  machine.computer.cut_off();
  rig.world.run_for(10s);
  restart_nodes();
  const size_t first = stage.taken.size();
  rig.world.run_for(10s);
  machine.computer.heal();
  rig.world.run_for(15s);
  const std::vector<Position> frames = settled(stage, first);
  restart_nodes();
  const Viewer& replay = record({.rewind = 50s, .keep_unaligned = true});
  rig.world.run_for(15s);
  const Fates fates(replay.groups, frames);
  EXPECT_EQ(fates.released + fates.unaligned, frames.size());
}

TEST_F(Merge, ARestartOfAllNodesGivesNoOutputAGapOfRunZeroOrALostOne) {
  const Viewer& recorder = record();
  const Viewer& live = rig.add_viewer({.cameras = {"healthy", "stage"}});
  rig.world.run_for(3s);
  stage.end_take();
  rig.world.run_for(3s);
  restart_nodes();
  stage.begin_take();
  rig.world.run_for(15s);
  for (const Viewer* each : {&recorder, &live}) {
    EXPECT_TRUE(keeps_up(*each));
    EXPECT_EQ(Fates(each->groups, {}).blanket_gaps, 0);
    EXPECT_EQ(each->gapped(GapReason::lost), 0);
  }
}

TEST_F(Merge, ALiveOutputNamesARunThatRestartedStoresNoLongerHave) {
  stage.end_take();
  Viewer& live = rig.add_viewer({.cameras = {"stage"}});
  rig.world.run_for(3s);
  live.computer.cut_off();
  stage.taken.clear();
  stage.begin_take();
  rig.world.run_for(3s);
  stage.end_take();
  const std::vector<Position> passed = stage.taken;
  rig.world.run_for(5s);
  // As when the rings have turned: the nodes have their catalog, and none of the take.
  for (const Rig::Seat& seat : rig.seats) {
    seat.computer->lose_power();
    auto side_files = seat.drive->contents().side_files;
    seat.drive->contents() = {};
    seat.drive->contents().side_files = std::move(side_files);
  }
  restart_nodes();
  live.computer.heal();
  rig.world.run_for(5s);
  stage.begin_take();
  rig.world.run_for(5s);
  const Fates fates(live.groups, passed);
  EXPECT_EQ(fates.only_named, passed.size());
  EXPECT_FALSE(fates.reasons.contains(GapReason::lost));
  EXPECT_EQ(fates.blanket_gaps, 0);
}

TEST_F(Merge, AHungEncoderHoldsUpNoOutputThatKeepsUnalignedFramesAndCostsItNone) {
  const Viewer& keeper = record({.keep_unaligned = true});
  const size_t first = stage.taken.size();
  stage.hang();
  rig.world.run_for(20s);
  EXPECT_TRUE(keeps_up(keeper));
  stage.recover();
  rig.world.run_for(5s);
  const std::vector<Position> frames = settled(stage, first);
  rig.world.run_for(10s);
  const Fates fates(keeper.groups, frames);
  EXPECT_EQ(fates.released + fates.unaligned, frames.size());
}

TEST_F(Merge, AHungDiskWithOnlyAnOldTakeDoesNotHoldUpItsStart) {
  stage.end_take();
  rig.world.run_for(10s);
  for (const Rig::Seat& seat : rig.seats) seat.drive->read_latency = 1h;
  const Viewer& recorder = record();
  rig.world.run_for(3500ms);
  EXPECT_GT(recorder.frames(), 0);
}

}  // namespace
}  // namespace framealign::rig
