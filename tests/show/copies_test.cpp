// An acknowledged frame has two disks, and nothing says so unless it has.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "show/rig.h"

namespace framealign::rig {
namespace {

using testing::ElementsAre;

class CopiesTest : public testing::Test, protected Rig {
 protected:
  NodeReport report_of(size_t index) const { return seats[index].node->report(); }
  bool becomes_ready(size_t index, Duration within = 30s) {
    return world.run_until([&] { return report_of(index).ready; }, within);
  }
  void wipe(size_t index) {
    seats[index].computer->lose_power();
    seats[index].drive->contents() = {};
    start_node(index);
  }
  // The two that the camera is written to, then the other.
  std::vector<size_t> holders_first() const {
    std::vector<size_t> order{0, 1, 2};
    std::ranges::stable_partition(order, [this](size_t index) { return report_of(index).store.cameras > 0; });
    return order;
  }
  void end_the_show(Duration after) {
    world.run_for(after);
    machine_.computer.lose_power();
    saved_ = machine_.saved;
    ASSERT_GT(saved_.size(), 100);
  }
  void expect_a_replay_has_every_saved_frame() {
    const Viewer& replay = add_viewer({.mode = OutputMode::complete, .start = began_});
    world.run_for(20s);
    expect_every_saved_frame_in(replay);
  }
  void expect_every_saved_frame_in(const Viewer& replay) const {
    const auto is_missing = [&](Position frame) { return !replay.got(frame, machine_.taken.at(frame)); };
    EXPECT_EQ(std::ranges::count_if(saved_ | std::views::drop(on_air_at_), is_missing), 0);
  }

  Machine& machine_ = on_air(add_machine());
  ClusterTime began_ = report_of(0).now - 2s;
  ptrdiff_t on_air_at_ = std::ssize(machine_.saved);
  std::vector<Position> saved_;
};

TEST_F(CopiesTest, WipingEachNodeOnceTheLastIsReadyLosesNothing) {
  end_the_show(10s);
  for (size_t turn = 0; turn < 2 * seats.size(); ++turn) {
    wipe(turn % seats.size());
    ASSERT_TRUE(becomes_ready(turn % seats.size()));
  }
  expect_a_replay_has_every_saved_frame();
}

TEST_F(CopiesTest, NorDoesItInMidShowAndTheTimeGoesOn) {
  const uint32_t era = report_of(0).view.era;
  for (size_t turn = 0; turn < 2 * seats.size(); ++turn) {
    wipe(turn % seats.size());
    ASSERT_TRUE(becomes_ready(turn % seats.size()));
  }
  end_the_show(0s);
  EXPECT_EQ(report_of(0).view.era, era);
  expect_a_replay_has_every_saved_frame();
}

TEST_F(CopiesTest, NorDoesGivingEachNodeAnOldDisk) {
  std::vector<sim::Platter> old;
  old.reserve(seats.size());
  for (const Seat& seat : seats) old.push_back(seat.drive->contents());
  end_the_show(10s);
  for (size_t index = 0; index < seats.size(); ++index) {
    seats[index].computer->lose_power();
    seats[index].drive->contents() = old[index];
    start_node(index);
    ASSERT_TRUE(becomes_ready(index));
  }
  expect_a_replay_has_every_saved_frame();
}

TEST_F(CopiesTest, AWipedNodeWaitsForAnAbsentOneThatMayHaveTheLastCopies) {
  end_the_show(5s);
  const std::vector<size_t> order = holders_first();
  seats[order[0]].computer->lose_power();
  wipe(order[1]);
  EXPECT_FALSE(becomes_ready(order[1], 60s));
  EXPECT_THAT(report_of(order[1]).store.catching_up_with, ElementsAre(seats[order[0]].computer->name()));
  start_node(order[0]);
  ASSERT_TRUE(becomes_ready(order[1]));
  wipe(order[0]);
  expect_a_replay_has_every_saved_frame();
}

TEST_F(CopiesTest, AReplayDoesNotTakeAWipedNodesWordThatThereIsNothing) {
  end_the_show(5s);
  const std::vector<size_t> order = holders_first();
  seats[order[2]].computer->lose_power();  // or it would remember the agent, which the replay would wait for
  start_node(order[2]);
  world.run_for(8s);
  seats[order[0]].computer->lose_power();
  wipe(order[1]);
  world.run_for(5s);
  const Viewer& replay = add_viewer({.mode = OutputMode::complete, .start = began_});
  world.run_for(30s);
  start_node(order[0]);
  world.run_for(20s);
  expect_every_saved_frame_in(replay);
}

TEST_F(CopiesTest, ANodeThatKeptItsDiskDoesNotWaitForADeadOne) {
  end_the_show(5s);
  const std::vector<size_t> order = holders_first();
  seats[order[0]].computer->lose_power();
  world.run_for(15s);
  seats[order[1]].computer->lose_power();
  start_node(order[1]);
  EXPECT_TRUE(becomes_ready(order[1]));
}

TEST_F(CopiesTest, AHolderThatHasJustDiedIsNoCopy) {
  end_the_show(5s);
  world.run_for(5s);
  const std::vector<size_t> order = holders_first();
  ASSERT_EQ(report_of(order[1]).store.single_copy_frames, 0);
  const ClusterTime died = report_of(order[1]).now;
  seats[order[0]].computer->lose_power();
  seats[order[2]].drive->full = true;
  EXPECT_FALSE(world.run_until([&] { return report_of(order[1]).store.all_copied_at > died; }, 20s));
  EXPECT_GE(report_of(order[1]).store.single_copy_frames, saved_.size());

  seats[order[2]].drive->full = false;
  EXPECT_TRUE(world.run_until([&] { return report_of(order[1]).store.all_copied_at > died; }, 20s));
}

TEST_F(CopiesTest, ARestartedNodeCountsItsFramesAsSingleUntilItHasHeardOtherwise) {
  end_the_show(5s);
  const size_t holder = holders_first()[0];
  for (const Seat& seat : seats) seat.computer->lose_power();
  start_node(holder);
  ASSERT_TRUE(world.run_until([&] { return !report_of(holder).store.recovering; }, 5s));
  EXPECT_GE(report_of(holder).store.single_copy_frames, saved_.size());
}

TEST_F(CopiesTest, ANodeThatIsStillReadingSavesAndSendsNewFramesAndLacksNoOldOnes) {
  const std::vector<size_t> order = holders_first();
  seats[order[2]].drive->full = true;
  world.run_for(100s);  // into a fourth segment
  const Viewer& live = add_viewer({});
  seats[order[0]].computer->lose_power();
  seats[order[0]].drive->read_latency = 60ms;
  start_node(order[0]);
  ASSERT_TRUE(world.run_until([&] { return report_of(order[0]).store.written_bytes > 0; }, 30s));
  const size_t saved = machine_.saved.size();
  seats[order[0]].drive->read_latency = 1s;
  world.run_for(3s);
  EXPECT_GT(machine_.saved.size(), saved + 100);

  seats[order[1]].computer->lose_power();
  saved_ = machine_.saved;
  const Viewer& replay = add_viewer({.mode = OutputMode::complete, .start = began_});
  world.run_for(2s);
  const size_t shown = live.frames();
  world.run_for(4s);
  EXPECT_GE(live.frames(), shown + 199);
  ASSERT_TRUE(report_of(order[0]).store.recovering);
  seats[order[0]].drive->read_latency = 1ms;
  world.run_for(60s);
  expect_every_saved_frame_in(replay);
}

TEST_F(CopiesTest, ASpareAtADeadNodesAddressIsOneDiskAndNotTwo) {
  const std::vector<size_t> order = holders_first();
  seats[order[0]].computer->lose_power();
  seats[order[0]].drive->contents() = {};
  start_node(order[0], "spare");
  world.run_for(10s);
  for (const size_t other : {order[1], order[2]}) seats[other].drive->full = true;
  world.run_for(1s);
  const size_t saved = machine_.saved.size();
  world.run_for(10s);
  EXPECT_EQ(machine_.saved.size(), saved);
}

}  // namespace
}  // namespace framealign::rig
