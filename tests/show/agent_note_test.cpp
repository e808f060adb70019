#include <gtest/gtest.h>

#include <ranges>

#include "playout/output/cursor.h"
#include "show/catalog_watch.h"
#include "show/encoder.h"
#include "show/spool_fixtures.h"

namespace framealign::rig {
namespace {

class Note : public SpoolTest {
 protected:
  Note() {
    machine.spool.size_limit = kRoom;
    rig.on_air(machine);
    first = watch->catalog.sources().begin()->first;
  }

  const Catalog& catalog() const { return watch->catalog; }
  ClusterTime now() const { return rig.seats[0].node->cluster_now().value_or(ClockReading{}).estimate; }

  Machine& copy_machine() {
    Machine& copy = rig.add_machine("another");
    copy.kill_agent();
    copy.spool.contents() = machine.spool.contents();
    copy.note_file.contents() = machine.note_file.contents();
    return copy;
  }

  bool is_closed_by(Machine& next) {
    next.start_agent();
    return rig.world.run_until([&] { return !catalog().is_open(first); }, 8s);
  }

  SourceId open_source() const {
    auto sources = catalog().sources() | std::views::keys;
    return *std::ranges::find_if(sources, [&](SourceId source) { return catalog().is_open(source); });
  }

  // It gives up on its backlog, as at a shutdown.
  void stop_out_of_reach() {
    cut_off(machine, 2s);
    machine.agent->finish([] {});
    rig.world.run_for(3s);
    machine.agent->spool_at_once();
    rig.world.run_for(100ms);
  }

  void reboot() {
    machine.computer.lose_power();
    machine.computer.restore_power();
    machine.computer.heal();
  }

  void make_the_machine_virtual() {
    machine.computer.make_virtual("image");
    rig.world.run_for(3s);
  }

  void lose_every_disk_and_restart_the_machine() {
    machine.computer.lose_power();
    for (Rig::Seat& seat : rig.seats) {
      seat.computer->lose_power();
      seat.drive->contents() = {};
    }
    restart_nodes({});
    watch = std::make_unique<CatalogWatch>(rig, 0);
    come_back(machine);
  }

  std::vector<Position> make_more_takes_than_a_note_has() {
    Encoder take(machine, "brief");
    for (size_t count = 0; count <= AgentNote::kMostSavedRuns; ++count) {
      take.begin_take();
      rig.world.run_for(500ms);
      take.end_take();
      rig.world.run_for(500ms);
    }
    return take.taken;
  }

  void leave_a_hold() {
    Viewer& output = rig.add_viewer({.mode = OutputMode::complete});
    output.output->set_resumes(Resumes::always);
    rig.world.run_for(5s);
    output.computer.lose_power();
  }

  Machine& machine = rig.add_machine();
  std::unique_ptr<CatalogWatch> watch = std::make_unique<CatalogWatch>(rig, 0);
  SourceId first = 0;
};

TEST_F(Note, AFreshCopyOfARunningAgentsFolderClosesNothing) {
  const Viewer& output = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(3s);
  copy_machine().start_agent();
  EXPECT_FALSE(rig.world.run_until([&] { return !catalog().is_open(first); }, 15s));
  EXPECT_EQ(output.gapped(GapReason::source_ended), 0U);
}

TEST_F(Note, NorDoesOneFromAReleaseThatWroteNone) {
  const Viewer& output = rig.add_viewer({.mode = OutputMode::complete});
  rig.world.run_for(3s);
  Machine& copy = copy_machine();
  copy.note_file.contents() = {};
  copy.start_agent();
  EXPECT_FALSE(rig.world.run_until([&] { return !catalog().is_open(first); }, 15s));
  EXPECT_EQ(output.gapped(GapReason::source_ended), 0U);
}

TEST_F(Note, NotEvenWhileTheOriginalIsCutOff) {
  rig.world.run_for(3s);
  Machine& copy = copy_machine();
  copy.note_file.contents() = {};
  cut_off(machine, 5s);
  copy.start_agent();
  EXPECT_FALSE(rig.world.run_until([&] { return !catalog().is_open(first); }, 15s));
}

TEST_F(Note, NorDoesACopyThatWasMadeDuringTheCutHoweverOftenItRestarts) {
  cut_off(machine, 5s);
  Machine& copy = copy_machine();
  EXPECT_FALSE(is_closed_by(copy));
  copy.kill_agent();
  EXPECT_FALSE(is_closed_by(copy));
}

TEST_F(Note, NorOneWhoseNoteIsOfTheAgentBefore) {
  machine.note_file.full = true;
  machine.kill_agent();
  machine.start_agent();
  rig.world.run_for(3s);
  first = open_source();
  cut_off(machine, 5s);
  EXPECT_FALSE(is_closed_by(copy_machine()));
}

TEST_F(Note, ABareMachineClosesItsLastAgentAfterAPowerLoss) {
  rig.world.run_for(3s);
  reboot();
  EXPECT_TRUE(is_closed_by(machine));
}

TEST_F(Note, AVirtualMachineDoesSoAfterAShutdownThatNoNodeHeard) {
  make_the_machine_virtual();
  stop_out_of_reach();
  reboot();
  EXPECT_TRUE(is_closed_by(machine));
}

TEST_F(Note, SoDoesASpareThatIsGivenTheFolderOfAStoppedAgent) {
  stop_out_of_reach();
  EXPECT_TRUE(is_closed_by(copy_machine()));
}

// These two are twins: the newcomer has the same files and ids in both, and the nodes hear the same silence.
TEST_F(Note, ACloneOfAVirtualMachineThatIsCutOffClosesNothing) {
  make_the_machine_virtual();
  cut_off(machine, 5s);
  Machine& clone = copy_machine();
  clone.computer.make_virtual("image");
  EXPECT_FALSE(is_closed_by(clone));
}

TEST_F(Note, NorDoesThatMachineAfterAPowerLoss) {
  make_the_machine_virtual();
  cut_off(machine, 5s);
  reboot();
  EXPECT_FALSE(is_closed_by(machine));
}

TEST_F(Note, NorDoesACloneWhoseNoteWasDeletedHoweverOftenItRestarts) {
  make_the_machine_virtual();
  machine.kill_agent();
  ASSERT_TRUE(is_closed_by(machine));
  first = open_source();
  cut_off(machine, 5s);
  reboot();  // its twin, whose files have the same identities
  for (int start = 0; start < 2; ++start) {
    machine.note_file.contents() = {};
    EXPECT_FALSE(is_closed_by(machine));
    machine.kill_agent();
  }
}

TEST_F(Note, NorACopyWhereNoneCanBeMade) {
  cut_off(machine, 5s);
  Machine& copy = copy_machine();
  copy.can_make_a_note = false;
  for (int start = 0; start < 2; ++start) {
    EXPECT_FALSE(is_closed_by(copy));
    copy.kill_agent();
  }
}

TEST_F(Note, AMachineThatCanMakeNoneStillClosesItsOwnAgents) {
  machine.can_make_a_note = false;
  machine.kill_agent();
  EXPECT_TRUE(is_closed_by(machine));
  first = open_source();
  reboot();
  EXPECT_TRUE(is_closed_by(machine));
}

TEST_F(Note, AnAgentThatCrashedWithoutOneIsStillClosed) {
  rig.world.run_for(3s);
  machine.kill_agent();
  machine.note_file.contents() = {};
  machine.start_agent();
  rig.world.run_for(7s);
  EXPECT_EQ(catalog().state_of(first), SourceState::succeeded);
}

TEST_F(Note, ASpareFromABackupDoesNotCloseAMachineThatIsCutOff) {
  recorder = &rig.add_viewer({.mode = OutputMode::complete});
  Machine& spare = copy_machine();
  rig.world.run_for(10s);
  cut_off(machine, 5s);
  spare.start_agent();
  rig.world.run_for(15s);
  EXPECT_TRUE(catalog().is_open(first));
  machine.stop_encoder();
  machine.computer.heal();
  rig.world.run_for(20s);
  EXPECT_EQ(frames_not_recorded(machine), 0U);
}

TEST_F(Note, OneThatIsOutOfDateDoesNotKeepAPlainRestartFromClosingItsAgent) {
  machine.note_file.full = true;
  rig.world.run_for(30s);
  const ClusterTime killed = now();
  machine.kill_agent();
  machine.start_agent();
  rig.world.run_for(2s);
  EXPECT_EQ(catalog().state_of(first), SourceState::succeeded);
  EXPECT_TRUE(catalog().runs_of("camera").at(0).listed.may_overlap(killed - 1s, killed));
}

TEST_F(Note, TheNextAgentListsWhatWasAcknowledgedThoughEveryNodeHasForgottenIt) {
  Encoder take(machine, "brief");
  take.begin_take();
  rig.world.run_for(2s);
  take.end_take();
  rig.world.run_for(5s);
  for (int loss = 0; loss < 2; ++loss) {
    lose_every_disk_and_restart_the_machine();
    const std::vector<RunStanding> runs = catalog().runs([](const std::string&) { return true; });
    ASSERT_EQ(runs.size(), 2U);
    EXPECT_FALSE(runs[0].listed.cut_short);
    EXPECT_LE(runs[1].entries, machine.saved.back().index + 1);
    EXPECT_GE(runs[1].entries + kFramesPerSecond / 4, machine.saved.back().index + 1);
    EXPECT_FALSE(runs[1].listed.may_overlap(now() - 15s, now()));
  }
}

TEST_F(Note, AResumedOutputHasAGapForTakesThatNeitherTheNodesNorTheNoteRemember) {
  OutputOptions options{.cameras = {"brief"}, .mode = OutputMode::complete};
  const auto put_down = [&](Viewer& viewer) {
    rig.world.run_for(10s);
    options.cursor = viewer.output->cursor();
    viewer.computer.lose_power();
    return viewer.groups;
  };
  put_down(rig.add_viewer(options));
  restart_nodes({});
  EXPECT_EQ(Fates(put_down(rig.add_viewer(options)), {}).blanket_gaps, 0U);

  const std::vector<Position> taken = make_more_takes_than_a_note_has();
  lose_every_disk_and_restart_the_machine();
  const Fates fates(put_down(rig.add_viewer(options)), taken);
  const CameraPlaces places = decode_cursor(options.cursor).value().tracks.at(0).places.value();
  EXPECT_TRUE(places.missed_uncounted);  // which its hold tells `finish`
  EXPECT_GT(fates.unmentioned, 0U);
  EXPECT_EQ(fates.blanket_gaps, 1U);
  EXPECT_EQ(Fates(put_down(rig.add_viewer(options)), {}).blanket_gaps, 0U);
}

TEST_F(Note, SoHasOneThatWasCutOff) {
  Viewer& output = rig.add_viewer({.cameras = {"brief"}, .mode = OutputMode::complete});
  rig.world.run_for(10s);
  output.computer.cut_off();
  const std::vector<Position> taken = make_more_takes_than_a_note_has();
  lose_every_disk_and_restart_the_machine();
  output.computer.heal();
  rig.world.run_for(30s);
  const Fates fates(output.groups, taken);
  EXPECT_TRUE(fates.unmentioned == 0 || fates.blanket_gaps > 0);
}

TEST_F(Note, AHoldOutlastsEveryDiskAndEveryAgent) {
  leave_a_hold();
  lose_every_disk_and_restart_the_machine();
  EXPECT_EQ(rig.seats[0].node->report().holds.size(), 1U);
}

TEST_F(Note, AnAgentThatSaidGoodbyeBringsNoHoldBack) {
  leave_a_hold();
  machine.agent->finish([] {});
  rig.world.run_for(3s);
  lose_every_disk_and_restart_the_machine();
  EXPECT_TRUE(rig.seats[0].node->report().holds.empty());
}

TEST_F(Note, AClusterThatBeginsAfreshDoesNotGoBackInTime) {
  for (int restart = 0; restart < 4; ++restart) {
    restart_nodes({});
    rig.world.run_for(15s);
  }
  const ClusterTime reached = now();
  lose_every_disk_and_restart_the_machine();
  EXPECT_GT(now(), reached + 15s);
}

TEST_F(Note, FramesOfAnAgentThatReachedNoNodeAreNotDatedByAClockThatWasBehind) {
  machine.computer.cut_off();
  machine.kill_agent();
  machine.computer.clock.step_wall(-60s);
  rig.world.run_for(70s);
  const ClusterTime began = now();
  machine.start_agent();
  machine.start_encoder();
  rig.world.run_for(5s);
  machine.kill_agent();
  machine.computer.clock.step_wall(60s);
  come_back(machine);
  EXPECT_LT(std::chrono::abs(catalog().runs_of("camera").at(1).listed.eras.at(0).first.instant - began), 5s);
}

TEST_F(Note, AnAgentSaysWhetherASpoolThatItCannotOpenMayHoldFrames) {
  struct Closed final : SpoolSource {
    std::string name() const override { return "closed"; }
    Result<Disk*> open() override { return failure("Read-only file system"); }
    bool may_hold_frames() const override { return exists; }
    bool exists = false;
  };
  for (const bool exists : {false, true}) {
    const auto spool = std::make_shared<Closed>();
    spool->exists = exists;
    AgentOptions options{fmt::format("exists-{}", exists), {rig.seats[0].computer->address()}, {"agent.sock"}};
    options.spools = {spool};
    const auto agent = Agent::start(rig.world.add_computer(options.name).start_process(), options).value();
    rig.world.run_for(5s);
    EXPECT_TRUE(std::ranges::any_of(catalog().sources(), [&](const auto& source) {
      const Manifest& said = source.second.manifest;
      return said.machine == options.name && said.spool_unusable == exists && said.predecessors_listed != exists;
    }));
  }
}

}  // namespace
}  // namespace framealign::rig
