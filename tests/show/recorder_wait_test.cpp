#include <gtest/gtest.h>

#include <set>

#include "show/rig.h"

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

TEST_F(LongHistory, ItWaitsOutACutOfSixMinutes) {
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

}  // namespace
}  // namespace framealign::rig
