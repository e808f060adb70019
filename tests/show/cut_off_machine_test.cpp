#include <gtest/gtest.h>

#include "playout/output/cursor.h"
#include "show/encoder.h"

// What outputs make of a machine's frames when they could not know that it was capturing any.
namespace framealign::rig {
namespace {

constexpr auto kComplete = OutputMode::complete;

class CutOffMachine : public testing::Test {
 protected:
  explicit CutOffMachine(uint64_t ring_bytes = uint64_t{4} << 30) : rig(ring_bytes) {}

  Viewer& watch(OutputOptions options) {
    options.cameras = {"healthy", "stage"};
    Viewer& viewer = rig.add_viewer(std::move(options));
    rig.world.run_for(3s);
    return viewer;
  }

  void take(Duration length) {
    stage.begin_take();
    rig.world.run_for(length);
    stage.end_take();
  }

  // Long enough for its name to be released, and for a recorder to get there.
  void earlier_take() {
    take(3s);
    rig.world.run_for(8s);
    stage.taken.clear();
  }

  void heal_and_end_take() {
    machine.computer.heal();
    rig.world.run_for(40s);
    stage.end_take();
    rig.world.run_for(10s);
  }

  void expect_all_released(const Viewer& recorder) const {
    ASSERT_GT(stage.taken.size(), 400);
    EXPECT_EQ(Fates(recorder.groups, stage.taken).released, stage.taken.size());
  }

  void expect_all_given(const Viewer& recorder) const {
    const Fates fates(recorder.groups, stage.taken);
    ASSERT_GT(stage.taken.size(), 400);
    EXPECT_EQ(fates.released + fates.unaligned, stage.taken.size());
  }

  Duration lag_of(const Viewer& viewer) const {
    return rig.seats.front().node->cluster_now().value_or(ClockReading{}).estimate - viewer.groups.back().instant;
  }

  static size_t blanket_gaps_at_close(Viewer& viewer) { return Fates({*viewer.output->close()}, {}).blanket_gaps; }

  Rig rig;
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.b_frames = 2}};
};

TEST_F(CutOffMachine, ATakeInsideACutIsKept) {
  const Viewer& recorder = watch({.mode = kComplete, .keep_unaligned = true});
  machine.computer.cut_off();
  rig.world.run_for(1s);
  take(10s);
  rig.world.run_for(9s);
  machine.computer.heal();
  rig.world.run_for(30s);
  expect_all_given(recorder);
}

TEST_F(CutOffMachine, ATakeInsideACutIsAlignedThoughItsAgentIsStoppedBeforeTheLinkReturns) {
  const Viewer& recorder = watch({.mode = kComplete});
  earlier_take();
  machine.computer.cut_off();
  rig.world.run_for(3s);
  stage.begin_take();
  rig.world.run_for(10s);
  stage.end_take();
  rig.world.run_for(1s);
  bool finished = false;
  machine.agent->finish([&] { finished = true; });
  rig.world.run_for(2s);
  EXPECT_GE(machine.agent->uplink_report().unsaved_frames, 490);
  const size_t groups_before = recorder.groups.size();
  machine.computer.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return finished; }, 10s));
  rig.world.run_for(10s);
  size_t released = 0;
  for (const Group& group : std::span(recorder.groups).subspan(groups_before)) {
    released += std::ranges::count_if(group.frames, [](const Frame& frame) { return frame.camera->name == "stage"; });
    EXPECT_TRUE(group.gaps.empty());
  }
  EXPECT_GE(released, 490);
}

TEST_F(CutOffMachine, ABacklogThatTheRecorderMovedOnFromIsKept) {
  const Viewer& recorder = watch({.mode = kComplete, .patience = 10s, .keep_unaligned = true});
  stage.begin_take();
  rig.world.run_for(5s);
  machine.computer.cut_off();
  rig.world.run_for(20s);
  stage.begin_run();
  rig.world.run_for(20s);
  EXPECT_LT(lag_of(recorder), 6s);
  heal_and_end_take();
  expect_all_given(recorder);
}

class ShortHistory : public CutOffMachine {
 protected:
  ShortHistory() : CutOffMachine(kMinRingBytes) {}

  // For a history of about 30 s.
  void fill_rings() {
    for (const char* camera : {"1", "2", "3", "4", "5", "6", "7", "8"}) healthy.add_camera(camera);
  }

  std::vector<std::byte> cursor_of_a_recorder() { return watch({.mode = kComplete}).output->cursor(); }
};

TEST_F(ShortHistory, ARecorderWithNothingElseToLoseOutwaitsTheHistory) {
  fill_rings();
  const Viewer& recorder = rig.add_viewer({.cameras = {"stage"}, .mode = kComplete});
  rig.world.run_for(3s);
  stage.begin_take();
  rig.world.run_for(5s);
  machine.computer.cut_off();
  rig.world.run_for(60s);
  ASSERT_TRUE(std::ranges::any_of(rig.seats, [&](const Rig::Seat& seat) {
    return seat.node->report().store.horizon > recorder.groups.back().instant;
  }));
  stage.end_take();
  machine.computer.heal();
  rig.world.run_for(50s);
  expect_all_released(recorder);
}

TEST_F(ShortHistory, ACutThatIsLongerThanTheHistoryIsKept) {
  fill_rings();
  const Viewer& recorder = watch({.mode = kComplete, .keep_unaligned = true});
  stage.begin_take();
  rig.world.run_for(5s);
  machine.computer.cut_off();
  rig.world.run_for(60s);
  heal_and_end_take();
  expect_all_given(recorder);
  EXPECT_FALSE(Fates(recorder.groups, stage.taken).reasons.contains(GapReason::expired));
}

TEST_F(ShortHistory, TheFramesBehindAHoleAreGivenThoughItIsClosedBeforeThatFills) {
  fill_rings();
  Viewer& recorder = watch({.mode = kComplete, .keep_unaligned = true});
  stage.begin_take();
  rig.world.run_for(5s);
  machine.computer.cut_off();
  rig.world.run_for(60s);
  machine.computer.set_link_mbps(23);  // little more than its live frames need
  machine.computer.heal();
  rig.world.run_for(5s);
  stage.taken.clear();
  rig.world.run_for(2s);
  const std::vector<Position> live_again = stage.taken;
  rig.world.run_for(35s);
  for (Duration waited = 35s; waited < 45s && machine.agent->uplink_report().unsaved_frames > 100; waited += 100ms)
    rig.world.run_for(100ms);
  ASSERT_GT(machine.agent->uplink_report().unsaved_frames, 25);
  recorder.groups.push_back(*recorder.output->close());
  const Fates fates(recorder.groups, live_again);
  EXPECT_EQ(fates.released + fates.unaligned, live_again.size());
}

TEST_F(CutOffMachine, ACursorHasAPlaceOnEachSideOfAHoleThatIsLeftBehind) {
  const OutputOptions options{.mode = kComplete, .patience = 10s, .keep_unaligned = true};
  Viewer& before = watch(options);
  stage.begin_take();
  rig.world.run_for(5s);
  machine.computer.cut_off();
  rig.world.run_for(40s);
  machine.computer.set_link_mbps(23);
  machine.computer.heal();
  rig.world.run_for(8s);
  const auto live_from = std::ssize(stage.taken);
  rig.world.run_for(2s);
  const std::vector<Position> live_again(stage.taken.begin() + live_from, stage.taken.end());
  rig.world.run_for(2s);
  machine.computer.cut_off();
  rig.world.run_for(20s);
  ASSERT_GT(machine.agent->uplink_report().unsaved_frames, 1000);
  EXPECT_EQ(Fates(before.groups, live_again).released, live_again.size());

  const std::vector<std::byte> cursor = before.output->cursor();
  before.output.reset();
  Viewer& after = watch({.mode = kComplete, .keep_unaligned = true, .cursor = cursor});
  machine.computer.set_link_mbps(1000);
  heal_and_end_take();
  after.groups.insert(after.groups.begin(), before.groups.begin(), before.groups.end());
  expect_all_given(after);
  for (const Rig::Seat& seat : rig.seats) EXPECT_LT(seat.node->report().holds.at(0).lacked_for, 8s);
}

TEST_F(ShortHistory, TheExpiredEndOfACameraIsNamed) {
  fill_rings();
  stage.begin_take();
  const std::vector<std::byte> cursor = cursor_of_a_recorder();
  stage.taken.clear();
  rig.world.run_for(4s);
  stage.end_take();
  rig.world.run_for(80s);
  const Viewer& resumed = watch({.mode = kComplete, .cursor = cursor});
  rig.world.run_for(10s);
  const Fates fates(resumed.groups, stage.taken);
  EXPECT_EQ(fates.only_named, stage.taken.size());
  EXPECT_EQ(fates.reasons, std::set{GapReason::expired});
}

TEST_F(ShortHistory, AReplayWhoseStartHasExpiredNamesTheTakesBeforeTheFirstThatItSees) {
  fill_rings();
  for (int takes = 0; takes < 2; ++takes) {
    take(2s);
    rig.world.run_for(1s);
  }
  stage.begin_take();
  rig.world.run_for(2s);
  const std::vector<Position> expired = stage.taken;
  rig.world.run_for(80s);
  const Viewer& replay = watch({.mode = kComplete, .rewind = 90s});
  rig.world.run_for(5s);
  const Fates fates(replay.groups, expired);
  EXPECT_EQ(fates.only_named, expired.size());
  EXPECT_EQ(fates.reasons, std::set{GapReason::expired});
}

TEST_F(ShortHistory, TheExpiredEndOfADeadMachinesCameraIsNamed) {
  fill_rings();
  stage.begin_take();
  const std::vector<std::byte> cursor = cursor_of_a_recorder();
  stage.taken.clear();
  rig.world.run_for(4s);
  const std::vector<Position> saved = stage.taken;
  rig.world.run_for(200ms);
  machine.computer.lose_power();
  rig.world.run_for(80s);
  const Viewer& resumed = watch({.mode = kComplete, .cursor = cursor});
  rig.world.run_for(10s);
  EXPECT_EQ(Fates(resumed.groups, saved).only_named, saved.size());
}

TEST_F(ShortHistory, ATakeThatCameAndExpiredIsNamed) {
  fill_rings();
  const std::vector<std::byte> never_seen = cursor_of_a_recorder();
  const Viewer& first = watch({.mode = kComplete});
  earlier_take();
  const std::vector<std::byte> between_takes = first.output->cursor();
  take(4s);
  rig.world.run_for(80s);
  for (const auto& cursor : {never_seen, between_takes}) {
    const Viewer& resumed = watch({.mode = kComplete, .cursor = cursor});
    rig.world.run_for(10s);
    EXPECT_EQ(Fates(resumed.groups, stage.taken).only_named, stage.taken.size());
  }
}

TEST_F(ShortHistory, ADroppedCamerasExpiredFramesAreNamedAfterAResume) {
  fill_rings();
  stage.begin_take();
  const Viewer& first = watch({.mode = kComplete});
  stage.taken.clear();
  const std::vector<std::byte> before = first.output->cursor();
  rig.world.run_for(2s);
  const std::vector<Position> owed = stage.taken;
  rig.world.run_for(2s);
  Cursor cursor = decode_cursor(before).value();
  cursor.tracks.back().windows.back().to = cursor.last_instant = first.groups.back().instant;
  cursor.tracks.front() = decode_cursor(first.output->cursor()).value().tracks.front();
  rig.world.run_for(80s);
  const Viewer& resumed = watch({.mode = kComplete, .cursor = encode_cursor(cursor)});
  rig.world.run_for(10s);
  EXPECT_EQ(Fates(resumed.groups, owed).only_named, owed.size());
}

TEST_F(CutOffMachine, MoreRunsThanAStoreRemembersGetAGapOfRunZero) {
  Viewer& live = watch({});
  earlier_take();
  live.computer.cut_off();
  for (int takes = 0; takes < 300; ++takes) {
    take(300ms);
    rig.world.run_for(2s);
  }
  live.computer.heal();
  rig.world.run_for(10s);
  take(3s);
  const Fates fates(live.groups, {});
  EXPECT_GT(fates.blanket_gaps, 0);
}

// A fourth store hears of the camera only while another is away, so its last word stays "released".
TEST_F(CutOffMachine, AnOldReleaseDoesNotOutweighSilence) {
  sim::Computer& fourth = rig.world.add_computer("d");
  sim::Process& process = fourth.start_process();
  NodeOptions options{"d", fourth.address(), fourth.address()};
  for (const Rig::Seat& seat : rig.seats) options.seats.push_back({seat.computer->name(), seat.computer->address()});
  stage.begin_take();
  std::deque<Encoder> others;
  std::vector<const Viewer*> recorders;
  for (const char* camera : {"1", "2", "3", "4"}) others.emplace_back(machine, camera).begin_take();
  rig.world.run_for(3s);
  const auto node =
      Node::start(process, process.open(fourth.add_drive(kMinRingBytes)), options, [](const auto&) {}).value();
  rig.world.run_for(10s);
  for (Encoder& encoder : others) encoder.end_take();
  rig.world.run_for(4s);
  for (Encoder& encoder : others) encoder.begin_take();
  for (const char* camera : {"1", "2", "3", "4"})
    recorders.push_back(&rig.add_viewer({.cameras = {camera}, .mode = kComplete}));
  rig.world.run_for(5s);
  machine.computer.cut_off();
  rig.world.run_for(20s);
  machine.computer.heal();
  rig.world.run_for(20s);
  for (const Viewer* recorder : recorders) {
    EXPECT_EQ(recorder->gapped(GapReason::late) + recorder->gapped(GapReason::lost), 0);
    EXPECT_GT(recorder->frames(), 40 * Encoder::kFramesPerSecond);
  }
}

TEST_F(CutOffMachine, TheLastGroupCoversARunThatIsStillInASlowEncoder) {
  Encoder slow(machine, "slow", {.buffering = 2s});
  slow.begin_take();
  Viewer& live = rig.add_viewer({.cameras = {"slow"}, .delay = 300ms});
  rig.world.run_for(6s);
  EXPECT_EQ(blanket_gaps_at_close(live), 1);
}

TEST_F(CutOffMachine, TheLastGroupCoversARunThatBeganAfterARunningCameraWasCutOff) {
  stage.begin_take();
  Viewer& live = watch({});
  machine.computer.cut_off();
  rig.world.run_for(10s);
  EXPECT_EQ(blanket_gaps_at_close(live), 1);
}

TEST_F(CutOffMachine, ACalmChangeOfTakesGivesNoGapOfRunZero) {
  Viewer& live = watch({});
  earlier_take();
  earlier_take();
  stage.begin_take();
  rig.world.run_for(4s);
  EXPECT_EQ(Fates(live.groups, {}).blanket_gaps + blanket_gaps_at_close(live), 0);
}

TEST_F(CutOffMachine, TheLastGroupCoversAnEncoderThatHasYetToOpenItsCamera) {
  Viewer& live = watch({.delay = 300ms});
  EXPECT_EQ(blanket_gaps_at_close(live), 1);
  const std::vector<GapTotal> losses = live.output->report().value().gaps;
  EXPECT_EQ(std::ranges::count(losses, "stage", &GapTotal::camera), 0);
  stage.begin_take(2s);
  rig.world.run_for(2s);
  EXPECT_GT(stage.saved, 100);
}

TEST_F(CutOffMachine, ARecorderWaitsForACameraThatIsBetweenTakes) {
  const Viewer& recorder = watch({.mode = kComplete});
  earlier_take();
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(59s);
  heal_and_end_take();
  expect_all_released(recorder);
}

TEST_F(CutOffMachine, ARecorderWaitsForACameraThatHasNeverRun) {
  const Viewer& recorder = watch({.mode = kComplete});
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(59s);
  heal_and_end_take();
  expect_all_released(recorder);
}

TEST_F(CutOffMachine, ARecorderWaitsForTheFirstCameraOfARestartedAgent) {
  const Viewer& recorder = watch({.mode = kComplete});
  earlier_take();
  bool finished = false;
  machine.agent->finish([&] { finished = true; });
  ASSERT_TRUE(rig.world.run_until([&] { return finished; }, 10s));
  rig.world.run_for(10ms);
  machine.kill_agent();
  rig.world.run_for(20s);
  EXPECT_LT(lag_of(recorder), 6s) << "an agent that has left holds up nobody";
  machine.start_agent();
  rig.world.run_for(20s);
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(20s);
  heal_and_end_take();
  expect_all_released(recorder);
}

TEST_F(CutOffMachine, AnIdleCameraOfADeadMachineHoldsUpARecorderOnlyForAWhile) {
  const Viewer& recorder = watch({.mode = kComplete});
  const Viewer& keeper = watch({.mode = kComplete, .keep_unaligned = true});
  earlier_take();
  machine.computer.lose_power();
  rig.world.run_for(kDefaultPatience + 5s);
  EXPECT_LT(lag_of(keeper), 6s);
  EXPECT_LT(lag_of(recorder), 6s);
}

TEST_F(CutOffMachine, ARunThatBeganInACutIsNamedAfterADropOrAtTheClose) {
  const Viewer& dropping = watch({});
  Viewer& closing = watch({});
  earlier_take();
  machine.computer.cut_off();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(10s);
  dropping.output->drop_camera("stage");
  EXPECT_EQ(blanket_gaps_at_close(closing), 1);
  EXPECT_FALSE(closing.groups.back().late.empty());
  rig.world.run_for(8s);
  heal_and_end_take();
  stage.taken.resize(8 * Encoder::kFramesPerSecond);
  EXPECT_EQ(Fates(dropping.groups, stage.taken).only_named, stage.taken.size());
}

}  // namespace
}  // namespace framealign::rig
