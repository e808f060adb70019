#include <fmt/format.h>
#include <gtest/gtest.h>

#include "agent/uplink/spool_lineage.h"
#include "show/catalog_watch.h"
#include "show/encoder.h"
#include "show/spool_fixtures.h"

namespace framealign::rig {
namespace {

class Sources : public SpoolTest {
 protected:
  Sources() {
    machine.spool.size_limit = kRoom;
    rig.on_air(machine);
    first = catalog().sources().begin()->first;
  }

  const Catalog& catalog() const { return watch.catalog; }
  ClusterTime now() const { return rig.seats[0].node->cluster_now().value_or(ClockReading{}).estimate; }
  RunStanding first_run() const { return catalog().runs_of("camera").at(0); }
  size_t open_sources() const {
    return std::ranges::count_if(catalog().sources(), [&](const auto& each) { return catalog().is_open(each.first); });
  }

  Machine& machine = rig.add_machine();
  CatalogWatch watch{rig, 0};
  SourceId first = 0;
};

TEST_F(Sources, AnAgentListsItsRunAndSaysHowFarItHasCome) {
  const RunStanding run = first_run();
  EXPECT_EQ(run.listed.run, machine.taken.begin()->first.run);
  EXPECT_TRUE(run.listed.on_air && run.may_grow);
  EXPECT_NEAR(run.entries, machine.taken.size(), kLastSecond);
  EXPECT_NE(run.listed.eras.at(0).first.wall, WallTime{});
  EXPECT_GT(catalog().through(first), now() - 5s);
  EXPECT_EQ(catalog().sources().at(first).manifest.machine, "machine0");

  const uint64_t version = catalog().version_of({RecordKind::manifest, first});
  rig.world.run_for(30s);
  EXPECT_EQ(catalog().version_of({RecordKind::manifest, first}), version);
  machine.agent->finish([] {});
  rig.world.run_for(3s);
  EXPECT_EQ(catalog().state_of(first), SourceState::said_goodbye);
  EXPECT_TRUE(first_run().listed.saved && first_run().is_final());
  EXPECT_EQ(first_run().listed.end, machine.taken.size() + 1);
}

TEST_F(Sources, NoFrameTurnsUpBehindTheWatermark) {
  const Viewer& keeper = rig.add_viewer({.cameras = {"slow"}, .mode = OutputMode::complete, .keep_unaligned = true});
  rig.world.run_for(2s);
  Encoder slow(machine, "slow", {.b_frames = 2, .buffering = 2s});
  std::vector<std::pair<ClusterTime, uint64_t>> claims;  // each `through`, and the entries that were listed with it
  const auto watch_for = [&](Duration span) {
    for (; span > 0ns; span -= 100ms) {
      rig.world.run_for(100ms);
      const std::vector<RunStanding> runs = catalog().runs_of("slow");
      claims.emplace_back(catalog().through(first), runs.empty() ? 0 : runs.front().entries);
    }
  };
  slow.begin_take();
  watch_for(6s);
  slow.hang();
  watch_for(7s);
  slow.recover();
  watch_for(8s);
  size_t checked = 0;
  for (const Group& group : keeper.groups) {
    for (const Frame& frame : group.frames) {
      ++checked;
      for (const auto& [through, entries] : claims)
        ASSERT_TRUE(frame.header.instant >= through || frame.header.index < entries) << frame.header.index;
    }
  }
  EXPECT_GT(checked, 500U);

  slow.hang();
  rig.world.run_for(15s);
  EXPECT_GT(catalog().through(first), now() - 5s) << "a still must not hold the machine's other cameras back";
}

TEST_F(Sources, SilenceClosesNothingEvenThroughARestartOfEveryNode) {
  machine.computer.lose_power();
  rig.world.run_for(10min);
  const ClusterTime through = catalog().through(first);
  restart_nodes({});
  const CatalogWatch later(rig, 1);
  rig.world.run_for(10s);
  EXPECT_TRUE(later.catalog.is_open(first));
  EXPECT_EQ(later.catalog.through(first), through);
  EXPECT_TRUE(later.catalog.runs_of("camera").at(0).may_grow);
}

TEST_F(Sources, ANodeLearnsFromTheOthersWhatItsDiskLostAndWhatItNeverHeard) {
  rig.seats[2].computer->lose_power();
  rig.seats[2].drive->contents() = {};
  machine.computer.lose_power();
  rig.start_node(2);
  const CatalogWatch wiped(rig, 2);
  const CatalogWatch newcomer(rig, rig.add_node("d"));
  rig.world.run_for(10s);
  EXPECT_EQ(wiped.catalog.records(), catalog().records());
  EXPECT_EQ(newcomer.catalog.records(), catalog().records());
  EXPECT_EQ(newcomer.catalog.through(first), catalog().through(first));
}

TEST_F(Sources, ASuccessorListsTheSpoolAndClosesTheAgentThatCrashed) {
  cut_off(machine, 10s);
  machine.computer.lose_power();
  come_back(machine);
  EXPECT_EQ(catalog().state_of(first), SourceState::succeeded);
  const RunStanding run = first_run();
  EXPECT_NE(run.source, first);
  EXPECT_TRUE(run.listed.cut_short && run.listed.saved && run.is_final());
  EXPECT_NEAR(run.entries, machine.taken.size(), kLastSecond);
  EXPECT_FALSE(run.listed.may_overlap(now() - 10s, now()));
}

TEST_F(Sources, AnAgentAtANewAddressClosesThoseBeforeItAfterStartsThatReachedNoNode) {
  cut_off(machine, 2s);
  machine.agent->finish([] {});  // which only its note tells
  rig.world.run_for(3s);
  machine.agent->spool_at_once();
  rig.world.run_for(100ms);
  machine.computer.lose_power();
  sim::Computer& moved = rig.world.add_computer("new-address");
  sim::Drive& disk = moved.add_drive(machine.spool.size());
  disk.contents() = machine.spool.contents();
  sim::Drive& note = moved.add_drive(NoteFile::kBytes);
  note.contents() = machine.note_file.contents();
  std::unique_ptr<Agent> agent;
  moved.cut_off();
  for (int start = 0; start < 40; ++start) {
    moved.lose_power();
    moved.restore_power();
    sim::Process& process = moved.start_process();
    AgentOptions options{"machine0", {rig.seats[0].computer->address()}, {"agent.sock"}};
    options.spools = {SpoolSource::of(process.open(disk), start == 0 ? &process.open(note) : nullptr)};
    agent = Agent::start(process, options).value();
    rig.world.run_for(1s);
  }
  EXPECT_TRUE(catalog().is_open(first));
  moved.heal();
  rig.world.run_for(5s);
  EXPECT_EQ(catalog().state_of(first), SourceState::succeeded);
  EXPECT_EQ(open_sources(), 1U);
  EXPECT_TRUE(first_run().is_final());
}

TEST_F(Sources, ASourceThatStillRunsOverrulesItsCloneAndAnOperator) {
  sim::Computer& clone = rig.world.add_computer("another");
  sim::Drive& disk = clone.add_drive(machine.spool.size());
  disk.contents() = machine.spool.contents();
  // An earlier release has run on the copy, and has listed the original as closed.
  Bytes& list = disk.contents().side_files[SideFile::sources];
  SpoolSources sources = SpoolSources::from_file(list.view()).value();
  sources.sources.push_back(first + 1);
  list = sources.file();
  machine.computer.cut_off();
  sim::Process& process = clone.start_process();
  AgentOptions options{"another", {rig.seats[0].computer->address()}, {"agent.sock"}};
  options.spools = {SpoolSource::of(process.open(disk))};
  const auto agent = Agent::start(process, options).value();
  watch.send(CatalogNews{{record_of(SourceClosure{99, first})}});
  rig.world.run_for(5s);
  EXPECT_EQ(catalog().closers_of(first).size(), 2U);
  EXPECT_EQ(watch.kept, std::vector<RecordVersion>({{{RecordKind::source_closure, 99}, 1}}));
  machine.computer.heal();
  rig.world.run_for(5s);
  EXPECT_TRUE(catalog().is_open(first));
  const RunStanding next = catalog().runs_of("camera").at(1);
  EXPECT_TRUE(first_run().listed.saved && !first_run().listed.cut_short);
  EXPECT_EQ(next.listed.follows, (Position{first_run().listed.run, first_run().listed.end - 2}));
  EXPECT_TRUE(next.may_grow && next.listed.on_air);
}

TEST_F(Sources, AMachineThatWasGivenUpIsRecordedAgainOnceItIsBack) {
  const Viewer& output = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(3s);
  machine.computer.cut_off();
  watch.send(CatalogNews{{record_of(SourceClosure{99, first})}});
  rig.world.run_for(15s);
  machine.computer.heal();
  rig.world.run_for(8s);
  const auto [position, hash] = *machine.taken.rbegin();
  rig.world.run_for(10s);
  EXPECT_TRUE(output.got(position, hash));
}

TEST_F(Sources, AListOfEarlierAgentsThatCannotBeReadIsKeptAndReadAgain) {
  machine.kill_agent();
  machine.spool.side_files_unreadable = true;
  for (int start = 0; start < 2; ++start) {
    if (start > 0) machine.kill_agent();
    machine.start_agent();
    rig.world.run_for(4s);
  }
  EXPECT_TRUE(catalog().is_open(first));
  machine.spool.side_files_unreadable = false;
  rig.world.run_for(4s);
  EXPECT_EQ(catalog().state_of(first), SourceState::succeeded);
  EXPECT_EQ(open_sources(), 1U);
}

TEST_F(Sources, ADamagedListOfEarlierAgentsIsReportedAndLosesNoFrame) {
  cut_off(machine, 5s);
  machine.computer.lose_power();
  machine.spool.contents().side_files[SideFile::sources] = Bytes::copy_of(bytes_of("damaged beyond repair"));
  come_back(machine);
  EXPECT_NE(fmt::format("{}", fmt::join(warnings, "\n")).find("list of earlier agents"), std::string::npos);
  EXPECT_TRUE(machine.agent->spool_is_empty());
  EXPECT_TRUE(catalog().is_open(first));
}

}  // namespace
}  // namespace framealign::rig
