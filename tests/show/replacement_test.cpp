// Nodes are replaced in turn, with no wait but for each to be ready, once their rings have gone round.
#include <gtest/gtest.h>

#include <ranges>

#include "base/core/limits.h"
#include "show/rig.h"
#include "testbed/sim/ring_contents.h"

namespace framealign::rig {
namespace {

using Entries = std::map<std::string, RangeSet>;

// The parameter names the cameras, and so places them, and shifts the nodes' rounds against each other.
class ReplacementTest : public testing::TestWithParam<int>, protected Rig {
 protected:
  ReplacementTest() {
    for (int camera = 1; camera < 12; ++camera) machine_.add_camera(fmt::format("{}-{}", GetParam(), camera));
  }

  ClusterTime horizon() const {
    ClusterTime latest{};
    for (const Seat& seat : seats) latest = std::max(latest, seat.node->report().store.horizon);
    return latest;
  }

  void replace(size_t index) { replace_after(137ms * GetParam(), index); }

  void replace_after(Duration absence, size_t index) {
    seats[index].computer->lose_power();
    seats[index].node.reset();
    seats[index].drive = &seats[index].computer->add_drive(kMinRingBytes);
    seats[index].drive->size_limit = size_limit_;
    world.run_for(absence);
    start_node(index);
    ASSERT_TRUE(world.run_until([&] { return seats[index].node->report().ready; }, 1min));
  }

  Entries on_some_disk(ClusterTime from) {
    Entries all;
    for (const Seat& seat : seats) {
      for (const auto& [camera, entries] : intact_entries_on(*seat.drive, from)) all[camera].add(entries);
    }
    return all;
  }

  uint64_t short_of_two_copies(const Entries& wanted) {
    Entries once;
    Entries twice;
    for (const Seat& seat : seats) {
      for (const auto& [camera, entries] : intact_entries_on(*seat.drive)) {
        twice[camera].add(entries.shared_with(once[camera]));
        once[camera].add(entries);
      }
    }
    uint64_t count = 0;
    for (const auto& [camera, entries] : wanted) count += entries.without(twice[camera]).size();
    return count;
  }

  void expect_the_history_outlasts_every_disk(Duration show) {
    world.run_for(show);
    machine_.computer.lose_power();
    const ClusterTime end = seats[0].node->report().now;
    world.run_for(6s);
    ASSERT_GT(horizon(), ClusterTime{});
    const ClusterTime from = horizon() + (end - horizon()) / 10;
    const Entries history = on_some_disk(from);
    ASSERT_EQ(history.size(), 12);
    for (size_t turn = 0; turn < 2 * seats.size(); ++turn) {
      replace(turn % seats.size());
      ASSERT_EQ(short_of_two_copies(history), 0) << "turn " << turn;
      ASSERT_EQ(short_of_two_copies(on_some_disk(horizon() + 1ns)), 0) << "turn " << turn;
    }
  }

  Machine& machine_ = on_air(add_machine());
  uint64_t size_limit_ = 0;
};

TEST_P(ReplacementTest, KeepsTheHistoryOfWrappedRings) { expect_the_history_outlasts_every_disk(55s); }

class LongAbsenceTest : public ReplacementTest {};

// Once it has been silent for 5 s the others copy its frames to each other, at the cost of their oldest.
TEST_P(LongAbsenceTest, KeepsWhatTwoRingsHoldThroughALongAbsence) {
  world.run_for(55s);
  machine_.computer.lose_power();
  const ClusterTime end = seats[0].node->report().now;
  world.run_for(6s);
  ASSERT_GT(horizon(), ClusterTime{});
  // Two rings hold two thirds of what three do, less each one's two open segments out of eight.
  const Entries newer = on_some_disk(end - (end - horizon()) * 2 / 3 * 6 / 8);
  ASSERT_EQ(newer.size(), 12);
  for (size_t turn = 0; turn < 2 * seats.size(); ++turn) {
    replace_after(5s + 137ms * GetParam(), turn % seats.size());
    ASSERT_EQ(short_of_two_copies(newer), 0) << "turn " << turn;
    ASSERT_EQ(short_of_two_copies(on_some_disk(horizon() + 1ns)), 0) << "turn " << turn;
  }
}

// The simulated drive leaves the last lap's bytes wherever a write that was under way did not land.
TEST_P(ReplacementTest, APowerLossEverywhereTakesNoAcknowledgedFrameFromWrappedRings) {
  world.run_for(55s);
  for (const Seat& seat : seats) seat.drive->write_latency = 30ms;
  world.run_for(1s + 7ms * GetParam());
  for (const Seat& seat : seats) seat.computer->lose_power();
  ASSERT_GT(world.count_of("ring_segment_reused"), 0);
  Entries acknowledged;
  for (const Position frame : machine_.saved | std::views::reverse | std::views::take(500))
    acknowledged["camera"].add(Range::of(frame));
  EXPECT_EQ(short_of_two_copies(acknowledged), 0);
}

class GrowingReplacementTest : public ReplacementTest {};

TEST_P(GrowingReplacementTest, KeepsTheHistoryOfRingsThatGrow) {
  size_limit_ = uint64_t{1} << 40;
  for (const Seat& seat : seats) seat.drive->size_limit = size_limit_;
  expect_the_history_outlasts_every_disk(2 * kDefaultHistory);
}

TEST_P(ReplacementTest, KeepsTheNewestFramesInMidShow) {
  world.run_for(55s);
  for (size_t turn = 0; turn < 2 * seats.size(); ++turn) {
    const ClusterTime now = seats[0].node->report().now;
    Entries acknowledged = on_some_disk(now - 4s);
    for (const auto& [camera, entries] : on_some_disk(now - 500ms)) acknowledged[camera].remove(entries);
    replace(turn % seats.size());
    ASSERT_EQ(short_of_two_copies(acknowledged), 0) << "turn " << turn;
  }
}

INSTANTIATE_TEST_SUITE_P(Clusters, ReplacementTest, testing::Range(0, 30));
INSTANTIATE_TEST_SUITE_P(Clusters, LongAbsenceTest, testing::Range(0, 30));
INSTANTIATE_TEST_SUITE_P(Clusters, GrowingReplacementTest, testing::Range(0, 30));

}  // namespace
}  // namespace framealign::rig
