#include <gtest/gtest.h>

#include <set>

#include "show/encoder.h"
#include "show/promote.h"

namespace framealign::rig {
namespace {

constexpr int64_t kFramesPerSecond = 50;

// A recorder of two machines, one of which is in trouble.
class RecorderWait : public testing::Test {
 protected:
  explicit RecorderWait(uint64_t ring_bytes = kMinRingBytes) : rig(ring_bytes) {
    troubled.spool.size_limit = uint64_t{4} << 30;
    rig.world.run_for(2s);
    first = troubled.taken.rbegin()->first;
  }

  // Whether it has been given a frame of the healthy machine from the last second.
  bool keeps_up() const {
    const auto frame = std::prev(healthy.taken.end(), kFramesPerSecond);
    return recorder.got(frame->first, frame->second);
  }

  Rig rig;
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& troubled = rig.on_air(rig.add_machine("troubled"));
  const Viewer& recorder = rig.add_viewer({.cameras = {"healthy", "troubled"}, .mode = OutputMode::complete});
  Position first;
};

TEST_F(RecorderWait, ItLosesNoneOfACutThatTheHistoryCovers) {
  troubled.computer.cut_off();
  rig.world.run_for(90s);
  troubled.computer.heal();
  rig.world.run_for(60s);
  // Later ones have no time that can be vouched for.
  for (Position frame = first; frame.index < first.index + 70 * kFramesPerSecond; frame.index += 10) {
    ASSERT_TRUE(recorder.got(frame, troubled.taken.at(frame))) << frame.index;
  }
  EXPECT_EQ(recorder.gapped(GapReason::late) + recorder.gapped(GapReason::lost), 0);
  EXPECT_TRUE(keeps_up());
}

TEST_F(RecorderWait, ItMovesOnOnceTheNextAgentHasSavedWhatThereWas) {
  troubled.computer.cut_off();
  rig.world.run_for(5s);
  troubled.kill_agent();
  rig.world.run_for(10s);
  EXPECT_FALSE(keeps_up());
  troubled.computer.heal();
  troubled.start_agent();
  rig.world.run_for(8s);
  // It trails a camera that is off the air.
  const auto frame = std::prev(healthy.taken.end(), 6 * kFramesPerSecond);
  EXPECT_TRUE(recorder.got(frame->first, frame->second));
}

TEST_F(RecorderWait, ADeadMachineCostsTheOtherNothing) {
  const Position start = healthy.taken.rbegin()->first;
  troubled.computer.lose_power();
  rig.world.run_for(330s);
  for (Position frame = start; frame.index < start.index + 320 * kFramesPerSecond; frame.index += 25) {
    ASSERT_TRUE(recorder.got(frame, healthy.taken.at(frame))) << frame.index;
  }
}

// The rings hold over half an hour.
class LongHistory : public RecorderWait {
 protected:
  LongHistory() : RecorderWait(uint64_t{4} << 30) {}

  void cut_off_for(Duration length) {
    troubled.computer.cut_off();
    rig.world.run_for(length);
    troubled.computer.heal();
    rig.world.run_for(length);
  }

  void expect_the_cut_recorded() const {
    for (Position frame = first; frame.index < first.index + 70 * kFramesPerSecond; frame.index += 50) {
      ASSERT_TRUE(recorder.got(frame, troubled.taken.at(frame))) << frame.index;
    }
    EXPECT_EQ(recorder.gapped(GapReason::late) + recorder.gapped(GapReason::lost), 0);
  }
};

TEST_F(LongHistory, WithThePatienceItWaitsOutACutOfSixMinutes) {
  recorder.output->set_patience(10min);
  cut_off_for(6min);
  expect_the_cut_recorded();
  EXPECT_TRUE(keeps_up());
}

TEST_F(LongHistory, OneThatKeepsUnalignedFramesMovesOnAndIsStillGivenThemAll) {
  const Viewer& keeper =
      rig.add_viewer({.cameras = {"healthy", "troubled"}, .mode = OutputMode::complete, .keep_unaligned = true});
  rig.world.run_for(2s);
  const Position from = troubled.taken.rbegin()->first;
  cut_off_for(6min);
  EXPECT_GT(keeper.gapped(GapReason::late), 60 * kFramesPerSecond);
  std::set<uint64_t> given;
  for (const Group& group : keeper.groups) {
    for (const auto* frames : {&group.frames, &group.unaligned}) {
      for (const Frame& frame : *frames) {
        if (frame.header.run == from.run) given.insert(frame.header.seq);
      }
    }
  }
  const uint64_t end = from.index + 400 * kFramesPerSecond;
  EXPECT_EQ(std::distance(given.lower_bound(from.index), given.lower_bound(end)), end - from.index);
}

TEST_F(LongHistory, ADeadMachineDoesNotKeepAnEndedShowFromIt) {
  troubled.computer.lose_power();
  rig.world.run_for(100s);
  const auto [last, hash] = *healthy.taken.rbegin();
  healthy.agent->finish([] {});
  rig.world.run_for(320s);
  EXPECT_TRUE(recorder.got(last, hash));
}

TEST_F(RecorderWait, OneThatIsClosedAsItWaitsNamesWhatItHadNotReached) {
  troubled.computer.cut_off();
  rig.world.run_for(20s);
  std::vector<Group> groups = recorder.groups;
  groups.push_back(*recorder.output->close());
  const Fates fates(groups, {healthy.saved.end() - 21 * kFramesPerSecond, healthy.saved.end()});
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  EXPECT_EQ(fates.reasons, std::set{GapReason::closed});
}

TEST_F(RecorderWait, SoDoesOneThatHasOnlyJustBegunToWait) {
  troubled.computer.cut_off();
  rig.world.run_for(3s);
  std::vector<Group> groups = recorder.groups;
  groups.push_back(*recorder.output->close());
  const Fates fates(groups, {healthy.saved.end() - 4 * kFramesPerSecond, healthy.saved.end()});
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  EXPECT_EQ(fates.reasons, std::set{GapReason::closed});
}

TEST_F(RecorderWait, OneThatKeepsUpNamesTheEndOfATakeThatIsOver) {
  Encoder stage(healthy, "stage");
  Encoder slow(healthy, "slow", {.buffering = 2s});
  Viewer& viewer = rig.add_viewer({.cameras = {"slow", "stage"}, .mode = OutputMode::complete});
  slow.begin_take();
  rig.world.run_for(3s);
  stage.begin_take();
  rig.world.run_for(8s);
  stage.end_take();
  rig.world.run_for(1800ms);
  ASSERT_EQ(stage.saved, stage.taken.size());
  viewer.groups.push_back(*viewer.output->close());
  const Fates fates(viewer.groups, stage.taken);
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  EXPECT_EQ(fates.reasons, std::set{GapReason::closed});
}

TEST_F(RecorderWait, SoDoesOneThatIsClosedAsSoonAsTheTakeIsSaved) {
  Encoder stage(healthy, "stage");
  Viewer& viewer = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
  rig.world.run_for(3s);
  stage.begin_take();
  rig.world.run_for(8s);
  stage.end_take();
  rig.world.run_for(200ms);
  ASSERT_EQ(stage.saved, stage.taken.size());
  viewer.groups.push_back(*viewer.output->close());
  const Fates fates(viewer.groups, stage.taken);
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  EXPECT_EQ(fates.reasons, std::set{GapReason::closed});
}

TEST_F(RecorderWait, AnEarlierRunGivesNoGapAtTheCloseOfOneThatKeepsUp) {
  Encoder stage(healthy, "stage");
  Viewer& viewer = rig.add_viewer({.cameras = {"healthy", "stage"}, .mode = OutputMode::complete});
  stage.begin_take();
  rig.world.run_for(5s);
  stage.begin_run();
  rig.world.run_for(5s);
  EXPECT_TRUE(viewer.output->close()->gaps.empty());
}

TEST_F(RecorderWait, OneThatKeepsUpWithASlowEncoderOrHasAWholeTakeClosesWithNoGap) {
  Encoder slow(healthy, "slow", {.buffering = 2s});
  Encoder stage(healthy, "stage");
  Viewer& of_slow = rig.add_viewer({.cameras = {"healthy", "slow"}, .mode = OutputMode::complete});
  Viewer& of_stage = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
  slow.begin_take();
  stage.begin_take();
  rig.world.run_for(10s);
  stage.end_take();
  rig.world.run_for(2s);
  EXPECT_TRUE(of_slow.output->close()->gaps.empty());
  EXPECT_TRUE(of_stage.output->close()->gaps.empty());
}

TEST_F(RecorderWait, SoDoesAReplayThatIsClosedAsItWaits) {
  troubled.computer.cut_off();
  rig.world.run_for(10s);
  const std::vector<Position> frames(healthy.saved.end() - 10 * kFramesPerSecond, healthy.saved.end());
  Viewer& replay = rig.add_viewer({.cameras = {"healthy", "troubled"}, .mode = OutputMode::complete, .rewind = 12s});
  rig.world.run_for(8s);
  replay.groups.push_back(*replay.output->close());
  EXPECT_EQ(Fates(replay.groups, frames).unmentioned, 0);
}

TEST_F(RecorderWait, OneThatKeepsUpClosesWithNoGap) { EXPECT_TRUE(recorder.output->close()->gaps.empty()); }

TEST_F(LongHistory, ABacklogThatNoDiskTakesDoesNotKeepAnEndedShowFromIt) {
  troubled.computer.cut_off();
  rig.world.run_for(10s);
  const auto [last, hash] = *healthy.taken.rbegin();
  healthy.agent->finish([] {});
  troubled.agent->finish([] {});
  rig.world.run_for(2s);
  for (const Rig::Seat& seat : rig.seats) seat.drive->full = true;
  troubled.computer.heal();
  rig.world.run_for(340s);
  EXPECT_TRUE(recorder.got(last, hash));
}

TEST(OnlyCopy, ARecorderWaitsForItsNodeThoughTheAgentHasBeenReplaced) {
  Rig rig(uint64_t{4} << 30);
  Machine& machine = rig.on_air(rig.add_machine());
  std::deque<Encoder> encoders;
  const std::vector<std::string> cameras{"1", "2", "3", "4", "5", "6"};
  for (const std::string& camera : cameras) encoders.emplace_back(machine, camera).begin_take();
  rig.world.run_for(2s);
  Viewer& recorder = rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
  rig.world.run_for(3s);
  recorder.computer.cut_off();
  rig.world.run_for(10s);
  rig.seats[1].computer->lose_power();
  rig.seats[2].computer->lose_power();
  rig.seats[2].drive->contents() = {};
  rig.start_node(2);
  rig.world.run_for(5s);
  promote(rig, 0);  // the wiped seat has no vote
  for (Encoder& encoder : encoders) encoder.end_take();
  rig.world.run_for(3s);
  for (Encoder& encoder : encoders) encoder.begin_take();
  rig.world.run_for(3s);
  recorder.computer.heal();
  rig.world.run_for(5min + 1min);
  rig.start_node(1);
  rig.world.run_for(30s);
  EXPECT_EQ(recorder.gapped(GapReason::lost), 0);
  EXPECT_GT(recorder.frames(), Encoder::kFramesPerSecond * 6 * 360);
}

TEST(ShortRing, ARecorderWaitsWhileTheOtherRingsHoldItsFrames) {
  Rig rig(uint64_t{4} << 30);
  rig.seats[2].computer->lose_power();
  rig.seats[2].drive = &rig.seats[2].computer->add_drive(kMinRingBytes);
  rig.start_node(2);
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& troubled = rig.on_air(rig.add_machine("troubled"));
  for (int filler = 0; filler < 24; ++filler) healthy.add_camera(fmt::format("filler {}", filler));
  const Viewer& recorder = rig.add_viewer({.cameras = {"healthy", "troubled"}, .mode = OutputMode::complete});
  rig.world.run_for(20s);
  troubled.computer.cut_off();
  rig.world.run_for(45s);
  ASSERT_GT(rig.seats[2].node->report().store.horizon, recorder.groups.back().instant - 1s);
  troubled.computer.heal();
  rig.world.run_for(30s);
  for (const Machine* machine : {&healthy, &troubled}) {
    std::vector<Position> frames(machine->saved.end() - 90 * kFramesPerSecond,
                                 machine->saved.end() - 2 * kFramesPerSecond);
    EXPECT_EQ(Fates(recorder.groups, frames).released, frames.size());
  }
}

}  // namespace
}  // namespace framealign::rig
