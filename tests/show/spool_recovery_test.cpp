#include <gmock/gmock.h>

#include <fstream>

#include "agent/uplink/spool_file.h"
#include "agent/uplink/timing.h"
#include "show/spool_fixtures.h"
#include "support/checkout.h"

// What an agent makes of the spool that it finds, when the disk, the clock or the cluster is not as it was.
namespace framealign::rig {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

constexpr Duration kSlowRead = 20ms;  // so that the scan takes longer than the name

uint64_t unsaved(const Machine& machine) { return machine.agent->uplink_report().unsaved_frames; }

TEST_F(SpoolTest, ReadErrorsThatPassCostNothing) {
  Machine& machine = start();
  cut_off(machine, 15s);
  machine.spool.unreadable = true;
  machine.computer.heal();
  rig.world.run_for(50s);
  EXPECT_THAT(warnings, Contains(HasSubstr("cannot read the frames in the spool")));
  machine.spool.unreadable = false;
  rig.world.run_for(30s);
  EXPECT_GT(machine.saved.size() + kFramesPerSecond, machine.taken.size());
  EXPECT_THAT(warnings, Not(Contains(HasSubstr("damaged"))));
}

TEST_F(SpoolTest, NorDoThoseAtTheNextAgentsStart) {
  Machine& machine = start();
  cut_off(machine, 15s);
  machine.kill_agent();
  machine.spool.unreadable = true;
  come_back(machine);
  EXPECT_GT(unsaved(machine), 0);
  machine.spool.unreadable = false;
  rig.world.run_for(20s);
  EXPECT_LE(frames_not_recorded(machine), kLastSecond);
}

TEST_F(SpoolTest, BadBlocksCostOnlyTheFramesThatTheyTouch) {
  Machine& machine = start();
  cut_off(machine, 15s);
  machine.kill_agent();
  machine.spool.bad_blocks = {1 << 20, 200'000};
  come_back(machine);
  rig.world.run_for(70s);
  EXPECT_LE(frames_not_recorded(machine), kLastSecond + kFramesPerSecond);
  EXPECT_EQ(unsaved(machine), 0);
}

TEST_F(SpoolTest, ACameraThatEndsWhileItIsReadIsNotReleasedBeforeItsFramesAreSent) {
  Machine& machine = start();
  cut_off(machine, 30s);
  machine.kill_agent();
  const Position last = machine.taken.rbegin()->first;
  machine.spool.read_latency = kSlowRead;
  machine.computer.heal();
  machine.start_agent();
  machine.start_encoder();
  rig.world.run_for(1s);
  machine.agent->finish([] {});
  rig.world.run_for(60s);
  for (Position frame = first_waiting; frame.index + kLastSecond < last.index; frame.index += 10)
    ASSERT_TRUE(recorder->got(frame, machine.taken.at(frame))) << frame.index;
}

TEST_F(SpoolTest, UntilItIsReadSomethingCountsAsUnsaved) {
  Machine& machine = start();
  cut_off(machine, 15s);
  machine.kill_agent();
  machine.spool.read_latency = kSlowRead;
  machine.computer.heal();
  machine.start_agent();
  ASSERT_TRUE(rig.world.run_until([&] { return unsaved(machine) == 0; }, 60s));
  EXPECT_TRUE(machine.agent->spool_is_empty());
}

TEST_F(SpoolTest, OneThatAnAgentOfItsNameLeftElsewhereIsSentToo) {
  Machine& machine = start();
  cut_off(machine, 8s);
  machine.kill_agent();
  machine.stray_spool = &machine.computer.add_drive(machine.spool.size());
  machine.stray_spool->contents() = std::exchange(machine.spool.contents(), {});
  come_back(machine);
  EXPECT_LE(frames_not_recorded(machine), kLastSecond);
  EXPECT_EQ(unsaved(machine), 0);
}

TEST_F(SpoolTest, SuchAFileIsNotClosedUnderARead) {
  Machine& machine = start({.with_spool = size_t{12} << 20});
  cut_off(machine, 8s);
  machine.kill_agent();
  machine.stray_spool = &machine.computer.add_drive(machine.spool.size());
  machine.stray_spool->contents() = std::exchange(machine.spool.contents(), {});
  machine.computer.heal();
  machine.start_agent();
  machine.start_encoder();
  ASSERT_TRUE(rig.world.run_until([&] { return unsaved(machine) > 6 * kFramesPerSecond; }, 10s));
  machine.stray_spool->read_latency = 30s;
  rig.world.run_for(1s);
  cut_off(machine, 20s);  // newer frames crowd out all of that file's
  machine.computer.heal();
  rig.world.run_for(40s);
  EXPECT_LT(unsaved(machine), kFramesPerSecond);
}

TEST_F(SpoolTest, OneThatCannotBeOpenedCountsAsUnsavedAndHoldsUpNoRecorder) {
  struct Forbidden final : SpoolSource {
    std::string name() const override { return "another user's"; }
    Result<Disk*> open() override { return failure("Permission denied"); }
  };
  const Viewer& viewer = rig.add_viewer({.mode = OutputMode::complete, .keep_unaligned = true});
  rig.world.run_for(3s);
  Machine& machine = rig.add_machine();
  machine.kill_agent();
  machine.stray_source = std::make_shared<Forbidden>();
  machine.start_agent();
  machine.start_encoder();
  rig.world.run_for(10s);
  EXPECT_GT(viewer.frames(), 5 * kFramesPerSecond);
  machine.agent->finish([] {});
  rig.world.run_for(5s);
  EXPECT_EQ(unsaved(machine), 1);
  EXPECT_THAT(warnings, Contains(HasSubstr("cannot open: Permission denied")));
}

TEST_F(SpoolTest, TheEndsOfRunsThatWereDroppedDoNotMakeItGrow) {
  Machine& machine = start({.with_spool = size_t{5} << 20});
  machine.computer.cut_off();
  for (int restart = 0; restart < 100; ++restart) {
    machine.start_encoder();
    rig.world.run_for(3s);
  }
  EXPECT_LT(machine.spool.size(), 5 * kSpoolSegmentBytes);
}

TEST_F(SpoolTest, ItMayHoldMoreCamerasThanALinkTakes) {
  Machine& machine = rig.add_machine();
  machine.kill_agent();
  machine.spool.size_limit = kSpoolSegmentBytes;
  machine.computer.start_process().open(machine.spool).grow_by(kSpoolSegmentBytes);
  const ClusterTime time = rig.seats.back().node->cluster_now()->estimate;
  const EntryHeader end{.run = first_run_of(1), .instant = time, .hash = hash_of({}), .kind = EntryKind::end};
  SpoolIndex index;
  while (index.records.size() <= 2 * kMaxCamerasPerAgent)
    index.records.push_back({fmt::format("old{}", index.records.size()), end});
  overwrite(machine, 0, index.seal());
  machine.start_agent();
  machine.start_encoder();
  rig.world.run_for(10s);
  EXPECT_GT(machine.saved.size(), 5 * kFramesPerSecond);
  EXPECT_TRUE(machine.agent->spool_is_empty());
}

TEST_F(SpoolTest, OneWithALaterRunThanTheStoresRememberIsSentAndTheCameraGoesOn) {
  Machine& machine = rig.add_machine();
  const RunId later = first_run_of(uint64_t{1} << 51) - (RunId{1} << 40);
  const ClusterTime time = rig.seats.back().node->cluster_now()->estimate;
  const EntryHeader end{.run = later, .instant = time, .hash = hash_of({}), .kind = EntryKind::end};
  machine.kill_agent();
  overwrite(machine, 0, SpoolIndex{{}, {{"camera", end}}}.seal());
  machine.spool.read_latency = 8s;
  machine.start_agent();
  machine.start_encoder();
  rig.world.run_for(30s);
  EXPECT_TRUE(machine.agent->spool_is_empty());
  EXPECT_GT(machine.saved.back().run, later);
}

TEST_F(SpoolTest, OneThatCannotGrowSaysSoBesideTheOtherProblem) {
  Machine& machine = start_with_an_unused_spool();
  machine.spool.growth_problem = "the disk is failing";
  for (const size_t node : {1, 2}) rig.seats[node].drive->full = true;
  rig.world.run_for(10s);
  std::vector<std::string> problems;
  for (const Rig::Seat& seat : rig.seats) {
    for (const AgentReport& agent : seat.node->report().agents) problems.push_back(agent.uplink.problem);
  }
  EXPECT_THAT(problems, Contains(testing::AllOf(HasSubstr("not being saved"), HasSubstr("the disk is failing"))));
}

TEST(SpoolFile, ABundleOfDraftsStaysInOneSegment) {
  sim::World world;
  sim::Computer& computer = world.add_computer("machine");
  sim::Process& process = computer.start_process();
  SpoolFile file(process, process.open(computer.add_drive(2 * kSpoolSegmentBytes)), "the spool", {});
  world.run_for(1s);
  std::vector<SpoolFile::Item> items;
  for (uint8_t index = 0; index < 8; ++index) {
    const EntryHeader header{
        .run = 1, .index = index, .kind = EntryKind::unsynced, .bundle_offset = uint8_t(index % 4), .bundle_size = 4};
    items.push_back({"camera", {header, Bytes::stand_in(bytes_of("frame"), size_t{5} << 20)}});
  }
  size_t written = 0;
  file.write(items, [&](const std::vector<uint64_t>& offsets) { written = offsets.size(); });
  world.run_for(1s);
  EXPECT_EQ(written, 4);
}

class NewKeys : public SpoolTest {
 protected:
  Machine& change_keys(bool adopts) {
    restart_nodes({.cluster = 1, .adopts = true});
    Machine& machine = start();
    cut_off(machine, 8s);
    machine.kill_agent();
    if (!adopts) {
      for (const Rig::Seat& seat : rig.seats) {
        seat.computer->lose_power();
        seat.drive->contents() = {};
      }
    }
    restart_nodes({.cluster = 2, .adopts = adopts});
    come_back(machine);
    return machine;
  }
};

TEST_F(NewKeys, NodesThatHaveAdoptedTheirRingsAreSentTheSpool) {
  const Machine& machine = change_keys(true);
  EXPECT_TRUE(machine.agent->spool_is_empty());
  EXPECT_LE(frames_not_recorded(machine), kLastSecond);
}

TEST_F(NewKeys, OthersAreNotAndItCountsAsUnsaved) {
  const Machine& machine = change_keys(false);
  EXPECT_THAT(warnings, Contains(HasSubstr("frames of another cluster")));
  EXPECT_GT(unsaved(machine), 6 * kFramesPerSecond);
}

// The release before this one wrote these, and they end at their last block that is not zero.
class StoredSpool : public SpoolTest, public testing::WithParamInterface<std::pair<const char*, size_t>> {};

TEST_P(StoredSpool, IsSentWhole) {
  std::ifstream file(in_checkout("tests/show/stored") / GetParam().first, std::ios::binary);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  const ByteView bytes = bytes_of(text);
  restart_nodes({.cluster = wire::decode<SpoolHead>(bytes).value().cluster, .adopts = true});
  Machine& machine = rig.add_machine();
  machine.kill_agent();
  machine.stray_spool = &machine.computer.add_drive(kSpoolSegmentBytes);
  const std::vector pieces{Bytes::copy_of(bytes)};
  machine.stray_spool->contents().apply(std::make_shared<const sim::Platter::Writing>(0, pieces), 0, bytes.size());
  machine.start_agent();
  ASSERT_TRUE(rig.world.run_until([&] { return unsaved(machine) >= GetParam().second; }, 20s));
  ASSERT_TRUE(rig.world.run_until([&] { return unsaved(machine) == 0; }, 20s));
  EXPECT_THAT(warnings, Not(Contains(HasSubstr("damaged"))));
  EXPECT_EQ(machine.agent->uplink_report().dropped_frames, 0);
}

INSTANTIATE_TEST_SUITE_P(Of, StoredSpool,
                         testing::Values(std::pair("numbered.spool", 33), std::pair("drafts.spool", 30)),
                         [](const auto& info) { return info.index == 0 ? "NumberedFrames" : "Drafts"; });

TEST_F(NamelessAgent, ItsFramesAreSentThoughTheCameraIsOnAirBeforeTheyAreFound) {
  Machine& machine = start_cut_off();
  machine.spool.read_latency = kSlowRead;
  machine.computer.heal();
  restart(machine);
  const RunId before = machine.taken.rbegin()->first.run;
  ASSERT_TRUE(rig.world.run_until([&] { return machine.taken.rbegin()->first.run > before; }, 5s));
  const Position on_air = machine.taken.rbegin()->first;
  rig.world.run_for(40s);
  expect_each_once(machine, end - kLastSecond);
  EXPECT_EQ(machine.taken.rbegin()->first.run, on_air.run);
  const Position later{on_air.run, on_air.index + 5 * kFramesPerSecond};
  EXPECT_TRUE(recorder->got(later, machine.taken.at(later)));
}

// The parameter: seconds by which the machine's time of day is set.
class TimeOfDayIsSet : public NamelessAgent, public testing::WithParamInterface<int> {};

TEST_P(TimeOfDayIsSet, BeforeTheNextAgentStarts) {
  Machine& machine = start_cut_off();
  machine.kill_agent();
  machine.computer.clock.step_wall(GetParam() * 1s);
  come_back(machine);
  expect_each_once(machine, end - kLastSecond);
}

TEST_P(TimeOfDayIsSet, WhileDraftsAreWritten) {
  Machine& machine = start_cut_off();
  machine.computer.clock.step_wall(GetParam() * 1s);
  rig.world.run_for(5s);
  machine.kill_agent();
  come_back(machine);
  expect_each_once(machine, end);
}

INSTANTIATE_TEST_SUITE_P(By, TimeOfDayIsSet, testing::Values(-7200, 60, 7200));

// The parameter: seconds by which the reboot sets the machine's time of day.
class RebootInACut : public NamelessAgent, public testing::WithParamInterface<int> {};

TEST_P(RebootInACut, MisdatesNoFrameOfAMachineThatWasInTouch) {
  Machine& machine = start_cut_off();
  const ClusterTime went_off = rig.seats[0].node->cluster_now().value().estimate;
  machine.computer.lose_power();
  machine.computer.clock.step_wall(GetParam() * 1s);
  rig.world.run_for(40s);
  come_back(machine);
  expect_each_once(machine, end - kLastSecond);
  const uint64_t hash = machine.hash_of_frame(end - 10 * kFramesPerSecond);
  std::vector<double> early_by_s;
  for (const Group& group : keeper->groups) {
    for (const Frame& frame : group.unaligned) {
      if (frame.header.hash == hash) early_by_s.push_back(to_seconds(went_off - 10s - frame.header.capture));
    }
  }
  EXPECT_THAT(early_by_s, testing::ElementsAre(testing::DoubleNear(to_seconds(uplink::kOrphanCaution), 0.6)));
}

INSTANTIATE_TEST_SUITE_P(By, RebootInACut, testing::Values(-7200, -30, 0, 7200));

// A machine that has never reached a node takes 20 s of frames, and loses power. It is back after 90 s in all.
EntryHeader first_frame_of_a_machine_whose_clock_is(Duration slow_by) {
  Rig rig;
  rig.world.run_for(10s + slow_by);
  Machine& machine = rig.add_machine();
  machine.spool.size_limit = kRoom;
  machine.computer.cut_off();
  machine.computer.clock.step_wall(-slow_by);
  rig.world.run_for(20s);
  machine.computer.lose_power();
  machine.computer.clock.step_wall(slow_by);
  rig.world.run_for(60s - slow_by);
  machine.computer.restore_power();
  machine.computer.heal();
  machine.start_agent();
  rig.world.run_for(10s);
  const Viewer& replay = rig.add_viewer({.mode = OutputMode::complete, .rewind = 100s, .keep_unaligned = true});
  rig.world.run_for(10s);
  const auto first = std::ranges::find_if(replay.groups, [](const Group& group) { return !group.unaligned.empty(); });
  if (first == replay.groups.end()) return {};
  EXPECT_EQ(hash_of(first->unaligned[0].payload.view()), machine.hash_of_frame(0));
  return first->unaligned[0].header;
}

// Both leave the same spool, and come back at the same moment with the right time of day.
TEST(Twins, ALongRebootAndAShortOneThatSetsTheTimeOfDay) {
  const EntryHeader right = first_frame_of_a_machine_whose_clock_is(0s);
  const EntryHeader slow = first_frame_of_a_machine_whose_clock_is(55s);
  EXPECT_LT(std::chrono::abs(right.capture - slow.capture), 100ms);
  for (const EntryHeader& frame : {right, slow}) {
    EXPECT_EQ(frame.kind, EntryKind::unsynced);
    EXPECT_EQ(frame.basis, Basis::none);
    EXPECT_EQ(frame.bound_us, UINT32_MAX);
  }
}

TEST_F(NamelessAgent, OneWhoseSpoolWasCutShortSavesTheRestOnce) {
  constexpr uint64_t kLeft = uint64_t{12} << 20;
  Machine& machine = start_cut_off();
  machine.kill_agent();
  // The drafts are in the second segment.
  machine.stray_spool = &machine.computer.add_drive(kSpoolSegmentBytes + kLeft);
  machine.stray_spool->contents() = std::exchange(machine.spool.contents(), {});
  come_back(machine);
  expect_each_once(machine, first + 10 * kFramesPerSecond);
}

TEST_F(NamelessAgent, NumbersThatTheDiskRefusedAreWrittenOnceItTakesThem) {
  Machine& machine = start_cut_off();
  machine.spool.full = true;
  machine.computer.heal();
  rig.world.run_for(20s);
  machine.spool.full = false;
  rig.world.run_for(5s);
  machine.kill_agent();
  come_back(machine);
  expect_each_once(machine, end);
}

// The parameter: milliseconds from the numbering of its frames to the crash.
class CrashWhileTheDiskRefuses : public NamelessAgent, public testing::WithParamInterface<int> {
 protected:
  Machine& crash() {
    Machine& machine = start_cut_off();
    machine.spool.full = true;
    machine.computer.heal();
    EXPECT_TRUE(rig.world.run_until([&] { return machine.taken.rbegin()->first.run > first_waiting.run; }, 10s));
    rig.world.run_for(GetParam() * 1ms);
    machine.kill_agent();
    machine.spool.full = false;
    return machine;
  }

  void expect_each_once_after_a_restart_of_the_nodes(Duration read_latency, bool only_holders_answer = false) {
    Machine& machine = crash();
    rig.world.run_for(1s);
    for (Rig::Seat& seat : rig.seats) {
      seat.drive->read_latency = read_latency;
      if (only_holders_answer && seat.node->report().store.cameras == 0) seat.computer->cut_off_from(machine.computer);
    }
    restart_nodes({});
    machine.start_agent();
    rig.world.run_for(20s);
    for (Rig::Seat& seat : rig.seats) seat.drive->read_latency = {};
    rig.world.run_for(90s);
    expect_each_once(machine, end - kLastSecond);
  }
};

TEST_P(CrashWhileTheDiskRefuses, EachFrameIsSavedOnce) {
  Machine& machine = crash();
  come_back(machine);
  rig.world.run_for(90s);
  expect_each_once(machine, end - kLastSecond);
}

TEST_P(CrashWhileTheDiskRefuses, AndTheNodesRestart) { expect_each_once_after_a_restart_of_the_nodes(200us); }

TEST_P(CrashWhileTheDiskRefuses, AndTheNodesAreStillReadingTheirRings) {
  expect_each_once_after_a_restart_of_the_nodes(300ms, /*only_holders_answer=*/true);
}

// The third node grants the name before either holder has answered.
TEST_P(CrashWhileTheDiskRefuses, AndNeitherHolderAnswersAtFirst) {
  expect_each_once_after_a_restart_of_the_nodes(300ms);
}

INSTANTIATE_TEST_SUITE_P(At, CrashWhileTheDiskRefuses, testing::Values(0, 700, 2000, 20000));

TEST_F(SpoolTest, AFrameThatWaitsForItsNameIsThereAfterASecond) {
  Machine& dead = start();
  dead.computer.lose_power();
  Machine& next = rig.add_machine();
  next.spool.size_limit = kRoom;
  next.kill_agent();
  next.agent_name = dead.agent_name;
  next.start_agent();
  next.start_encoder();
  rig.world.run_for(1950ms);
  ASSERT_TRUE(next.taken.empty());
  EXPECT_LE(next.agent->unspooled_frames(), kLastSecond);
  const Viewer& live = rig.add_viewer({});
  ASSERT_TRUE(rig.world.run_until([&] { return !next.taken.empty(); }, 5s));
  rig.world.run_for(5s);
  EXPECT_EQ(live.gapped(GapReason::slow_output), 0);
  EXPECT_TRUE(next.agent->spool_is_empty());
}

TEST_F(SpoolTest, WhatOverflowsBeforeTheCameraHasItsNameIsNamedAndCounted) {
  const Viewer& viewer = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(3s);
  Machine& machine = rig.add_machine("camera", {.most = size_t{5} << 20});
  machine.computer.cut_off();
  rig.world.run_for(20s);
  machine.computer.heal();
  rig.world.run_for(20s);
  const uint64_t unsaved_frames = machine.frames_handed() - machine.saved.size();
  const uint64_t dropped = machine.agent->uplink_report().dropped_frames;
  EXPECT_GT(dropped, 10 * kFramesPerSecond);
  EXPECT_LT(unsaved_frames - dropped, 10);  // those that are on their way
  EXPECT_EQ(viewer.gapped(GapReason::agent_overflow), dropped);
}

TEST_F(SpoolTest, SoIsWhatTheSpoolKeptForAWhileThoughItsTimeIsGuessedEarly) {
  const Viewer& viewer = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(2s);
  Machine& machine = rig.add_machine("camera", {.most = size_t{5} << 20, .with_spool = size_t{5} << 20});
  machine.spool.size_limit = kRoom;
  machine.computer.cut_off();
  rig.world.run_for(20s);
  machine.computer.heal();
  rig.world.run_for(20s);
  const uint64_t dropped = machine.agent->uplink_report().dropped_frames;
  ASSERT_GT(dropped, 10 * kFramesPerSecond);
  const RunId first_run = machine.taken.begin()->first.run;
  for (uint64_t seq = 0; seq < 10 * kFramesPerSecond; ++seq) ASSERT_EQ(viewer.mentions({first_run, seq}), 1) << seq;
  // The output had gone past some before the agent dropped them. `finish` counts both reasons.
  EXPECT_EQ(viewer.gapped(GapReason::agent_overflow) + viewer.gapped(GapReason::late), dropped);
}

TEST_F(SpoolTest, ACameraThatSendsFarMoreThanItDeclaredStillSavesItsBacklog) {
  Machine& machine = rig.add_machine();
  machine.declared_rate = {1, 1};
  machine.frame_bytes = 100'000;
  machine.kill_agent();
  machine.start_agent();
  machine.start_encoder();
  rig.world.run_for(10s);
  cut_off(machine, 10s);
  machine.computer.heal();
  rig.world.run_for(30s);
  EXPECT_LT(unsaved(machine), kFramesPerSecond);
}

}  // namespace
}  // namespace framealign::rig
