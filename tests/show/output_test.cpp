#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "show/gateways.h"

namespace framealign::rig {
namespace {

// Each test runs with the library, and with a plain client of a gateway.
class OutputTest : public testing::TestWithParam<bool> {
 protected:
  Viewer& watch(OutputOptions options) {
    return GetParam() ? add_plain_viewer(rig_, std::move(options), {gateway_.address()})
                      : rig_.add_viewer(std::move(options));
  }
  void expect_all_of_history(const std::vector<Position>& frames) {
    const Viewer& replay = watch({.mode = OutputMode::complete, .start = ClusterTime(1ns), .keep_unaligned = true});
    rig_.world.run_for(10s);
    std::map<Position, uint64_t> got;
    for (const Group& group : replay.groups) {
      for (const auto* list : {&group.frames, &group.unaligned}) {
        for (const Frame& frame : *list) got[frame.header.position()] = hash_of(frame.payload.view());
      }
    }
    for (const Position& frame : frames) ASSERT_EQ(got[frame], machine_.taken.at(frame)) << frame.index;
    EXPECT_EQ(std::ranges::adjacent_find(replay.groups, std::greater_equal(), &Group::instant), replay.groups.end());
  }

  Rig rig_;
  Machine& machine_ = rig_.on_air(rig_.add_machine());
  GatewaySite gateway_{rig_, "gateway"};
};

INSTANTIATE_TEST_SUITE_P(ThroughGateway, OutputTest, testing::Bool());

TEST_P(OutputTest, AnInstantPictureStartsFromTheLastKeyframe) {
  rig_.world.run_for(2200ms);
  const Viewer& viewer = watch({.instant_picture = true});
  rig_.world.run_for(1s);
  std::vector<EntryHeader> decoded;
  for (const Group& group : viewer.groups) {
    for (const Frame& frame : group.to_decode) decoded.push_back(frame.header);
  }
  ASSERT_GT(decoded.size(), viewer.frames());
  EXPECT_TRUE(decoded.front().key);
  EXPECT_EQ(decoded.back().index - decoded.front().index + 1, decoded.size());
  EXPECT_EQ(viewer.groups.front().added.size(), 1);
  EXPECT_GT(viewer.groups[0].frames.size() + viewer.groups[1].frames.size(), 0);
  EXPECT_EQ(viewer.gapped(GapReason::awaiting_keyframe), 0);
}

// At some ages the keyframe must be read from the disk, while later frames are in memory and come first.
TEST_P(OutputTest, AReplayHasAnInstantPictureHoweverFarBackItStarts) {
  rig_.world.run_for(5s);
  for (Duration back = 100ms; back < 2500ms; back += 70ms) {
    const Viewer& replay = watch({.mode = OutputMode::complete, .rewind = back, .instant_picture = true});
    rig_.world.run_for(1030ms);
    EXPECT_GT(replay.frames(), 0);
    EXPECT_EQ(replay.gapped(GapReason::awaiting_keyframe), 0) << to_ms(back);
    replay.output->close();
  }
}

TEST_P(OutputTest, FramesMissedBeforeABlackoutAreNotCalledUnsynced) {
  Viewer& before = watch({});
  rig_.world.run_for(3s);
  const std::vector<std::byte> cursor = before.output->cursor();
  rig_.world.run_for(4s);
  for (const Rig::Seat& seat : rig_.seats) seat.computer->lose_power();
  rig_.world.run_for(1s);
  for (size_t node = 0; node < rig_.seats.size(); ++node) rig_.start_node(node);
  rig_.world.run_for(6s);
  const Viewer& after = watch({.cursor = cursor});
  rig_.world.run_for(3s);
  ASSERT_GT(after.groups.back().era, 1U);
  // The nodes vouch only for the frames that came once they had the time again.
  EXPECT_GT(after.gapped(GapReason::slow_output), 100);
  EXPECT_GT(after.gapped(GapReason::slow_output) + after.gapped(GapReason::missed), 500);
  EXPECT_EQ(after.gapped(GapReason::late), 0);
  EXPECT_EQ(after.gapped(GapReason::unsynced), 0);
}

// One node alone never has the time, so it cannot tell that these frames were late by the time they reached it.
TEST_P(OutputTest, ANodeWithNoTimeDoesNotPutASlowPathDownToTheOutput) {
  const Viewer& before = watch({.delay = 300ms});
  rig_.world.run_for(3s);
  for (const Rig::Seat& seat : rig_.seats) seat.computer->lose_power();
  machine_.computer.up.delay = 300ms;
  rig_.start_node(0);
  rig_.world.run_for(8s);
  const std::vector<std::byte> cursor = before.output->cursor();
  rig_.world.run_for(1s);
  const Viewer& after = watch({.delay = 300ms, .cursor = cursor});
  rig_.world.run_for(1s);
  for (const size_t node : {1, 2}) rig_.start_node(node);
  rig_.world.run_for(8s);
  EXPECT_GT(after.gapped(GapReason::missed) + after.gapped(GapReason::late), 50);
  EXPECT_EQ(after.gapped(GapReason::slow_output), 0);
}

TEST_P(OutputTest, ACameraThatIsAddedAgainStartsFromAKeyframeToo) {
  Viewer& viewer = watch({.instant_picture = true});
  for (int round = 0; round < 8; ++round) {
    rig_.world.run_for(1130ms);
    viewer.output->drop_camera("camera");
    rig_.world.run_for(150ms);
    viewer.groups.clear();
    ASSERT_TRUE(viewer.output->add_camera("camera"));
    rig_.world.run_for(300ms);
    const auto first = std::ranges::find_if(viewer.groups, [](const Group& group) { return !group.to_decode.empty(); });
    ASSERT_NE(first, viewer.groups.end());
    EXPECT_TRUE(first->to_decode.front().header.key) << round;
    EXPECT_GT(viewer.frames(), 3) << round;
  }
}

TEST_P(OutputTest, ACameraThatIsAddedAgainGetsNoGapForWhatItWasGivenBefore) {
  for (const bool heals : {true, false}) {
    Viewer& viewer = watch({.instant_picture = true});
    rig_.world.run_for(3s);
    viewer.output->drop_camera("camera");
    rig_.world.run_for(6s);
    ASSERT_TRUE(viewer.output->add_camera("camera"));
    viewer.computer.cut_off();
    rig_.world.run_for(3s);
    if (heals) viewer.computer.heal();
    rig_.world.run_for(3s);
    viewer.groups.push_back(*viewer.output->close());
    const auto twice = [&](Position frame) { return viewer.mentions(frame) > 1; };
    EXPECT_EQ(std::ranges::count_if(machine_.saved, twice), 0) << heals;
  }
}

TEST_P(OutputTest, ACameraThatIsAddedAgainInANewEraGetsNoSecondGapForTheOldOne) {
  Viewer& viewer = watch({.instant_picture = true});
  rig_.world.run_for(3s);
  for (const Rig::Seat& seat : rig_.seats) seat.computer->lose_power();
  rig_.world.run_for(6s);
  for (size_t node = 0; node < rig_.seats.size(); ++node) rig_.start_node(node);
  for (int round = 0; round < 30; ++round) {
    rig_.world.run_for(350ms);
    viewer.output->drop_camera("camera");
    rig_.world.run_for(150ms);
    ASSERT_TRUE(viewer.output->add_camera("camera"));
  }
  rig_.world.run_for(3s);
  ASSERT_GT(viewer.groups.back().era, viewer.groups.front().era);
  const auto twice = [&](Position frame) { return viewer.mentions(frame) > 1; };
  EXPECT_EQ(std::ranges::count_if(machine_.saved, twice), 0);
}

TEST_P(OutputTest, ARewindReachesBackAcrossANewEra) {
  const size_t first = machine_.saved.size() + 10;
  const TrueTime began = rig_.world.now();
  rig_.world.run_for(3s);
  const std::vector<Position> before(machine_.saved.begin() + static_cast<ptrdiff_t>(first), machine_.saved.end());
  for (const Rig::Seat& seat : rig_.seats) seat.computer->lose_power();
  rig_.world.run_for(2s);
  for (size_t node = 0; node < rig_.seats.size(); ++node) rig_.start_node(node);
  rig_.world.run_for(6s);
  const Viewer& replay = watch({.mode = OutputMode::complete, .rewind = rig_.world.now() - began + 600ms});
  rig_.world.run_for(5s);
  ASSERT_GT(replay.groups.back().era, 1);
  for (const Position& frame : before) ASSERT_TRUE(replay.got(frame, machine_.taken.at(frame))) << frame.index;
  EXPECT_EQ(replay.mentions(machine_.saved.front()), 0);
}

TEST_P(OutputTest, UnsyncedFramesJoinNoGroupButCanBeFetched) {
  const Viewer& viewer = watch({});
  rig_.world.run_for(1s);
  machine_.doubt("a test says so");
  rig_.world.run_for(200ms);
  const auto [frame, hash] = *machine_.taken.rbegin();
  machine_.doubt("");
  rig_.world.run_for(5s);
  EXPECT_EQ(viewer.gapped(GapReason::unsynced), 10);
  EXPECT_FALSE(viewer.got(frame, hash));

  std::vector<Result<Frame>> answers;
  for (const uint64_t seq : {frame.index, frame.index + 100'000}) {
    viewer.output->fetch("camera", frame.run, seq, [&](Result<Frame> answer) { answers.push_back(std::move(answer)); });
    rig_.world.run_for(1s);
  }
  ASSERT_EQ(answers.size(), 2);
  EXPECT_EQ(hash_of(answers[0].value().payload.view()), hash);
  EXPECT_FALSE(answers[1].has_value());
  expect_all_of_history({frame});
}

TEST_P(OutputTest, AutoDelayStartsJustAboveTheSlowestCamera) {
  const Viewer& viewer = watch({.auto_delay = true});
  rig_.world.run_for(10s);
  ASSERT_GT(viewer.frames(), 400);
  for (const Group& group : viewer.groups) ASSERT_NEAR(to_ms(group.due - group.instant), 240, 5);
  EXPECT_EQ(viewer.gapped(GapReason::late), 0);
}

TEST_P(OutputTest, PartsOfAWideOutputJoinByInstantIntoWholeGroups) {
  rig_.on_air(rig_.add_machine("other"));
  const Viewer& whole = watch({.cameras = {"camera", "other"}});
  const Viewer& left = watch({.cameras = {"camera"}});
  const Viewer& right = watch({.cameras = {"other"}});
  rig_.world.run_for(8s);
  using Groups = std::map<ClusterTime, std::set<std::pair<std::string, uint64_t>>>;
  const ClusterTime from = whole.groups.back().instant - 4s;
  const auto add = [&](Groups& groups, const Viewer& viewer) {
    for (const Group& group : viewer.groups) {
      if (group.instant < from || group.instant > from + 3s) continue;
      for (const Frame& frame : group.frames) groups[group.instant].emplace(frame.camera->name, frame.header.seq);
    }
  };
  Groups expected;
  Groups joined;
  add(expected, whole);
  add(joined, left);
  add(joined, right);
  EXPECT_GE(expected.size(), 150);
  EXPECT_EQ(joined, expected);
}

TEST_P(OutputTest, AnUnknownCameraDoesNotHoldARecorderUp) {
  const Viewer& recorder = watch({.cameras = {"camera", "misspelt"}, .mode = OutputMode::complete});
  rig_.world.run_for(10s);
  EXPECT_GT(recorder.frames(), 240);
}

TEST_P(OutputTest, ARecorderStopsWaitingForADeadCameraAfterItsPatience) {
  Machine& doomed = rig_.on_air(rig_.add_machine("doomed"));
  const Viewer& recorder = watch({.cameras = {"camera", "doomed"}, .mode = OutputMode::complete, .patience = 10s});
  rig_.world.run_for(2s);
  doomed.computer.lose_power();
  rig_.world.run_for(8s);
  const size_t while_waiting = recorder.frames();
  EXPECT_LT(while_waiting, 210);
  rig_.world.run_for(8s);
  EXPECT_GT(recorder.frames(), while_waiting + 500);
  EXPECT_EQ(recorder.groups.back().late.size(), 1);
}

TEST_P(OutputTest, ALiveOutputGoesOnThroughEachNodesDeath) {
  const Viewer& viewer = watch({});
  rig_.world.run_for(3s);
  const size_t first = machine_.saved.size();
  for (size_t node = 0; node < rig_.seats.size(); ++node) {
    rig_.seats[node].computer->lose_power();
    rig_.world.run_for(4s);
    rig_.start_node(node);
    rig_.world.run_for(6s);
  }
  size_t missed = 0;
  for (size_t at = first; at + 100 < machine_.saved.size(); ++at) {
    ASSERT_EQ(viewer.mentions(machine_.saved[at]), 1);
    missed += viewer.got(machine_.saved[at], machine_.taken.at(machine_.saved[at])) ? 0 : 1;
  }
  EXPECT_EQ(missed, 0);
}

TEST_P(OutputTest, ALiveOutputThatWasAwayNamesTheLastFramesOfACameraThatClosed) {
  Viewer& viewer = watch({});
  rig_.world.run_for(3s);
  viewer.computer.cut_off();
  rig_.world.run_for(2s);
  machine_.agent->finish([] {});
  rig_.world.run_for(5s);
  viewer.computer.heal();
  rig_.world.run_for(8s);
  EXPECT_EQ(viewer.mentions(machine_.saved.back()), 1);
}

TEST_P(OutputTest, FramesMissedWhileAnOutputWasNotRunningAreNotCalledLate) {
  Viewer& first = watch({});
  rig_.world.run_for(3s);
  const std::vector<std::byte> cursor = first.output->cursor();
  rig_.world.run_for(2s);
  machine_.agent->finish([] {});
  rig_.world.run_for(5s);
  const Viewer& second = watch({.cursor = cursor});
  rig_.world.run_for(3s);
  EXPECT_GT(second.gapped(GapReason::slow_output), 100);
  EXPECT_EQ(second.gapped(GapReason::late), 0);
}

TEST_P(OutputTest, NoLengthOfAbsenceMakesAPunctualCameraLate) {
  Viewer* viewer = &watch({});
  rig_.world.run_for(3s);
  uint64_t missed = 0;
  for (Duration away = 60ms; away < 300ms; away += 10ms) {
    const std::vector<std::byte> cursor = viewer->output->cursor();
    rig_.world.run_for(away);
    viewer = &watch({.cursor = cursor});
    rig_.world.run_for(1s);
    missed += viewer->gapped(GapReason::slow_output);
    EXPECT_EQ(viewer->gapped(GapReason::late) + viewer->late_marks(), 0) << to_ms(away) << " ms";
  }
  EXPECT_GT(missed, 50);
}

TEST_P(OutputTest, ACursorRemembersThatItsUnnamedFramesMayHaveComeInTime) {
  Viewer& viewer = watch({});
  rig_.world.run_for(3s);
  viewer.computer.cut_off();
  rig_.world.run_for(kDefaultDelay + 1250ms);  // it plays on from the frames in hand
  const Viewer& heir = watch({.cursor = viewer.output->cursor()});
  rig_.world.run_for(3s);
  EXPECT_GT(heir.gapped(GapReason::missed) + heir.gapped(GapReason::slow_output), 50);
  EXPECT_EQ(heir.gapped(GapReason::late), 0);
}

TEST_P(OutputTest, ACutMachineIsStillLateAfterTheOutputHasMoved) {
  const Viewer& viewer = watch({});
  rig_.world.run_for(3s);
  machine_.computer.cut_off();
  rig_.world.run_for(4s);
  const Viewer& heir = watch({.cursor = viewer.output->cursor()});
  rig_.world.run_for(2s);
  machine_.computer.heal();
  rig_.world.run_for(8s);
  EXPECT_GT(heir.gapped(GapReason::late), 200);
  EXPECT_EQ(heir.gapped(GapReason::slow_output), 0);
}

TEST_P(OutputTest, ACutMachineIsStillLateWhileOneNodeIsDown) {
  const Viewer& viewer = watch({});
  rig_.world.run_for(3s);
  machine_.computer.cut_off();
  for (size_t node = 0; node < rig_.seats.size(); ++node) {
    rig_.world.run_for(4s);
    rig_.seats[node].computer->lose_power();
    rig_.world.run_for(4s);
    rig_.start_node(node);
  }
  machine_.computer.heal();
  rig_.world.run_for(8s);
  EXPECT_GT(viewer.gapped(GapReason::late), 1000);
  EXPECT_EQ(viewer.gapped(GapReason::slow_output), 0);
}

TEST_P(OutputTest, ALoneNodeIsNotBlindToACameraWhoseAgentWritesOnlyThere) {
  rig_.seats[0].computer->lose_power();
  rig_.seats[1].computer->lose_power();
  rig_.world.run_for(2s);
  Viewer& viewer = watch({});
  rig_.world.run_for(5s);
  viewer.groups.clear();
  machine_.computer.cut_off();
  rig_.world.run_for(2s);
  EXPECT_GT(viewer.late_marks(), 10);
  for (const Group& group : viewer.groups) EXPECT_TRUE(group.blind.empty()) << "group " << group.number;
}

TEST_P(OutputTest, EverySavedFrameOutlivesAPowerLossOfTheWholeCluster) {
  rig_.world.run_for(3s);
  for (const Rig::Seat& seat : rig_.seats) seat.computer->lose_power();
  machine_.computer.lose_power();
  rig_.world.run_for(5s);
  for (size_t node = 0; node < rig_.seats.size(); ++node) rig_.start_node(node);
  rig_.world.run_for(10s);
  expect_all_of_history(machine_.saved);
}

TEST_P(OutputTest, WipingEachNodeInTurnLosesNothing) {
  for (size_t node = 0; node < rig_.seats.size(); ++node) {
    rig_.seats[node].computer->lose_power();
    rig_.seats[node].drive->contents() = {};
    rig_.world.run_for(1s);
    rig_.start_node(node);
    rig_.world.run_for(10s);
  }
  expect_all_of_history(std::vector(machine_.saved));
}

}  // namespace
}  // namespace framealign::rig
