// A copy counts only if it has been seen on a disk that works.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/wire/recalled_members.h"
#include "node/store/ring/ring_format.h"
#include "show/promote.h"
#include "show/rig.h"
#include "testbed/sim/ring_contents.h"

namespace framealign::rig {
namespace {

class DiskFaultsTest : public testing::Test, protected Rig {
 protected:
  DiskFaultsTest() {
    std::ranges::stable_partition(order_, [this](size_t index) { return report_of(index).store.cameras > 0; });
  }

  NodeReport report_of(size_t index) const { return seats[index].node->report(); }
  bool becomes_ready(size_t index, Duration within = 30s) {
    return world.run_until([&] { return report_of(index).ready; }, within);
  }
  void restart(size_t index) {
    seats[index].computer->lose_power();
    start_node(index);
  }
  void wipe(size_t index) {
    seats[index].computer->lose_power();
    seats[index].drive->contents() = {};
    start_node(index);
  }
  void end_the_show(Duration after) {
    world.run_for(after);
    machine_.computer.lose_power();
    world.run_for(6s);
  }
  void damage_payloads(size_t index) {
    const std::vector<Bytes> noise{Bytes::copy_of(std::vector(Disk::kBlockBytes, std::byte{7}))};
    for (uint64_t at = 1000 * Disk::kBlockBytes; at < 1100 * Disk::kBlockBytes; at += Disk::kBlockBytes) {
      sim::Platter& contents = seats[index].drive->contents();
      if (!decode_batch_header(contents.read({at, Disk::kBlockBytes}).view(), kSegmentBytes)) continue;
      const uint64_t record =
          at + wire::decode<BatchHeader>(contents.read({at, 100}).view()).value_or(BatchHeader{}).index_bytes;
      contents.apply(std::make_shared<const sim::Platter::Writing>(record, noise), record, record + 8);
    }
  }
  // Of the acknowledged frames, how many are not intact on two of these nodes' disks.
  uint64_t short_of_two_among(const std::vector<size_t>& nodes) {
    RangeSet once;
    RangeSet twice;
    for (const size_t index : nodes) {
      const RangeSet held = intact_entries_on(*seats[index].drive)["camera"];
      twice.add(held.shared_with(once));
      once.add(held);
    }
    return static_cast<uint64_t>(
        std::ranges::count_if(machine_.saved, [&](Position frame) { return !twice.contains(Range::of(frame)); }));
  }
  void expect_repair_before_all_is_called_copied() {
    const ClusterTime died = report_of(second_).now;
    const auto all_copied = [&](size_t index) { return report_of(index).store.all_copied_at > died; };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::all_of(order_, all_copied); }, 30s));
    EXPECT_EQ(short_of_two_among({second_, third_}), 0);
    EXPECT_FALSE(report_of(first_).ready);
  }

  Machine& machine_ = on_air(add_machine());
  std::vector<size_t> order_{0, 1, 2};
  const size_t& first_ = order_[0];  // these two hold the camera
  const size_t& second_ = order_[1];
  const size_t& third_ = order_[2];
};

TEST_F(DiskFaultsTest, ADeadDiskIsNoCopyUntilItWorksAgain) {
  end_the_show(5s);
  seats[first_].drive->unreadable = true;
  expect_repair_before_all_is_called_copied();
  seats[first_].drive->unreadable = false;
  EXPECT_TRUE(becomes_ready(first_));
}

TEST_F(DiskFaultsTest, NorIsOneThatHangs) {
  end_the_show(5s);
  seats[first_].drive->read_latency = 1h;
  expect_repair_before_all_is_called_copied();
}

TEST_F(DiskFaultsTest, AFullOrSlowDiskStillHasItsCopies) {
  end_the_show(5s);
  seats[first_].drive->full = true;
  seats[second_].drive->read_latency = 2s;
  world.run_for(30s);
  EXPECT_EQ(report_of(third_).store.written_bytes, 0);
  EXPECT_TRUE(report_of(first_).ready && report_of(second_).ready);
}

TEST_F(DiskFaultsTest, ADamagedRingIsNotReadyUntilItIsCheckedAndMended) {
  end_the_show(30s);
  damage_payloads(first_);
  ASSERT_GT(short_of_two_among(order_), 0);
  seats[first_].drive->read_latency = 200ms;
  restart(first_);
  ASSERT_TRUE(becomes_ready(first_, 5min));
  EXPECT_EQ(short_of_two_among(order_), 0);
}

TEST_F(DiskFaultsTest, AWholeRingIsNotCopiedAgainWhileItIsChecked) {
  end_the_show(30s);
  seats[first_].drive->read_latency = 20ms;
  restart(first_);
  ASSERT_TRUE(world.run_until([&] { return !report_of(first_).store.recovering; }, 4s));
  seats[first_].drive->read_latency = 1s;
  ASSERT_TRUE(becomes_ready(first_, 5min));
  EXPECT_EQ(report_of(first_).store.written_bytes + report_of(third_).store.written_bytes, 0);
}

TEST_F(DiskFaultsTest, ADamagedRingWaitsForAnAbsentNodeThatMayHaveTheLastCopies) {
  end_the_show(5s);
  seats[second_].computer->lose_power();
  damage_payloads(first_);
  restart(first_);
  EXPECT_FALSE(becomes_ready(first_, 1min));
  start_node(second_);
  ASSERT_TRUE(becomes_ready(first_));
  EXPECT_EQ(short_of_two_among(order_), 0);
}

TEST_F(DiskFaultsTest, ARestartedNodeIsNotReadyWhileItHoldsOnlyCopies) {
  end_the_show(5s);
  seats[second_].computer->lose_power();
  restart(first_);
  ASSERT_TRUE(becomes_ready(first_));
  EXPECT_EQ(short_of_two_among({first_, third_}), 0);
}

TEST_F(DiskFaultsTest, AWipedNodeStillWaitsAfterItHasSavedFramesAndRestarted) {
  seats[second_].computer->lose_power();
  wipe(first_);
  world.run_for(15s);
  ASSERT_GT(report_of(first_).store.written_bytes, 0);
  restart(first_);
  EXPECT_FALSE(becomes_ready(first_, 1min));
  start_node(second_);
  EXPECT_TRUE(becomes_ready(first_));
}

TEST_F(DiskFaultsTest, AndSoDoesOneWithAnOldDisk) {
  const sim::Platter old = seats[first_].drive->contents();
  world.run_for(5s);
  seats[second_].computer->lose_power();
  seats[first_].computer->lose_power();
  seats[first_].drive->contents() = old;
  start_node(first_);
  world.run_for(15s);
  restart(first_);
  EXPECT_FALSE(becomes_ready(first_, 1min));
}

TEST_F(DiskFaultsTest, AWipedNodeWaitsThoughEveryNodeThatKnewItHasRestarted) {
  end_the_show(5s);
  for (const Seat& seat : seats) seat.computer->lose_power();
  start_node(third_);
  wipe(first_);
  EXPECT_FALSE(becomes_ready(first_, 1min));
  start_node(second_);
  ASSERT_TRUE(becomes_ready(first_));
  EXPECT_EQ(short_of_two_among(order_), 0);
}

TEST_F(DiskFaultsTest, NodesThatWereWipedTogetherWaitForTheOneThatIsDown) {
  end_the_show(5s);
  for (const Seat& seat : seats) seat.computer->lose_power();
  wipe(first_);
  wipe(third_);
  EXPECT_FALSE(becomes_ready(first_, 1min));
  EXPECT_FALSE(report_of(third_).ready);
  EXPECT_THAT(report_of(first_).store.catching_up_with, testing::SizeIs(1));
  restart(first_);
  EXPECT_FALSE(becomes_ready(first_, 1min));
  start_node(second_);
  ASSERT_TRUE(becomes_ready(first_));
  EXPECT_EQ(short_of_two_among(order_), 0);
  EXPECT_TRUE(becomes_ready(third_));
}

TEST_F(DiskFaultsTest, SuchNodesCarryAShowMeanwhileAndAreReadyOnceThatOneIsReplaced) {
  for (const Seat& seat : seats) seat.computer->lose_power();
  wipe(first_);
  wipe(third_);
  world.run_for(5s);
  promote(*this, first_);  // neither has a vote
  const Machine& machine = on_air(add_machine("other"));
  const Viewer& recorder = add_viewer({.cameras = {"other"}, .mode = OutputMode::complete});
  world.run_for(10s);
  EXPECT_GT(machine.saved.size(), 400);
  EXPECT_GT(recorder.frames(), 400);
  wipe(second_);
  for (const size_t index : order_) EXPECT_TRUE(becomes_ready(index));
}

TEST_F(DiskFaultsTest, ACloneOfAnotherNodesVolumeIsADiskOfItsOwn) {
  seats[second_].computer->lose_power();
  seats[second_].drive->contents() = seats[first_].drive->contents();
  start_node(second_);
  EXPECT_TRUE(becomes_ready(second_));
  world.run_for(10s);
  EXPECT_GT(machine_.saved.size() + 25, machine_.taken.size());
}

TEST_F(DiskFaultsTest, ACopyThatWasOverwrittenDoesNotCountTowardAnAcknowledgement) {
  for (const size_t index : {second_, third_}) {
    seats[index].computer->lose_power();
    seats[index].node.reset();
    seats[index].drive = &seats[index].computer->add_drive(4 * kMinRingBytes);
    start_node(index);
    ASSERT_TRUE(becomes_ready(index));
  }
  machine_.spool.size_limit = uint64_t{1} << 40;
  for (int camera = 1; camera < 8; ++camera) machine_.add_camera(fmt::format("camera-{}", camera));
  world.run_for(5s);
  for (const size_t index : {second_, third_}) seats[index].drive->full = true;
  world.run_for(1s);
  const size_t saved_before = std::exchange(machine_.saved, {}).size();
  ASSERT_TRUE(world.run_until([&] { return report_of(first_).store.horizon > ClusterTime{}; }, 1min));
  world.run_for(15s);
  const size_t taken = machine_.taken.size();
  seats[first_].drive->full = true;  // so that it overwrites nothing more
  for (const size_t index : {second_, third_}) seats[index].drive->full = false;
  world.run_for(20s);
  EXPECT_GT(saved_before + machine_.saved.size(), taken);
  EXPECT_EQ(short_of_two_among(order_), 0);
}

TEST_F(DiskFaultsTest, AShortRingDoesNotEndTheHistoryOfOtherNodesCameras) {
  for (const size_t index : {first_, second_}) seats[index].drive->size_limit = uint64_t{1} << 40;
  for (int camera = 1; camera < 12; ++camera) machine_.add_camera(fmt::format("camera-{}", camera));
  end_the_show(1min);
  ASSERT_GT(report_of(third_).store.horizon, ClusterTime{});
  wipe(first_);
  ASSERT_TRUE(becomes_ready(first_));
  EXPECT_EQ(short_of_two_among(order_), 0);
}

TEST_F(DiskFaultsTest, ANodeLeavesOnlyOnceTwoThatStayHaveItsFrames) {
  end_the_show(5s);
  seats[first_].node->drain(Departure::for_good);
  seats[third_].node->drain(Departure::for_good);
  world.run_for(30s);
  EXPECT_EQ(report_of(second_).view.members.size(), 3);
  restart(third_);
  ASSERT_TRUE(world.run_until([&] { return report_of(second_).view.members.size() == 2; }, 30s));
  EXPECT_EQ(short_of_two_among({second_, third_}), 0);
}

TEST_F(DiskFaultsTest, AddedNodesAreRememberedThroughABlackout) {
  const size_t added = add_node("added");
  ASSERT_TRUE(becomes_ready(added));
  end_the_show(1s);
  for (const Seat& seat : seats) seat.computer->lose_power();
  seats[0].drive->contents() = {};
  for (const size_t index : order_) start_node(index);
  EXPECT_FALSE(becomes_ready(1));  // the added node may have the last copy of what was wiped
  EXPECT_THAT(report_of(1).view.members,
              testing::Contains(Member{"added", seats[added].computer->address(), MemberState::absent}));
  start_node(added);
  EXPECT_TRUE(becomes_ready(1));
}

TEST_F(DiskFaultsTest, AnAgentRemembersThemThroughALossOfEverySeatsDisk) {
  const size_t added = add_node("added");
  ASSERT_TRUE(becomes_ready(added));
  world.run_for(1s);
  for (const Seat& seat : seats) seat.computer->lose_power();
  for (const size_t index : order_) wipe(index);
  const size_t saved = machine_.saved.size();
  EXPECT_FALSE(becomes_ready(1));
  EXPECT_THAT(report_of(1).store.catching_up_with, testing::ElementsAre("added"));
  EXPECT_GT(machine_.saved.size(), saved + 1000);
  start_node(added);
  EXPECT_TRUE(becomes_ready(1));
}

TEST_F(DiskFaultsTest, AGuestsAgentCannotMakeThemUp) {
  for (const size_t index : order_) wipe(index);
  std::deque<Caller> agents;
  for (const std::string cameras : {"guest-*", "*"}) {
    Host& host = machine_.computer.start_process("agent", {.role = Role::agent, .cameras = {cameras}});
    const Caller& agent =
        agents.emplace_back(host, seats[0].computer->address(), Hello{.purpose = Purpose::control, .name = "agent"});
    wire::send(*agent.link, RecalledMembers{{{"of " + cameras, {"far", static_cast<uint16_t>(agents.size())}}}});
  }
  world.run_for(10s);
  const std::vector<Member> members = report_of(1).view.members;
  EXPECT_EQ(std::ranges::count(members, "of guest-*", &Member::name), 0);
  EXPECT_EQ(std::ranges::count(members, "of *", &Member::name), 1);
}

TEST_F(DiskFaultsTest, ANodeThatIsGoneIsNotAwaitedOnceTheRingsHaveOutlivedItsFrames) {
  const size_t added = add_node("added");
  for (int camera = 1; camera < 12; ++camera) machine_.add_camera(fmt::format("camera-{}", camera));
  world.run_for(8s);
  ASSERT_GT(report_of(added).store.written_bytes, 0);
  for (const Seat& seat : seats) seat.computer->lose_power();
  for (const size_t index : order_) start_node(index);
  world.run_for(2min);
  wipe(first_);
  EXPECT_TRUE(becomes_ready(first_));
}

TEST_F(DiskFaultsTest, ANodeThatStartsOnADeadDiskKeepsNoWholeOneUnready) {
  end_the_show(5s);
  seats[first_].drive->unreadable = true;
  restart(first_);
  world.run_for(15s);
  restart(second_);
  EXPECT_TRUE(becomes_ready(second_));
  EXPECT_EQ(short_of_two_among({second_, third_}), 0);
}

TEST_F(DiskFaultsTest, AWholeNodeIsNotReadyWhileAWipedOneWaitsForASlowRing) {
  end_the_show(5s);
  const Duration usual = std::exchange(seats[first_].drive->read_latency, 5s);
  restart(first_);
  wipe(second_);
  restart(third_);
  world.run_until([&] { return report_of(third_).ready; }, 15s);
  ASSERT_GT(short_of_two_among(order_), 0);
  EXPECT_FALSE(report_of(third_).ready);
  EXPECT_THAT(report_of(third_).store.catching_up_with, testing::Contains(report_of(first_).name));
  seats[first_].drive->read_latency = usual;
  EXPECT_TRUE(becomes_ready(third_));
  EXPECT_EQ(short_of_two_among(order_), 0);
}

TEST_F(DiskFaultsTest, NorWhileAWipedOneWaitsForAnAbsentNode) {
  end_the_show(5s);
  seats[first_].computer->lose_power();
  wipe(second_);
  restart(third_);
  EXPECT_FALSE(becomes_ready(third_));
  ASSERT_GT(short_of_two_among(order_), 0);
  start_node(first_);
  EXPECT_TRUE(becomes_ready(third_));
  EXPECT_EQ(short_of_two_among(order_), 0);
}

TEST_F(DiskFaultsTest, AnOldDiskDoesNotBringARetiredNodeBack) {
  const size_t added = add_node("added");
  ASSERT_TRUE(becomes_ready(added));
  end_the_show(1s);
  const sim::Platter old = seats[0].drive->contents();
  seats[added].node->drain(Departure::for_good);
  ASSERT_TRUE(world.run_until([&] { return report_of(0).view.members.size() == 3; }, 30s));
  world.run_for(2s);
  for (const Seat& seat : seats) seat.computer->lose_power();
  seats[0].drive->contents() = old;
  for (const size_t index : order_) start_node(index);
  ASSERT_TRUE(becomes_ready(0));
  EXPECT_EQ(report_of(0).view.members.size(), 3);
}

}  // namespace
}  // namespace framealign::rig
