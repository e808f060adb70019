#include <gtest/gtest.h>

#include "ledger/reading.h"
#include "show/catalog_watch.h"
#include "time/clock/era_map.h"

namespace framealign::rig {
namespace {

class OffAir : public testing::Test {
 protected:
  OffAir() {
    first.spool.size_limit = uint64_t{4} << 30;
    rig.on_air(first);
  }

  // How often the ledger has each payload of the camera.
  std::map<uint64_t, int> saved_payloads() {
    Reading reading(rig, fmt::format("reader-at-{}", to_ns(rig.world.now())));
    const Listing listing = reading.list({.cameras = {"camera"}});
    std::map<uint64_t, int> times;
    for (const auto& [key, run] : listing.runs) {
      for (const Stretch& stretch : run.stretches) {
        for (uint64_t next = stretch.first; stretch.standing == Standing::held && next < stretch.end;) {
          const std::vector<Entry> entries = reading.fetch(key.camera, {key.run, next, stretch.end});
          if (entries.empty()) break;
          for (const Entry& entry : entries) ++times[entry.header.hash];
          next += entries.size();
        }
      }
    }
    return times;
  }

  void expect_each_once(const Machine& machine, uint64_t from, uint64_t until) {
    ASSERT_GT(until, from + 100);
    std::map<uint64_t, int> times = saved_payloads();
    for (uint64_t frame = from; frame < until; ++frame) ASSERT_EQ(times[machine.hash_of_frame(frame)], 1) << frame;
  }

  // Returns the first frame that the next agent is sure to take.
  uint64_t restart(Machine& machine) {
    machine.kill_agent();
    machine.start_agent();
    machine.start_encoder();
    rig.world.run_for(600ms);
    return machine.frames_handed();
  }

  // Returns the first frame that is not in the spool.
  uint64_t fill_the_spool_in_a_blackout() {
    for (Rig::Seat& seat : rig.seats) seat.computer->lose_power();
    rig.world.run_for(28s);
    const uint64_t spooled = first.frames_handed();
    rig.world.run_for(2s);
    first.kill_agent();
    return spooled;
  }

  Rig rig{uint64_t{1} << 30};
  Machine& first = rig.add_machine();
};

TEST_F(OffAir, BothOfTwoAgentsWithOneNameAreSavedWholeAndOnlyOneIsLive) {
  first.computer.cut_off();
  rig.world.run_for(5s);
  Machine& second = rig.on_air(rig.add_machine());
  first.computer.heal();
  rig.world.run_for(3s);
  const Viewer& live = rig.add_viewer({});
  rig.world.run_for(10s);
  EXPECT_EQ(first.state.condition, CameraCondition::refused);
  EXPECT_GT(live.frames(), 300U);
  for (const auto& [frame, hash] : first.taken) ASSERT_EQ(live.mentions(frame), 0);
  EXPECT_NEAR(first.saved.size() + first.saved_off_air, first.frames_handed(), 25);
  expect_each_once(first, 0, first.frames_handed() - 25);
  expect_each_once(second, 0, second.frames_handed() - 25);
}

TEST_F(OffAir, ASpareGoesOnTheAirAtAKeyframeAndSaysWhatItFollows) {
  Machine& spare = rig.add_machine();
  const CatalogWatch watch(rig, 0);
  rig.world.run_for(5s);
  first.agent->finish([] {});
  rig.on_air(spare);
  const std::vector<RunStanding> runs = watch.catalog.runs_of("camera");
  ASSERT_EQ(runs.size(), 3U);
  const auto off_air = std::ranges::find(runs, false, [](const RunStanding& run) { return run.listed.on_air; });
  ASSERT_NE(off_air, runs.end());
  EXPECT_TRUE(off_air->listed.saved);
  EXPECT_EQ(runs.back().listed.follows, Position(off_air->listed.run, off_air->listed.end - 2));
  EXPECT_EQ((off_air->listed.end - 1) % 25, 0U);
  expect_each_once(spare, 0, spare.frames_handed() - 25);
}

TEST_F(OffAir, ASparesTakesShareOneLog) {
  Encoder spare(rig.add_machine("another"), "camera");
  for (int take = 0; take < 3; ++take) {
    spare.begin_take();
    rig.world.run_for(2s);
    spare.end_take();
    rig.world.run_for(5s);
  }
  const CatalogWatch watch(rig, 0);
  rig.world.run_for(1s);
  std::multiset<std::string> logs;
  for (const RunStanding& run : watch.catalog.runs_of("camera")) {
    if (!run.listed.on_air) logs.insert(run.logs.front());
  }
  ASSERT_EQ(logs.size(), 3U);
  EXPECT_EQ(logs.count(*logs.begin()), 3U);
}

TEST_F(OffAir, WhatAMachineTookWithNoNameAndNoClockIsSavedThoughAnotherHadTheNameAllAlong) {
  Machine& spare = rig.add_machine();
  spare.spool.size_limit = uint64_t{4} << 30;
  spare.computer.cut_off();
  const uint64_t from = restart(spare);
  rig.world.run_for(10s);
  const uint64_t spooled = spare.frames_handed();
  rig.world.run_for(2s);
  const uint64_t again = restart(spare);
  rig.world.run_for(10s);
  spare.computer.heal();
  rig.world.run_for(10s);
  EXPECT_EQ(first.state.condition, CameraCondition::aligned);
  expect_each_once(spare, from, spooled);
  expect_each_once(spare, again, spare.frames_handed() - 25);
}

TEST_F(OffAir, FramesThatWaitedStayOnTheAirOnAMachineThatHasLostTheTimeOfDay) {
  const Viewer& recorder = rig.add_viewer({.mode = OutputMode::complete, .keep_unaligned = true});
  first.computer.cut_off();
  first.computer.clock.step_wall(-24h * 365);
  first.taken.clear();
  const uint64_t from = restart(first);
  rig.world.run_for(10s);
  first.computer.heal();
  rig.world.run_for(5s);
  const auto owed = first.taken;
  rig.world.run_for(10s);
  for (const auto& [frame, hash] : owed) ASSERT_EQ(recorder.mentions(frame), 1);
  expect_each_once(first, from, first.frames_handed() - 25);
}

WallTime dated_by(const Catalog& catalog, const View& view, const NodeReport& then) {
  EraMap eras;
  eras.follow(catalog, view);
  return Calendar(view, &eras).time_of_day(then.now, then.view.era);
}

TEST_F(OffAir, ASpoolThatIsAheadOfTheClusterIsSavedWholeWithItsTimeOfDayAndCallsForNoEra) {
  const Position last_saved = first.saved.back();
  const NodeReport then = rig.seats[0].node->report();
  const WallTime blackout = rig.seats[0].node->time_of_day();
  const uint64_t spooled = fill_the_spool_in_a_blackout();
  for (size_t node = 0; node < rig.seats.size(); ++node) {
    rig.seats[node].computer->clock.step_wall(-2min);
    rig.start_node(node);
  }
  rig.world.run_for(4s);
  const uint32_t era = rig.seats[0].node->report().view.era;
  const CatalogWatch watch(rig, 0);
  first.start_agent();
  rig.world.run_for(10s);
  EXPECT_EQ(rig.seats[0].node->report().view.era, era);
  EXPECT_TRUE(first.agent->spool_is_empty());
  EXPECT_TRUE(watch.catalog.run("camera", last_saved.run));
  const View view = rig.seats[0].node->report().view;
  EXPECT_LT(std::chrono::abs(dated_by(watch.catalog, view, then) - blackout), 500ms);
  expect_each_once(first, 0, spooled);
}

TEST_F(OffAir, ARunKeepsItsTimeOfDayThoughNoDiskRemembersItsEra) {
  const Position last_saved = first.saved.back();
  const NodeReport then = rig.seats[0].node->report();
  const WallTime blackout = rig.seats[0].node->time_of_day();
  fill_the_spool_in_a_blackout();
  for (size_t node = 0; node < rig.seats.size(); ++node) {
    rig.seats[node].drive->contents() = {};
    rig.seats[node].computer->clock.step_wall(10s);
    rig.start_node(node);
  }
  rig.world.run_for(1min);
  const CatalogWatch watch(rig, 0);
  first.start_agent();
  rig.world.run_for(10s);
  const ManifestRun run = watch.catalog.run("camera", last_saved.run).value_or(RunStanding{}).listed;
  const View view = rig.seats[0].node->report().view;
  EXPECT_LT(std::chrono::abs(dated_by(watch.catalog, view, then) - blackout), 500ms);
  EXPECT_TRUE(run.may_overlap(then.now, then.now + 1s));
}

}  // namespace
}  // namespace framealign::rig
