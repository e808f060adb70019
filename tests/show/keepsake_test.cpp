// A node's keepsake outlasts its disk, so an empty or rolled-back disk does not pass for a new or a current one.
#include <gmock/gmock.h>

#include "show/promote.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

class Keepsakes : public testing::Test, protected Rig {
 protected:
  Keepsakes() { give_keepsakes(); }

  NodeReport report_of(size_t index) const { return seats[index].node->report(); }
  bool elects(Duration within = 10s) {
    const auto leads = [](const Seat& seat) { return seat.node && seat.node->leading(); };
    const bool has_elected = world.run_until([&] { return std::ranges::any_of(seats, leads); }, within);
    world.run_for(3s);
    return has_elected;
  }
  void stop_all() {
    for (Seat& seat : seats) {
      seat.computer->lose_power();
      seat.node.reset();
    }
  }
  void start_empty(const std::vector<size_t>& nodes) {
    for (const size_t index : nodes) {
      seats[index].drive->contents() = {};
      start_node(index);
    }
  }
  void lose_keepsakes() {
    for (const Seat& seat : seats) seat.keepsake->contents() = {};
  }
};

TEST_F(Keepsakes, AnAddedNodeIsRememberedThoughEverySeatIsWipedAndNoAgentRuns) {
  const size_t added = add_node("added");
  ASSERT_TRUE(world.run_until([&] { return report_of(added).ready; }, 30s));
  stop_all();
  start_empty({0, 1, 2});
  EXPECT_TRUE(elects());
  EXPECT_FALSE(world.run_until([&] { return report_of(1).ready; }, 20s));
  start_node(added);
  EXPECT_TRUE(world.run_until([&] { return report_of(1).ready; }, 20s));
}

TEST_F(Keepsakes, SeatsThatLoseTheirKeepsakesTooAreNotReadyWithoutAnAddedNode) {
  const size_t added = add_node("added");
  ASSERT_TRUE(world.run_until([&] { return report_of(added).ready; }, 30s));
  stop_all();
  lose_keepsakes();
  for (Seat& seat : seats) seat.may_found = false;  // the permit is withdrawn
  start_empty({0, 1, 2});
  EXPECT_FALSE(world.run_until([&] { return report_of(1).ready; }, 30s));
  start_node(added);
  EXPECT_TRUE(world.run_until([&] { return report_of(1).ready; }, 30s));
}

TEST_F(Keepsakes, DISABLED_NorAreThoseWhoseKeysNeverHeardThatTheClusterHadBegun) {
  const size_t added = add_node("added");
  ASSERT_TRUE(world.run_until([&] { return report_of(added).ready; }, 30s));
  stop_all();
  lose_keepsakes();
  start_empty({0, 1, 2});
  EXPECT_FALSE(world.run_until([&] { return report_of(1).ready; }, 30s));
}

TEST_F(Keepsakes, WipedSeatsDoNotWaitForOneThatWasRetired) {
  seats[2].node->drain(Departure::for_good);
  ASSERT_TRUE(world.run_until([&] { return report_of(0).view.members.size() == 2; }, 30s));
  world.run_for(3s);
  stop_all();
  start_empty({0, 1});
  EXPECT_TRUE(elects());
}

TEST_F(Keepsakes, TheTimeAndItsErasGoOnRisingThroughAWipe) {
  for (int blackout = 0; blackout < 3; ++blackout) {
    stop_all();
    for (size_t index = 0; index < seats.size(); ++index) start_node(index);
    ASSERT_TRUE(elects());
  }
  world.run_for(1min);
  const NodeReport before = report_of(0);
  const auto wiped_at = world.now();
  stop_all();
  start_empty({0, 1, 2});
  ASSERT_TRUE(elects());
  const NodeReport after = report_of(0);
  EXPECT_GT(after.view.era, before.view.era);
  EXPECT_GT(after.now, before.now + (world.now() - wiped_at));
  EXPECT_NE(after.view.history.id, before.view.history.id);
  EXPECT_TRUE(after.view.history.follows_a_wipe);
}

TEST_F(Keepsakes, TheHistoryOutlastsBlackoutsAndTheLossOfOneDisk) {
  const History first = report_of(0).view.history;
  EXPECT_NE(first.id, 0U);
  EXPECT_FALSE(first.follows_a_wipe);
  for (const Seat& wiped : seats) {
    stop_all();
    wiped.drive->contents() = {};
    for (size_t index = 0; index < seats.size(); ++index) start_node(index);
    ASSERT_TRUE(elects());
    EXPECT_EQ(report_of(0).view.history, first);
  }
}

TEST_F(Keepsakes, ButNotTheLossOfTwo) {
  const History first = report_of(0).view.history;
  stop_all();
  lose_keepsakes();
  start_node(0);
  start_empty({1, 2});
  ASSERT_TRUE(elects());
  EXPECT_NE(report_of(0).view.history.id, first.id);
  EXPECT_TRUE(report_of(0).view.history.follows_a_wipe);
}

TEST_F(Keepsakes, AnOutputThatResumesInAnotherHistoryGetsOneGap) {
  on_air(add_machine());
  OutputOptions options{.mode = OutputMode::complete};
  const auto gaps_for_unknown_takes = [&] {
    Viewer& viewer = add_viewer(options);
    world.run_for(8s);
    options.cursor = viewer.output->cursor();
    const auto is_one = [](const Gap& gap) { return gap.run == Gap::kLaterRuns && gap.reason == GapReason::lost; };
    int64_t gaps = 0;
    for (const Group& group : viewer.groups) gaps += std::ranges::count_if(group.gaps, is_one);
    viewer.output.reset();
    return gaps;
  };
  EXPECT_EQ(gaps_for_unknown_takes(), 0);
  stop_all();
  for (size_t index = 0; index < seats.size(); ++index) start_node(index);
  EXPECT_EQ(gaps_for_unknown_takes(), 0);
  stop_all();
  start_empty({0, 1, 2});
  EXPECT_EQ(gaps_for_unknown_takes(), 1);
  EXPECT_EQ(gaps_for_unknown_takes(), 0);
}

TEST_F(Keepsakes, AVolumeThatIsRolledBackMustBeAdmittedAgain) {
  const sim::Platter snapshot = seats[0].drive->contents();
  const size_t added = add_node("added");
  ASSERT_TRUE(world.run_until([&] { return report_of(added).ready; }, 30s));
  stop_all();
  start_node(0);
  EXPECT_FALSE(report_of(0).votes.awaits_admission);
  stop_all();
  seats[0].drive->contents() = snapshot;
  start_node(0);
  EXPECT_TRUE(report_of(0).votes.awaits_admission);
  EXPECT_EQ(report_of(0).view.members.size(), 4U);
  world.run_for(20ms);
  stop_all();
  start_node(0);
  EXPECT_TRUE(report_of(0).votes.awaits_admission);
}

TEST_F(Keepsakes, OneThatIsDamagedOrCannotBeWrittenStopsNothing) {
  stop_all();
  seats[0].keepsake->contents().side_files[SideFile::facts] = Bytes::copy_of(bytes_of("damaged beyond repair"));
  seats[1].keepsake->full = true;
  for (size_t index = 0; index < seats.size(); ++index) start_node(index);
  EXPECT_TRUE(world.run_until([&] { return report_of(0).ready && report_of(1).ready; }, 20s));
}

TEST_F(Keepsakes, SeatsThatMayNotFoundAClusterGoOnWithOneThatTheyRemember) {
  stop_all();
  for (Seat& seat : seats) seat.may_found = false;
  start_empty({0, 1, 2});
  EXPECT_TRUE(elects());
}

TEST_F(Keepsakes, ButWithNoMemoryAtAllTheyWaitForAnOrder) {
  stop_all();
  lose_keepsakes();
  for (Seat& seat : seats) seat.may_found = false;
  start_empty({0, 1, 2});
  EXPECT_FALSE(elects());
  promote(*this, 1);
  EXPECT_TRUE(world.run_until([&] { return report_of(0).ready && report_of(2).ready; }, 30s));
  EXPECT_TRUE(report_of(0).view.history.follows_a_wipe) << "or `finish` would pass over the machines of before";
}

TEST_F(Keepsakes, OrForTheWordThatTheClusterIsNew) {
  stop_all();
  lose_keepsakes();
  for (Seat& seat : seats) seat.may_found = false;
  start_empty({0, 1, 2});
  EXPECT_FALSE(elects());
  for (const Seat& seat : seats) {
    Caller& admin = call_node({.purpose = Purpose::control, .name = "admin"}, seat.computer->address());
    wire::send(*admin.link, Command{CommandKind::begin});
  }
  EXPECT_TRUE(elects());
  EXPECT_FALSE(report_of(0).view.history.follows_a_wipe);
}

TEST_F(Keepsakes, ANodeSaysIfItHasNoneOrCannotWriteIt) {
  stop_all();
  lose_keepsakes();
  seats[0].keepsake = nullptr;
  seats[1].keepsake->full = true;
  for (size_t index = 0; index < seats.size(); ++index) start_node(index);
  ASSERT_TRUE(elects());
  EXPECT_TRUE(report_of(0).lacks_keepsake);
  EXPECT_TRUE(report_of(1).lacks_keepsake);
  EXPECT_FALSE(report_of(2).lacks_keepsake);
}

// Twins. Machines that were replaced whole start with the bytes of a new cluster's, and nothing that runs tells them
// more. So all that they say is the same, and only `may_found` can forbid the first.
TEST_F(Keepsakes, SeatsThatHaveLostEverythingAreTheTwinsOfANewCluster) {
  const auto observed = [](const Rig& rig) {
    const NodeReport report = rig.seats[0].node->report();
    return std::tuple(report.ready, report.view.members, report.view.history.follows_a_wipe, report.view.skips.size());
  };
  Rig new_cluster;
  new_cluster.world.run_for(15s);
  add_node("added");
  world.run_for(10s);
  stop_all();
  lose_keepsakes();
  start_empty({0, 1, 2});
  world.run_for(15s);
  EXPECT_EQ(observed(*this), observed(new_cluster));
}

}  // namespace
}  // namespace framealign::rig
