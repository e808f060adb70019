#include "agent/uplink/spool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "show/spool_fixtures.h"

namespace framealign::rig {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

TEST_F(SpoolTest, ACalmShowAndANodesDeathWriteNothing) {
  Machine& machine = start_with_an_unused_spool();
  for (size_t node = 0; node < rig.seats.size(); ++node) {
    rig.seats[node].computer->lose_power();
    rig.world.run_for(5s);
    rig.start_node(node);
    rig.world.run_for(10s);
  }
  EXPECT_EQ(machine.spool.size(), Disk::kBlockBytes);
  EXPECT_EQ(first_block(machine), std::string(Disk::kBlockBytes, '\0'));
}

TEST_F(SpoolTest, WhatWaitedOverASecondSurvivesAKillAndIsNotSentTwice) {
  Machine& machine = start();
  cut_off(machine, 15s);
  machine.kill_agent();
  come_back(machine);
  EXPECT_LE(frames_not_recorded(machine), kFramesPerSecond * 11 / 10);
  EXPECT_TRUE(machine.agent->spool_is_empty());

  machine.kill_agent();
  machine.computer.cut_off();
  machine.start_agent();
  rig.world.run_for(1s);
  EXPECT_TRUE(machine.agent->spool_is_empty());
}

TEST_F(SpoolTest, ItSurvivesAPowerLossInTheMiddleOfAWriteAndAnotherWhileStillCutOff) {
  Machine& machine = start();
  machine.spool.write_latency = 200ms;
  cut_off(machine, 15s);
  for (int loss = 0; loss < 2; ++loss) {
    machine.computer.lose_power();
    machine.computer.restore_power();
    if (loss == 0) machine.start_agent();
    rig.world.run_for(2s);
  }
  come_back(machine);
  EXPECT_LE(frames_not_recorded(machine), kFramesPerSecond * 3 / 2);
}

TEST_F(SpoolTest, AnAgentThatIsStoppedLeavesEveryFrameThere) {
  Machine& machine = start();
  cut_off(machine, 5s);
  machine.agent->finish([] {});
  machine.agent->spool_at_once();
  ASSERT_TRUE(rig.world.run_until([&] { return machine.agent->unspooled_frames() == 0; }, 200ms));
  machine.kill_agent();
  come_back(machine);
  EXPECT_EQ(frames_not_recorded(machine), 0);
}

TEST_F(SpoolTest, ItHoldsFarMoreThanMemoryMay) {
  Machine& machine = start({.most = size_t{5} << 20});
  cut_off(machine, 60s);
  machine.computer.heal();
  rig.world.run_for(60s);
  EXPECT_EQ(machine.agent->uplink_report().dropped_frames, 0);
  EXPECT_LT(frames_not_recorded(machine), kFramesPerSecond);  // those that are still on their way
}

TEST_F(SpoolTest, AFullOneSaysSoAndKeepsTheNewestFrames) {
  Machine& machine = start({.most = size_t{5} << 20}, kSpoolSegmentBytes);
  cut_off(machine, 60s);
  const UplinkReport report = machine.agent->uplink_report();
  EXPECT_THAT(warnings, Contains(AllOf(HasSubstr("is full at 32 MB"), HasSubstr("only in memory"))));
  EXPECT_GT(report.dropped_frames, 0);
  EXPECT_GT(report.unsaved_bytes, kSpoolSegmentBytes);
  machine.computer.heal();
  rig.world.run_for(60s);
  EXPECT_GT(recorder->gapped(GapReason::agent_overflow), 0);
  EXPECT_LT(frames_not_recorded(machine), machine.agent->uplink_report().dropped_frames + kFramesPerSecond);
}

TEST_F(SpoolTest, ADiskThatRefusesWritesCostsNothingWhileTheAgentLives) {
  Machine& machine = start();
  cut_off(machine, 5s);
  machine.spool.full = true;
  rig.world.run_for(5s);
  EXPECT_THAT(warnings, Contains(HasSubstr("only in memory")));
  machine.computer.heal();
  rig.world.run_for(20s);
  EXPECT_LT(frames_not_recorded(machine), kFramesPerSecond);
}

TEST_F(SpoolTest, WhatItHoldsIsNotDroppedWhenItStopsTakingMore) {
  Machine& machine = start({.most = size_t{5} << 20});
  cut_off(machine, 20s);
  machine.spool.full = true;
  rig.world.run_for(20s);
  machine.computer.heal();
  rig.world.run_for(60s);
  EXPECT_GT(recorder->gapped(GapReason::agent_overflow), 0);
  for (Position frame = first_waiting; frame.index < first_waiting.index + 18 * kFramesPerSecond; frame.index += 10) {
    ASSERT_TRUE(recorder->got(frame, machine.taken.at(frame))) << frame.index;
  }
}

TEST_F(SpoolTest, DamageCostsOnlyTheFramesThatItTouches) {
  Machine& machine = start();
  cut_off(machine, 15s);
  machine.kill_agent();
  overwrite(machine, wire::encoded_size(SpoolHead{}) + 8, {std::byte{0xff}});  // in the first index
  overwrite(machine, 1 << 20, std::vector(64, std::byte{0xff}));
  come_back(machine);
  EXPECT_THAT(warnings, Contains(HasSubstr("torn or damaged in 1 places")));
  EXPECT_THAT(warnings, Contains(HasSubstr("frames in the spool are torn or damaged")));
  EXPECT_LT(frames_not_recorded(machine), 3 * kFramesPerSecond);
  for (auto frame = machine.taken.find(first_waiting); frame->first.index < first_waiting.index + 500; ++frame) {
    ASSERT_EQ(recorder->mentions(frame->first), 1) << frame->first.index;
  }
}

struct HeadDamage {
  size_t batch = 0;
  uint64_t offset = 0;
  size_t bytes = 1;
  std::byte value{0x55};

  friend std::ostream& operator<<(std::ostream& out, const HeadDamage& damage) {
    return out << "batch_" << damage.batch << "_byte_" << damage.offset;
  }
};
class DamagedHead : public SpoolTest, public testing::WithParamInterface<HeadDamage> {};

TEST_P(DamagedHead, CostsOnlyItsOwnBatch) {
  Machine& machine = start();
  cut_off(machine, 15s);
  machine.kill_agent();
  uint64_t head = 0;
  for (size_t batch = 0; batch < GetParam().batch; ++batch)
    head += wire::decode<SpoolHead>(machine.spool.contents().read({head, 64}).view()).value_or(SpoolHead{}).total_bytes;
  overwrite(machine, head + GetParam().offset, std::vector(GetParam().bytes, GetParam().value));
  come_back(machine);
  EXPECT_THAT(warnings, Contains(HasSubstr("torn or damaged in 1 places")));
  EXPECT_LE(frames_not_recorded(machine), kLastSecond + kFramesPerSecond / 2) << "with the rest of its GOP";
}
INSTANTIATE_TEST_SUITE_P(InItsMagicSizeLapOrBlock, DamagedHead,
                         testing::Values(HeadDamage{0, 8}, HeadDamage{9, 8}, HeadDamage{9, 22}, HeadDamage{0, 24, 4},
                                         HeadDamage{9, 24, 4}, HeadDamage{0, 0, 4096, {}}, HeadDamage{9, 0, 4096, {}}));

TEST_F(SpoolTest, EveryFrameThatHasWaitedASecondSurvivesAKill) {
  Machine& machine = start();
  machine.spool.write_latency = 60ms;
  cut_off(machine, 5s);
  machine.kill_agent();
  come_back(machine);
  EXPECT_LE(frames_not_recorded(machine), kFramesPerSecond);
}

TEST_F(SpoolTest, AnotherKindOfFileIsLeftAlone) {
  Machine& machine = rig.add_machine();
  machine.spool.size_limit = kRoom;
  overwrite(machine, 0, std::vector(100, std::byte{'x'}));
  const std::string before = first_block(machine);
  rig.on_air(machine).computer.cut_off();
  rig.world.run_for(10s);
  EXPECT_THAT(warnings, Contains(HasSubstr("the spool is not a spool; move it away")));
  EXPECT_EQ(first_block(machine), before);
  EXPECT_FALSE(machine.agent->spool_is_empty());
}

TEST_F(SpoolTest, AnotherKindOfFileDoesNotKeepAnIdleAgentFromStopping) {
  Machine& machine = rig.add_machine();
  machine.kill_agent();
  overwrite(machine, 0, std::vector(100, std::byte{'x'}));
  rig.world.run_for(1s);
  machine.start_agent();
  bool stopped = false;
  machine.agent->finish([&] { stopped = true; });
  EXPECT_TRUE(rig.world.run_until([&] { return stopped; }, 1s));
}

TEST_F(SpoolTest, AnAgentThatCannotReachTheClusterCountsWhatWasLeftThere) {
  Machine& machine = start();
  cut_off(machine, 5s);
  machine.kill_agent();
  machine.start_agent();
  rig.world.run_for(1s);
  EXPECT_NEAR(static_cast<double>(machine.agent->uplink_report().unsaved_frames), 4 * kFramesPerSecond, 10);
}

TEST_F(SpoolTest, ALaterReleasesSpoolIsLeftAlone) {
  Machine& machine = rig.add_machine();
  overwrite(machine, 0, SpoolIndex{{.version = kSpoolVersion + 1}}.seal());
  rig.world.run_for(10s);
  EXPECT_THAT(warnings, Contains(HasSubstr("has format version 2")));
  EXPECT_FALSE(machine.agent->spool_is_empty());
}

TEST_F(SpoolTest, AnotherClustersFramesAreKeptAndNotSent) {
  Machine& machine = rig.add_machine();
  machine.spool.size_limit = kRoom;
  const EntryHeader header{.run = first_run_of(1), .hash = hash_of({}), .key = true};
  overwrite(machine, 0, SpoolIndex{{.cluster = 7}, {{"other", header}}}.seal());
  const std::string before = first_block(machine);
  rig.on_air(machine).computer.cut_off();
  rig.world.run_for(5s);
  machine.computer.heal();
  rig.world.run_for(10s);
  EXPECT_THAT(warnings, Contains(HasSubstr("holds 1 frames of another cluster")));
  EXPECT_EQ(first_block(machine), before);
  for (const Rig::Seat& seat : rig.seats) EXPECT_LE(seat.node->report().store.cameras, 1);
}

TEST_F(SpoolTest, SavingItDoesNotTakeTheNameFromASpare) {
  Machine& old = start();
  cut_off(old, 5s);
  old.kill_agent();
  Machine& spare = rig.on_air(rig.add_machine());
  spare.computer.cut_off();
  rig.world.run_for(4s);
  come_back(old);
  EXPECT_TRUE(old.agent->spool_is_empty());
  spare.computer.heal();
  rig.world.run_for(10s);
  EXPECT_EQ(spare.state.condition, CameraCondition::aligned);
  EXPECT_EQ(spare.taken.begin()->first.run, spare.taken.rbegin()->first.run);
}

TEST_F(SpoolTest, AnAgentKeepsItsFramesWhileItsDeadPredecessorStillHasTheName) {
  Machine& dead = start();
  dead.computer.lose_power();
  Machine& next = rig.add_machine();
  next.kill_agent();
  next.agent_name = dead.agent_name;
  next.start_agent();
  next.start_encoder();
  rig.world.run_for(1s);
  ASSERT_TRUE(next.taken.empty());
  rig.on_air(next);
  EXPECT_EQ(next.taken.begin()->second, next.hash_of_frame(0));
}

TEST_F(NamelessAgent, ItsFramesSurviveItsPowerLoss) {
  Machine& machine = start_cut_off();
  machine.computer.lose_power();
  come_back(machine);
  expect_each_once(machine, end - kFramesPerSecond * 11 / 10);
}

TEST_F(NamelessAgent, TheNextAgentsOwnFramesFollowThemAligned) {
  Machine& machine = start_cut_off();
  restart(machine);
  machine.computer.heal();
  rig.world.run_for(10s);
  const auto [position, hash] = *machine.taken.rbegin();
  rig.world.run_for(10s);
  expect_each_once(machine, end - kFramesPerSecond * 11 / 10);
  EXPECT_TRUE(recorder->got(position, hash));
}

TEST_F(NamelessAgent, ThoseThatItNumbersItselfAreNotSavedAgainByTheNext) {
  Machine& machine = start_cut_off();
  machine.computer.heal();
  rig.world.run_for(6s);
  ASSERT_GT(machine.taken.rbegin()->first.run, first_waiting.run);
  machine.kill_agent();
  come_back(machine);
  expect_each_once(machine, end);
}

// The parameter: milliseconds from the numbering of its frames to the crash.
class CrashWhileNumbering : public NamelessAgent, public testing::WithParamInterface<int> {
 protected:
  Machine& start_with_a_slow_disk() {
    Machine& machine = start_cut_off();
    rig.world.run_for(20s);  // into a second segment
    end = machine.frames_handed();
    machine.spool.write_latency = 3s;
    return machine;
  }

  void crash(Machine& machine) {
    rig.world.run_for(GetParam() * 1ms);
    machine.computer.lose_power();
    machine.spool.write_latency = 1ms;
    come_back(machine);
    rig.world.run_for(20s);
    expect_each_once(machine, end - kFramesPerSecond * 11 / 10);
    EXPECT_LE(times_given(machine, machine.frames_handed()).rbegin()->first, 1);
  }
};

TEST_P(CrashWhileNumbering, ItsOwnFramesAreSavedOnce) {
  Machine& machine = start_with_a_slow_disk();
  machine.computer.heal();
  ASSERT_TRUE(rig.world.run_until([&] { return machine.taken.rbegin()->first.run > first_waiting.run; }, 10s));
  crash(machine);
}

TEST_P(CrashWhileNumbering, AnEarlierAgentsFramesAreSavedOnce) {
  Machine& machine = start_with_a_slow_disk();
  machine.kill_agent();
  machine.computer.heal();
  machine.start_agent();
  ASSERT_TRUE(rig.world.run_until([&] { return rig.world.counts().contains("spool_orphans_saved"); }, 10s));
  crash(machine);
}

INSTANTIATE_TEST_SUITE_P(At, CrashWhileNumbering, testing::Range(0, 14000, 2000));

TEST_F(NamelessAgent, ADiskThatCannotTakeTheirNumbersDoesNotKeepThemFromTheStores) {
  Machine& machine = start_cut_off();
  machine.spool.full = true;
  machine.computer.heal();
  rig.world.run_for(20s);
  expect_each_once(machine, end);
}

TEST_F(NamelessAgent, OneThatIsStoppedLeavesEveryFrameInTheSpool) {
  Machine& machine = start_cut_off();
  machine.agent->finish([] {});
  machine.agent->spool_at_once();
  ASSERT_TRUE(rig.world.run_until([&] { return machine.agent->unspooled_frames() == 0; }, 200ms));
  machine.kill_agent();
  come_back(machine);
  expect_each_once(machine, end - 1);
}

TEST_F(NamelessAgent, ItKeepsMoreThanMemoryMay) {
  Machine& machine = start_cut_off({.most = size_t{5} << 20});
  machine.computer.heal();
  rig.world.run_for(30s);
  expect_each_once(machine, end);
}

class SpareOfANamelessAgent : public NamelessAgent {
 protected:
  void expect_both_in_a_replay(const Machine& old, const Machine& spare, uint64_t until) {
    EXPECT_EQ(spare.state.condition, CameraCondition::aligned);
    EXPECT_EQ(spare.taken.begin()->first.run, spare.taken.rbegin()->first.run);
    keeper = &rig.add_viewer({.mode = OutputMode::complete, .rewind = 10min, .keep_unaligned = true});
    rig.world.run_for(60s);
    expect_each_once(old, until);
    const auto [position, hash] = *std::next(spare.taken.begin(), 3 * kFramesPerSecond);
    EXPECT_TRUE(keeper->got(position, hash));
    EXPECT_TRUE(recorder->got(position, hash));
  }
};

TEST_F(SpareOfANamelessAgent, IsNotDisplacedByTheFramesFromBeforeIt) {
  Machine& old = start_cut_off();
  old.kill_agent();
  const Machine& spare = rig.on_air(rig.add_machine());
  come_back(old);
  expect_both_in_a_replay(old, spare, end - kLastSecond);
  EXPECT_EQ(old.agent->uplink_report().dropped_frames, 0);
}

TEST_F(SpareOfANamelessAgent, CostsNoneOfThemIfTheMachineIsAwayForLong) {
  Machine& old = start_cut_off();
  old.kill_agent();
  Machine& spare = rig.add_machine();
  spare.frame_bytes = 2000;
  rig.on_air(spare);
  rig.world.run_for(3min);
  come_back(old);
  expect_both_in_a_replay(old, spare, end - kLastSecond);
}

TEST_F(SpareOfANamelessAgent, NorIfThatAgentLivesToBeRefused) {
  Machine& old = start_cut_off();
  const Machine& spare = rig.on_air(rig.add_machine());
  const uint64_t overlap = old.frames_handed();
  rig.world.run_for(10s);
  old.computer.heal();
  rig.world.run_for(20s);
  expect_both_in_a_replay(old, spare, end);
  first = overlap;
  end = overlap + 25 * kFramesPerSecond;
  EXPECT_EQ(times_given(old, end), (std::map<int, uint64_t>{{1, end - first}}));
  bool had_spare = false;
  for (const Group& group : keeper->groups) {
    for (const Frame& frame : group.frames) {
      if (frame.header.run == spare.taken.begin()->first.run) had_spare = true;
      ASSERT_FALSE(had_spare && old.off_air_runs.contains(frame.header.run));
    }
  }
}

TEST(RivalThatKeepsStarting, ItsOverwrittenLogsAreForgottenAndItsLastIsRepairedAndReplayed) {
  constexpr uint64_t kStarts = 5;
  Rig rig;
  Machine& holder = rig.on_air(rig.add_machine());
  Machine& rival = rig.add_machine();
  rival.frame_bytes = 2000;
  rig.add_viewer({.cameras = {"camera"}, .mode = OutputMode::complete, .patience = 1s});
  const auto start_again = [&] {
    rival.kill_agent();
    rival.start_agent();
    rival.start_encoder();
    rig.world.run_for(8s);
  };
  const auto replace_each_disk = [&] {
    for (size_t index = 0; index < rig.seats.size(); ++index) {
      Rig::Seat& seat = rig.seats[index];
      seat.computer->lose_power();
      seat.node.reset();
      seat.drive->contents() = {};
      seat.computer->restore_power();
      rig.start_node(index);
      ASSERT_TRUE(rig.world.run_until([&] { return seat.node->report().ready; }, 1min));
    }
  };
  for (uint64_t start = 0; start < kStarts; ++start) start_again();
  replace_each_disk();  // so that links between the nodes have slots for those logs
  start_again();
  const uint64_t forgotten = rig.world.count_of("spent_log_forgotten");
  holder.frame_bytes = 200'000;
  rig.world.run_for(2min);
  holder.frame_bytes = 2000;
  EXPECT_GE(rig.world.count_of("spent_log_forgotten") - forgotten, 2 * kStarts);

  rival.off_air_runs.clear();
  rival.saved_off_air = 0;
  start_again();
  const uint64_t saved = rival.saved_off_air;
  ASSERT_GT(saved, 200);
  replace_each_disk();
  const Viewer& replay = rig.add_viewer(
      {.cameras = {"camera"}, .mode = OutputMode::complete, .rewind = 90s, .patience = 1s, .keep_unaligned = true});
  rig.world.run_for(30s);
  RangeSet given;
  for (const Group& group : replay.groups) {
    for (const Frame& frame : group.unaligned) given.add(Range::of(frame.header.position()));
  }
  EXPECT_TRUE(given.contains({*rival.off_air_runs.begin(), 0, saved}));
}

}  // namespace
}  // namespace framealign::rig
