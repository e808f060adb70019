// What the libraries say of a frame's time of day, across restarts of all nodes.
#include "playout/output/group_times.h"

#include <gtest/gtest.h>

#include "show/encoder.h"

namespace framealign::rig {
namespace {

class GroupTimes : public testing::Test, protected Rig {
 protected:
  GroupTimes() : Rig(uint64_t{1} << 30) {
    on_air(machine);
    world.run_for(5s);
    began = seats[0].computer->clock.wall_now();
    take.begin_take();
    world.run_for(3s);
  }

  void restart_nodes(Duration outage, bool lose_disks = false) {
    for (Seat& seat : seats) {
      seat.computer->lose_power();
      if (lose_disks) seat.drive->contents() = {};
    }
    world.run_for(outage);
    for (size_t node = 0; node < seats.size(); ++node) start_node(node);
  }

  void expect_true_times(const Viewer& viewer, int64_t least_seconds) const {
    const Calendar calendar = viewer.output->calendar();
    int64_t frames = 0;
    Duration worst{};
    for (const Group& group : viewer.groups) {
      const auto judge = [&](const EntryHeader& frame, Duration lead) {
        const WallTime said = time_of_day_of(group, calendar) + (frame.capture + lead - group.instant);
        const WallTime truth = began + frame.rate.period() * static_cast<int64_t>(frame.seq);
        worst = std::max(worst, std::chrono::abs(said - truth));
        ++frames;
      };
      for (const Frame& frame : group.frames) judge(frame.header, {});
      for (const Frame& frame : group.unaligned) judge(frame.header, lead_over(frame.header, group, calendar));
    }
    EXPECT_GT(frames, least_seconds * Encoder::kFramesPerSecond);
    EXPECT_LT(to_ms(worst), 50);
  }

  Machine& machine = add_machine();
  Encoder take{machine, "stage"};
  WallTime began;
};

TEST_F(GroupTimes, ABacklogKeepsItsTimeOfDayThoughEveryNodeHasForgottenItsEra) {
  restart_nodes(6s, /*lose_disks=*/true);
  world.run_for(6s);
  const Viewer& replay = add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 40s});
  world.run_for(8s);
  expect_true_times(replay, 17);
}

TEST_F(GroupTimes, UnalignedFramesOfAMachineThatMissedARestartAreGivenInTheirGroupsTime) {
  machine.computer.cut_off();
  world.run_for(3s);
  restart_nodes(1s);
  world.run_for(25s);
  machine.computer.heal();
  world.run_for(10s);
  const Viewer& replay =
      add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 60s, .keep_unaligned = true});
  world.run_for(8s);
  expect_true_times(replay, 45);
}

TEST_F(GroupTimes, SoAreThoseOfOneThatMissedALossOfAllDisksAndARestart) {
  machine.computer.cut_off();
  for (const bool lose_disks : {true, false}) {
    world.run_for(4s);
    restart_nodes(100ms, lose_disks);
  }
  world.run_for(6s);
  machine.computer.heal();
  world.run_for(8s);
  restart_nodes(100ms);
  world.run_for(6s);
  const Viewer& replay =
      add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 60s, .keep_unaligned = true});
  world.run_for(8s);
  expect_true_times(replay, 30);
}

using LiveOutputs = GroupTimes;

TEST_F(LiveOutputs, MarkNoCameraForTheJumpOfANewEra) {
  const Viewer& live = add_viewer({.cameras = {"stage"}});
  for (const Duration outage : {0s, 3s, 0s, 8s}) {
    world.run_for(10s);
    restart_nodes(outage, false);
  }
  world.run_for(10s);
  int jumps = 0;
  for (size_t at = 1; at < live.groups.size(); ++at) {
    const Group& group = live.groups[at];
    if (group.era == live.groups[at - 1].era || live.groups[at - 1].frames.empty()) continue;
    ++jumps;
    EXPECT_TRUE(group.blind.empty() && group.late.empty()) << "group " << group.number;
  }
  EXPECT_GT(jumps, 1);
}

TEST_F(LiveOutputs, KeepTheTimeOfDayThroughRestartsOfAllNodes) {
  const Viewer& live = add_viewer({.cameras = {"stage"}});
  for (const bool lose_disks : {false, false, true}) {
    world.run_for(10s);
    restart_nodes(1s, lose_disks);
  }
  world.run_for(10s);
  expect_true_times(live, 25);
}

}  // namespace
}  // namespace framealign::rig
