#include <gtest/gtest.h>

#include <algorithm>

#include "show/gateways.h"

namespace framealign::rig {
namespace {

class Branching : public testing::Test {
 protected:
  Branching() {
    rig_.on_air(right_);
    rig_.on_air(left_);
    std::ranges::transform(rig_.seats, std::back_inserter(seats_), [](Rig::Seat& seat) { return &seat; });
    std::ranges::stable_partition(seats_, [](const Rig::Seat* seat) { return seat->node->leading(); });
  }

  Viewer& watch(OutputOptions options) {
    options.cameras = {"left", "right"};
    return rig_.add_viewer(std::move(options));
  }

  void promote_the_last() {
    Rig::Seat& last = *seats_.back();
    Caller& admin = rig_.call_node({.purpose = Purpose::control, .name = "admin"}, last.computer->address());
    wire::send(*admin.link, Command{CommandKind::promote});
    ASSERT_TRUE(rig_.world.run_until([&] { return last.node->leading(); }, 1s));
  }

  static void expect_no_gap_across_eras(const Viewer& viewer) {
    for (const Group& group : viewer.groups) {
      ASSERT_TRUE(group.gaps.empty() || viewer.groups.front().instant > group.instant - 1s)
          << "group " << group.number << " of era " << group.era << ": " << group.gaps.front().camera->name
          << " has a gap of reason " << static_cast<int>(group.gaps.front().reason) << " from "
          << group.gaps.front().first_seq << " to " << group.gaps.front().last_seq;
      for (const Frame& frame : group.frames) ASSERT_EQ(frame.header.era, group.era);
    }
    EXPECT_GT(viewer.groups.back().era, 1U);
  }

  Rig rig_;
  Machine& left_ = rig_.add_machine("left");
  Machine& right_ = rig_.add_machine("right");
  std::vector<Rig::Seat*> seats_;  // the conductor first
};

TEST_F(Branching, ARightfulPromotionCostsNoFrame) {
  const GatewaySite site(rig_, "gateway");
  const std::array viewers{&watch({}), &add_plain_viewer(rig_, {.cameras = {"left", "right"}}, {site.address()})};
  for (const size_t index : {0, 1}) {
    rig_.world.run_for(4s);
    seats_[index]->computer->lose_power();
  }
  rig_.world.run_for(8s);
  promote_the_last();
  const size_t before = viewers[0]->frames();
  rig_.world.run_for(10s);
  EXPECT_NEAR(viewers[0]->frames() - before, 1000, 2);
  for (const Viewer* viewer : viewers) {
    expect_no_gap_across_eras(*viewer);
    EXPECT_TRUE(std::ranges::is_sorted(viewer->groups, {}, &Group::era));
  }
}

TEST_F(Branching, AMistakenPromotionThatTheMajorityHearsOfCostsNoFrame) {
  const Viewer& viewer = watch({});
  for (const size_t index : {0, 1}) seats_.back()->computer->cut_off_from(*seats_[index]->computer);
  rig_.world.run_for(3s);
  promote_the_last();
  const size_t before = viewer.frames();
  rig_.world.run_for(10s);
  EXPECT_NEAR(viewer.frames() - before, 1000, 2);
  expect_no_gap_across_eras(viewer);
}

TEST_F(Branching, AMistakenPromotionMixesNoGroupAndCostsARecorderNothing) {
  const Viewer& recorder = watch({.mode = OutputMode::complete});
  rig_.world.run_for(2s);
  sim::Computer& apart = *seats_.back()->computer;
  apart.cut_off_from(left_.computer);
  for (const size_t index : {0, 1}) {
    apart.cut_off_from(*seats_[index]->computer);
    right_.computer.cut_off_from(*seats_[index]->computer);
  }
  rig_.world.run_for(3s);
  promote_the_last();
  const ClusterTime parted = seats_.back()->node->cluster_now()->estimate + 3s;
  rig_.world.run_for(20s);
  for (Rig::Seat* seat : seats_) seat->computer->heal();
  for (Machine* machine : {&left_, &right_}) machine->computer.heal();
  rig_.world.run_for(40s);
  expect_no_gap_across_eras(recorder);
  EXPECT_GT(recorder.frames(), 6300U);
  EXPECT_EQ(recorder.groups[100].frames.size(), 2U);
  for (const Group& group : recorder.groups) {
    ASSERT_FALSE(group.frames.size() == 2 && group.instant > parted && group.instant < parted + 15s);
  }
}

TEST_F(Branching, TwoErasNeverMeetAtOneInstant) {
  const Viewer& recorder = watch({.mode = OutputMode::complete});
  rig_.world.run_for(4s);
  for (const size_t index : {0, 1}) seats_.back()->computer->cut_off_from(*seats_[index]->computer);
  right_.computer.cut_off();
  rig_.world.run_for(3s);
  promote_the_last();
  seats_.back()->computer->heal();
  ASSERT_TRUE(rig_.world.run_until([&] { return !is_first_era(seats_[0]->node->cluster_now()->era); }, 5s));
  rig_.world.run_for(10s);
  right_.computer.heal();
  rig_.world.run_for(30s);
  expect_no_gap_across_eras(recorder);
  for (const Group& group : recorder.groups) {
    ASSERT_TRUE(group.frames.empty() || group.instant == instant_in_era(group.instant, group.era));
  }
}

TEST_F(Branching, HandoversThatUseUpTheAllowanceCostNoFrameEvenIfAQueueStandsThroughEach) {
  for (Rig::Seat* seat : seats_) seat->computer->up.delay = seat->computer->down.delay = 300us;
  const Viewer& viewer = watch({});
  rig_.world.run_for(60s);
  for (int handover = 0; handover < 6; ++handover) {
    rig_.world.run_for(5s);
    right_.computer.up.congestion = {.floor = 10ms, .queue = 20ms};
    rig_.world.run_for(2s);
    const auto leader = std::ranges::find_if(seats_, [](const Rig::Seat* seat) { return seat->node->leading(); });
    (*leader)->computer->cut_off();
    rig_.world.run_for(5s);
    (*leader)->computer->heal();
    right_.computer.up.congestion = {};
  }
  expect_no_gap_across_eras(viewer);
}

TEST_F(Branching, AQueueThatStandsThroughAllHandoversCostsOnlyItsOwnMachinesFramesAsUnsynced) {
  for (Rig::Seat* seat : seats_) seat->computer->up.delay = seat->computer->down.delay = 300us;
  const Viewer& viewer = watch({});
  rig_.world.run_for(60s);
  right_.computer.up.congestion = {.floor = 10ms, .queue = 20ms};
  for (int handover = 0; handover < 6; ++handover) {
    rig_.world.run_for(7s);
    const auto leader = std::ranges::find_if(seats_, [](const Rig::Seat* seat) { return seat->node->leading(); });
    (*leader)->computer->cut_off();
    rig_.world.run_for(5s);
    (*leader)->computer->heal();
  }
  rig_.world.run_for(5s);
  ASSERT_GT(viewer.groups.back().era, 1U);
  for (const Group& group : std::span(viewer.groups).subspan(100)) {
    for (const Gap& gap : group.gaps) {
      EXPECT_EQ(gap.camera->name, "right");
      EXPECT_TRUE(gap.reason == GapReason::unsynced || gap.reason == GapReason::awaiting_keyframe)
          << name_of(gap.reason);
    }
  }
}

TEST_F(Branching, APlainClientThatMovesToTheOtherHalfKeepsItsOrder) {
  sim::Computer& apart = *seats_.back()->computer;
  const GatewaySite near(rig_, "near", {apart.address()});
  const GatewaySite far(rig_, "far", {seats_[0]->computer->address()});
  for (const size_t index : {0, 1}) {
    apart.cut_off_from(*seats_[index]->computer);
    near.computer.cut_off_from(*seats_[index]->computer);
  }
  for (sim::Computer* other : {&left_.computer, &right_.computer, &far.computer}) other->cut_off_from(apart);
  rig_.world.run_for(3s);
  promote_the_last();
  const Viewer& first = add_plain_viewer(rig_, {.cameras = {"left", "right"}}, {near.address()});
  rig_.world.run_for(5s);
  ASSERT_GT(first.groups.back().era, 1U);

  const Viewer& moved = add_plain_viewer(rig_, {.cursor = first.output->cursor()}, {far.address()});
  const ClusterTime last_before_moving = first.groups.back().instant;
  rig_.world.run_for(6500ms);
  ASSERT_GT(moved.frames(), 200U);
  EXPECT_GT(moved.groups.front().instant, last_before_moving);
  EXPECT_EQ(std::ranges::adjacent_find(moved.groups, std::greater_equal(), &Group::instant), moved.groups.end());
  EXPECT_GT(moved.groups.back().era, first.groups.back().era);
}

}  // namespace
}  // namespace framealign::rig
