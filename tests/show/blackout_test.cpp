#include <gtest/gtest.h>

#include <ranges>

#include "show/encoder.h"
#include "time/clock/time_of_day.h"

namespace framealign::rig {
namespace {

constexpr size_t kFramesPerSecond = 50;
constexpr uint64_t kRingBytes = uint64_t{1} << 30;

class Blackout : public testing::Test {
 protected:
  using Timecodes = std::map<Position, WallTime>;

  void stop_nodes() {
    for (Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  }
  void start_nodes() {
    for (size_t node = 0; node < rig.seats.size(); ++node) rig.start_node(node);
  }
  void restart_nodes(Duration outage = 1s) {
    stop_nodes();
    rig.world.run_for(outage);
    start_nodes();
    rig.world.run_for(6s);
  }
  void set_wall_clocks(Duration by) {
    for (Rig::Seat& seat : rig.seats) seat.computer->clock.step_wall(by);
  }
  Machine& add_camera() { return rig.on_air(rig.add_machine()); }
  WallTime wall_now() const { return rig.seats[0].computer->clock.wall_now(); }

  static Timecodes timecodes_at(const Viewer& viewer, ClusterTime until = ClusterTime::max()) {
    Timecodes timecodes;
    for (const Group& group : viewer.groups) {
      if (group.instant >= until) break;
      for (const Frame& frame : group.frames)
        timecodes[frame.header.position()] = *time_of_day(viewer.output->view(), group.instant, group.era);
    }
    return timecodes;
  }

  // As `clip --start --end` does it, with the first view that has an era.
  Timecodes clip(WallTime start, WallTime end) {
    Viewer& asker = rig.add_viewer({});
    EXPECT_TRUE(rig.world.run_until([&] { return asker.output->view().era != 0; }, 10s));
    const View view = asker.output->view();
    asker.computer.lose_power();
    Viewer& replay = rig.add_viewer({.mode = OutputMode::complete, .start = cluster_time_of(view, start)});
    rig.world.run_for(8s);
    replay.computer.lose_power();
    return timecodes_at(replay, *cluster_time_of(view, end));
  }

  // Of those that the machine's agent numbered after `first`, but for the last seconds'.
  static size_t frames_missed(const Viewer& viewer, const Machine& machine, Position first = {}) {
    const Timecodes got = timecodes_at(viewer);
    auto owed = machine.taken | std::views::keys | std::views::reverse | std::views::drop(3 * kFramesPerSecond);
    return static_cast<size_t>(
        std::ranges::count_if(owed, [&](Position frame) { return frame > first && !got.contains(frame); }));
  }
  static Position newest_of(const Machine& machine) { return machine.taken.rbegin()->first; }

  Rig rig{kRingBytes};
};

TEST_F(Blackout, OneTimeOfDayNamesTheSamePicturesThroughThreeRestarts) {
  Machine& machine = add_camera();
  const WallTime first = wall_now();
  rig.world.run_for(4s);
  const Timecodes first_clip = clip(first, first + 3s);
  ASSERT_NEAR(static_cast<double>(first_clip.size()), 3 * kFramesPerSecond, 25);

  const WallTime second = wall_now();
  restart_nodes();
  const Timecodes across_a_restart = clip(second - 2s, second + 5s);
  EXPECT_NEAR(static_cast<double>(across_a_restart.size()), 7 * kFramesPerSecond, 25);
  const auto expect_the_same = [&] {
    EXPECT_EQ(clip(first, first + 3s), first_clip);
    EXPECT_EQ(clip(second - 2s, second + 5s), across_a_restart);
  };
  expect_the_same();

  machine.computer.lose_power();
  stop_nodes();
  set_wall_clocks(12h);
  start_nodes();
  expect_the_same();

  stop_nodes();
  rig.seats[0].drive->contents() = {};
  start_nodes();
  expect_the_same();
}

TEST_F(Blackout, TheTimeOfDayRunsOnForAnOutputThatOutlivesEveryDisk) {
  add_camera();
  const Viewer& live = rig.add_viewer({});
  rig.world.run_for(3s);
  const Timecodes before = timecodes_at(live);
  stop_nodes();
  for (Rig::Seat& seat : rig.seats) seat.drive->contents() = {};
  start_nodes();
  rig.world.run_for(8s);
  ASSERT_GT(live.output->view().era, 1U);
  const Timecodes after = timecodes_at(live);
  ASSERT_GT(after.size(), before.size());
  EXPECT_TRUE(std::ranges::includes(after, before));
  EXPECT_TRUE(std::ranges::is_sorted(after | std::views::values));
}

TEST_F(Blackout, DISABLED_AnOutputThatStartsInItCallsNoFrameUnsyncedThatAnotherHasInAGroup) {
  add_camera();
  const Viewer& steady = rig.add_viewer({});
  rig.world.run_for(3s);
  stop_nodes();
  const Viewer& newcomer = rig.add_viewer({});
  rig.world.run_for(1s);
  start_nodes();
  rig.world.run_for(8s);
  ASSERT_GT(newcomer.frames(), 0U);
  const auto is_called_unsynced = [&](Position frame) {
    const auto names_it = [&](const Gap& gap) {
      return gap.reason == GapReason::unsynced && gap.run == frame.run && gap.first_seq <= frame.index &&
             frame.index <= gap.last_seq;
    };
    return std::ranges::any_of(newcomer.groups,
                               [&](const Group& group) { return std::ranges::any_of(group.gaps, names_it); });
  };
  const Timecodes in_groups = timecodes_at(steady);
  EXPECT_EQ(std::ranges::count_if(in_groups | std::views::keys, is_called_unsynced), 0);
}

TEST_F(Blackout, FramesOfAnAgentThatRestartedInTheOutageHaveTheirTrueTimeOfDay) {
  Machine& machine = rig.add_machine();
  machine.spool.size_limit = uint64_t{4} << 30;
  rig.on_air(machine);
  Viewer& live = rig.add_viewer({});  // it coasts, so the new era begins 10 s above the old time's present
  rig.world.run_for(3s);
  stop_nodes();
  rig.world.run_for(2s);
  machine.kill_agent();
  machine.start_agent();
  machine.start_encoder();
  const WallTime restarted = wall_now();
  rig.world.run_for(12s);
  start_nodes();
  ASSERT_TRUE(rig.world.run_until([&] { return is_begun_afresh(live.output->view().era); }, 5s));
  live.computer.lose_power();  // with a watcher's key, it could not have told the nodes of the skip either
  rig.world.run_for(8s);
  const Viewer& replay = rig.add_viewer({.mode = OutputMode::complete, .rewind = 60s});
  rig.world.run_for(12s);
  size_t from_the_outage = 0;
  for (const auto& [frame, time] : timecodes_at(replay)) {
    if (frame.run != newest_of(machine).run) continue;
    const Duration since_restart = machine.declared_rate.period() * static_cast<int64_t>(frame.index);
    from_the_outage += frame.index < 10 * kFramesPerSecond ? 1 : 0;
    ASSERT_LT(std::chrono::abs(time - (restarted + since_restart)), 500ms) << "frame " << frame.index;
  }
  EXPECT_GT(from_the_outage, 8 * kFramesPerSecond);
}

TEST_F(Blackout, ARewindCountsOnlyTheTimeThatPassedInAnOutageThatNobodyMeasured) {
  Machine& machine = add_camera();
  rig.world.run_for(10s);
  machine.computer.lose_power();
  restart_nodes(30s);
  const WallTime start = wall_now() - 40s;
  const Viewer& replay = rig.add_viewer({.mode = OutputMode::complete, .rewind = 40s});
  rig.world.run_for(5s);
  ASSERT_GT(replay.frames(), 0U);
  EXPECT_LT(std::chrono::abs(timecodes_at(replay).begin()->second - start), 600ms);
}

TEST_F(Blackout, AReplayThatStartsAfterAJumpIsGivenTheFramesOfAMachineThatHadNotHeardOfIt) {
  Machine& machine = add_camera();
  Encoder stage(machine, "stage");
  stage.begin_take();
  rig.world.run_for(10s);
  machine.computer.cut_off();
  restart_nodes();
  stage.taken.clear();
  rig.world.run_for(13s);
  machine.computer.heal();
  rig.world.run_for(7s);
  stage.end_take();
  rig.world.run_for(2s);
  ASSERT_GT(stage.taken.size(), 19 * kFramesPerSecond);
  const Viewer& replay =
      rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = 22'500ms, .keep_unaligned = true});
  rig.world.run_for(10s);
  const Fates fates(replay.groups, stage.taken);
  EXPECT_EQ(fates.released + fates.unaligned, stage.taken.size());
  EXPECT_EQ(fates.repeated, 0U);
  size_t given = 0;
  for (const Group& group : replay.groups) given += group.frames.size() + group.unaligned.size();
  EXPECT_LT(given, stage.taken.size() + kFramesPerSecond);
}

TEST_F(Blackout, ARecorderThatIdledAfterTheShowHasAllOfTheNextDay) {
  Machine& machine = add_camera();
  Viewer& first_day = rig.add_viewer({.mode = OutputMode::complete, .patience = 2s});
  rig.world.run_for(3s);
  machine.computer.lose_power();
  const ClusterTime show_ended = first_day.output->now()->estimate;
  rig.world.run_for(40s);
  ASSERT_GT(first_day.groups.back().instant, show_ended + 30s);
  const std::vector<std::byte> cursor = first_day.output->cursor();
  first_day.computer.lose_power();
  stop_nodes();
  set_wall_clocks(12h);
  start_nodes();
  Machine& next = add_camera();
  const Position first = newest_of(next);
  rig.world.run_for(5s);
  const Viewer& second_day = rig.add_viewer({.mode = OutputMode::complete, .patience = 2s, .cursor = cursor});
  rig.world.run_for(20s);
  EXPECT_EQ(frames_missed(second_day, next, first), 0U);
}

TEST_F(Blackout, ARecorderHasAllOfTheNextDayThoughEveryNodeHasAnOlderBackup) {
  Machine& machine = add_camera();
  Viewer& first_day = rig.add_viewer({.mode = OutputMode::complete});
  std::vector<sim::Platter> backups;
  backups.reserve(rig.seats.size());
  for (Rig::Seat& seat : rig.seats) backups.push_back(seat.drive->contents());
  rig.world.run_for(30s);
  const std::vector<std::byte> cursor = first_day.output->cursor();
  first_day.computer.lose_power();
  machine.computer.lose_power();
  stop_nodes();
  for (size_t node = 0; node < backups.size(); ++node) rig.seats[node].drive->contents() = backups[node];
  set_wall_clocks(12h);
  start_nodes();
  rig.world.run_for(4s);
  const Viewer& second_day = rig.add_viewer({.mode = OutputMode::complete, .patience = 2s, .cursor = cursor});
  Machine& next = add_camera();
  const Position first = newest_of(next);
  rig.world.run_for(20s);
  EXPECT_EQ(frames_missed(second_day, next, first), 0U);
}

TEST_F(Blackout, ARecorderIsToldOfATakeThatABackupPutsWhollyBeforeItsStart) {
  std::vector<sim::Platter> backups;
  backups.reserve(rig.seats.size());
  rig.world.run_for(3s);
  for (Rig::Seat& seat : rig.seats) backups.push_back(seat.drive->contents());
  for (int restart = 0; restart < 8; ++restart) restart_nodes();
  Viewer& before = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
  rig.world.run_for(8s);
  const std::vector<std::byte> cursor = before.output->cursor();
  before.computer.lose_power();
  stop_nodes();
  for (size_t node = 0; node < backups.size(); ++node) rig.seats[node].drive->contents() = backups[node];
  start_nodes();
  Encoder stage(add_camera(), "stage");
  stage.begin_take();
  rig.world.run_for(3s);
  stage.end_take();
  rig.world.run_for(2s);
  ASSERT_LT(rig.seats[0].node->report().now, before.groups.at(0).instant);

  const Viewer& after = rig.add_viewer({.mode = OutputMode::complete, .keep_unaligned = true, .cursor = cursor});
  rig.world.run_for(2min);
  const Fates fates(after.groups, stage.taken);
  EXPECT_EQ(fates.unaligned, stage.taken.size());
  EXPECT_EQ(fates.reasons, std::set{GapReason::unsynced});
}

TEST_F(Blackout, FramesOfAnEarlierEraAreKeptFromTheirKeyframe) {
  Machine& machine = add_camera();
  Encoder stage(machine, "stage", {.gop = 1000});
  stage.begin_take();
  rig.world.run_for(2s);
  restart_nodes();
  const Viewer& keeper = rig.add_viewer(
      {.cameras = {"stage"}, .mode = OutputMode::complete, .instant_picture = true, .keep_unaligned = true});
  rig.world.run_for(3s);
  stage.end_take();
  rig.world.run_for(10s);
  EXPECT_EQ(Fates(keeper.groups, stage.taken).unaligned, stage.taken.size());
  for (const Group& group : keeper.groups) EXPECT_TRUE(group.to_decode.empty());
}

TEST_F(Blackout, ADiskFromBeforeTheRingsWereClearedCostsNoFrameOfEitherDay) {
  Machine& machine = add_camera();
  restart_nodes();
  const WallTime yesterday = wall_now();
  rig.world.run_for(3s);
  const Timecodes old_clip = clip(yesterday, yesterday + 2s);
  ASSERT_FALSE(old_clip.empty());
  machine.computer.lose_power();
  stop_nodes();
  sim::Drive& holder = *std::ranges::max(rig.seats | std::views::transform([](Rig::Seat& seat) { return &seat; }), {},
                                         [](Rig::Seat* seat) { return seat->node->report().store.cameras; })
                            ->drive;
  const sim::Platter backup = holder.contents();
  for (Rig::Seat& seat : rig.seats) seat.drive->contents() = {};
  set_wall_clocks(12h);
  start_nodes();

  Machine& next = add_camera();
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete});
  const WallTime today = wall_now();
  rig.world.run_for(3s);
  const Position first = newest_of(next);
  const Timecodes new_clip = clip(today, today + 2s);
  ASSERT_FALSE(new_clip.empty());
  const auto node = static_cast<size_t>(std::ranges::find(rig.seats, &holder, &Rig::Seat::drive) - rig.seats.begin());
  rig.seats[node].computer->lose_power();
  holder.contents() = backup;
  rig.start_node(node);
  rig.world.run_for(15s);
  EXPECT_EQ(frames_missed(recorder, next, first), 0U);
  EXPECT_LT(recorder.output->now()->estimate.time_since_epoch() - wall_now().time_since_epoch(), 1s) << "it jumped";
  EXPECT_EQ(clip(today, today + 2s), new_clip);
  EXPECT_EQ(clip(yesterday, yesterday + 2s), old_clip);
  restart_nodes();
  EXPECT_EQ(clip(today, today + 2s), new_clip);
}

class SpoolAhead : public Blackout, public testing::WithParamInterface<Duration> {};

TEST_P(SpoolAhead, ACameraIsBackAtOnceThoughItsMachineOutlivedTheNodes) {
  Machine& machine = rig.add_machine();
  machine.spool.size_limit = uint64_t{4} << 30;
  rig.on_air(machine);
  stop_nodes();
  rig.world.run_for(GetParam());
  machine.kill_agent();
  set_wall_clocks(-2min);
  start_nodes();
  rig.world.run_for(2s);
  machine.start_agent();
  machine.start_encoder();
  const Viewer& live = rig.add_viewer({});
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(4500ms);
  const Position first = newest_of(machine);
  rig.world.run_for(30s);
  EXPECT_EQ(frames_missed(live, machine, first), 0U);
  EXPECT_EQ(frames_missed(recorder, machine, first), 0U);
}

INSTANTIATE_TEST_SUITE_P(ByLittleOrMuch, SpoolAhead, testing::Values<Duration>(16s, 30s));

class FarFuture : public Blackout, public testing::WithParamInterface<int> {};

TEST_P(FarFuture, CamerasStartInThatYearAndAfterTheClocksArePutRight) {
  const Duration ahead = std::chrono::years(GetParam() - 1970) - wall_now().time_since_epoch();
  RunId last_run = 0;
  for (const Duration step : {ahead, -ahead, Duration{}}) {
    set_wall_clocks(step);
    restart_nodes();
    Machine& machine = rig.add_machine();
    const Viewer& live = rig.add_viewer({});
    rig.world.run_for(12s);
    ASSERT_GT(live.frames(), 4 * kFramesPerSecond);
    EXPECT_GT(machine.saved.size(), 4 * kFramesPerSecond);
    EXPECT_LT(std::chrono::abs(timecodes_at(live).rbegin()->second + kDefaultDelay - wall_now()), 100ms);
    EXPECT_GT(newest_of(machine).run, std::exchange(last_run, newest_of(machine).run));
    machine.computer.lose_power();
  }
}

TEST_P(FarFuture, NodesWithEmptyDisksStartAboveARunningAgent) {
  const Duration ahead = std::chrono::years(GetParam() - 1970) - wall_now().time_since_epoch();
  set_wall_clocks(ahead);
  restart_nodes();
  Machine& machine = rig.add_machine();
  rig.world.run_for(10s);
  stop_nodes();
  for (Rig::Seat& seat : rig.seats) seat.drive->contents() = {};
  set_wall_clocks(-ahead);
  start_nodes();
  const Viewer& live = rig.add_viewer({});
  rig.world.run_for(10s);
  ASSERT_FALSE(machine.taken.empty());
  EXPECT_GT(live.frames(), 4 * kFramesPerSecond);
}

INSTANTIATE_TEST_SUITE_P(Years, FarFuture, testing::Values(2037, 2042, 2128));

}  // namespace
}  // namespace framealign::rig
