// What the libraries say of a frame's time of day, across restarts of all nodes.
#include "playout/output/group_times.h"

#include <gtest/gtest.h>

#include "show/encoder.h"
#include "time/clock/time_of_day.h"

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

  void stop_nodes(bool lose_disks = false) {
    for (Seat& seat : seats) {
      seat.computer->lose_power();
      if (lose_disks) seat.drive->contents() = {};
    }
  }
  void start_nodes() {
    for (size_t node = 0; node < seats.size(); ++node) start_node(node);
  }
  void restart_nodes(Duration outage, bool lose_disks = false) {
    stop_nodes(lose_disks);
    world.run_for(outage);
    start_nodes();
  }

  static Duration since_its_start(const EntryHeader& frame) {
    return frame.rate.period() * static_cast<int64_t>(frame.seq);
  }

  static std::vector<std::pair<EntryHeader, WallTime>> times_of_day_at(const Viewer& viewer) {
    const Calendar calendar = viewer.output->calendar();
    std::vector<std::pair<EntryHeader, WallTime>> times;
    for (const Group& group : viewer.groups) {
      const auto date = [&](const EntryHeader& frame, Duration lead) {
        times.emplace_back(frame, time_of_day_of(group, calendar) + (frame.capture + lead - group.instant));
      };
      for (const Frame& frame : group.frames) date(frame.header, {});
      for (const Frame& frame : group.unaligned) date(frame.header, lead_over(frame.header, group, calendar));
    }
    return times;
  }

  void expect_true_times(const Viewer& viewer, int64_t least_seconds) const {
    const auto times = times_of_day_at(viewer);
    Duration worst{};
    for (const auto& [frame, said] : times)
      worst = std::max(worst, std::chrono::abs(said - (began + since_its_start(frame))));
    EXPECT_GT(std::ssize(times), least_seconds * Encoder::kFramesPerSecond);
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

TEST_F(GroupTimes, FramesFromAfterAMissedJumpHaveCaptureTimesOfTheNewEra) {
  const Viewer& recorder = add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .keep_unaligned = true});
  world.run_for(3s);
  machine.computer.cut_off();
  world.run_for(3s);
  restart_nodes(1s);
  world.run_for(25s);
  machine.computer.heal();
  world.run_for(30s);
  const Calendar calendar = recorder.output->calendar();
  int64_t frames = 0;
  int64_t misdated = 0;
  for (const Group& group : recorder.groups) {
    for (const Frame& frame : group.unaligned) {
      const ClusterTime said = frame.header.capture + lead_over(frame.header, group, calendar);
      const ClusterTime truth = *cluster_time_of(calendar.view(), began + since_its_start(frame.header));
      misdated += std::chrono::abs(said - truth) > 50ms ? 1 : 0;
      ++frames;
    }
  }
  EXPECT_GT(frames, 20 * Encoder::kFramesPerSecond);
  EXPECT_EQ(misdated, 0);
}

// The parameter moves the jump through a frame's period.
class MissedJump : public GroupTimes, public testing::WithParamInterface<int> {};

TEST_P(MissedJump, SplitsNoExposure) {
  Encoder in_touch(on_air(add_machine("other")), "wide");
  take.end_take();
  machine.stop_encoder();
  world.run_for(1s);
  take.begin_take();
  in_touch.begin_take();
  world.run_for(10s);
  const Viewer& recorder = add_viewer({.cameras = {"stage", "wide"}, .mode = OutputMode::complete});
  world.run_for(3s);
  machine.computer.cut_off();
  world.run_for(3s);
  restart_nodes(1s + GetParam() * 1ms);
  world.run_for(8s);
  machine.computer.heal();
  world.run_for(15s);
  std::map<Duration, ClusterTime> instants;
  for (const Group& group : recorder.groups) {
    for (const Frame& frame : group.frames) {
      const ClusterTime instant = instants.try_emplace(Encoder::place_in_take(frame), group.instant).first->second;
      EXPECT_EQ(to_ms(group.instant - instant), 0) << "frame " << frame.header.seq;
    }
  }
  EXPECT_GT(std::ssize(instants), 20 * Encoder::kFramesPerSecond);
}
INSTANTIATE_TEST_SUITE_P(Milliseconds, MissedJump, testing::Range(0, 20, 2));

// The new agent knows only the new era, and times by it what was captured before that took over.
class AgentStartsInABlackout : public GroupTimes {
 protected:
  const Viewer& record_until_the_nodes_start(std::vector<std::string> cameras) {
    const Viewer& recorder =
        add_viewer({.cameras = std::move(cameras), .mode = OutputMode::complete, .keep_unaligned = true});
    late_take.begin_take();
    world.run_for(3s);
    late_take.end_take();
    world.run_for(5s);
    stop_nodes();
    restarted.kill_agent();
    world.run_for(2s);
    restarted.start_agent();
    world.run_for(100ms);
    late_take.taken.clear();
    late_began = seats[0].computer->clock.wall_now();
    late_take.begin_take();
    world.run_for(4s);
    start_nodes();
    return recorder;
  }
  void end_the_show() {
    world.run_for(12s);
    late_take.end_take();
    world.run_for(8s);
  }

  void expect_true_times_of_the_late_take(const Viewer& viewer) const {
    Duration worst{};
    for (const auto& [frame, said] : times_of_day_at(viewer)) {
      if (std::ranges::find(late_take.taken, frame.position()) != late_take.taken.end())
        worst = std::max(worst, std::chrono::abs(said - (late_began + since_its_start(frame))));
    }
    EXPECT_LT(to_ms(worst), 50);
  }

  Machine& restarted = on_air(add_machine("other"));
  Encoder late_take{restarted, "roof"};
  WallTime late_began;
};

TEST_F(AgentStartsInABlackout, ItsFramesAreGroupedIfNothingLaterHasLeft) {
  const Viewer& recorder = record_until_the_nodes_start({"roof"});
  end_the_show();
  EXPECT_GT(late_take.taken.size(), 15 * Encoder::kFramesPerSecond);
  EXPECT_EQ(Fates(recorder.groups, late_take.taken).released, late_take.taken.size());
  expect_true_times_of_the_late_take(recorder);
}

TEST_F(AgentStartsInABlackout, OtherwiseTheyAreBesideTheGroupsWithTrueTimes) {
  const Viewer& recorder = record_until_the_nodes_start({"stage", "roof"});
  end_the_show();
  const Fates fates(recorder.groups, late_take.taken);
  EXPECT_GT(fates.unaligned, 4 * Encoder::kFramesPerSecond);
  EXPECT_EQ(fates.released + fates.unaligned, late_take.taken.size());
  expect_true_times_of_the_late_take(recorder);
}

TEST_F(AgentStartsInABlackout, NoneIsCalledLateIfItsCameraIsDroppedAmongThem) {
  const Viewer& recorder = record_until_the_nodes_start({"roof"});
  ASSERT_TRUE(world.run_until([&] { return Fates(recorder.groups, late_take.taken).released > 0; }, 20s));
  ASSERT_LT(Fates(recorder.groups, late_take.taken).released, 4 * Encoder::kFramesPerSecond);
  recorder.output->drop_camera("roof");
  end_the_show();
  EXPECT_EQ(recorder.gapped(GapReason::late), 0);
}

TEST_F(AgentStartsInABlackout, AReplayGetsNoneFromBeforeItsStart) {
  const Viewer& recorder = record_until_the_nodes_start({"roof"});
  end_the_show();
  const WallTime start = late_began + 3s;
  const Viewer& replay = add_viewer(
      {.cameras = {"roof"}, .mode = OutputMode::complete, .start = cluster_time_of(recorder.output->view(), start)});
  world.run_for(8s);
  const auto times = times_of_day_at(replay);
  ASSERT_FALSE(times.empty());
  EXPECT_GE(times.front().second, start);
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
