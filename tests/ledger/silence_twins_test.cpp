#include <gmock/gmock.h>

#include "playout/ledger/ledger_reader.h"
#include "show/encoder.h"

// Pairs of shows that the nodes cannot tell apart, though only one of each has frames still to come.
namespace framealign::rig {
namespace {

using testing::HasSubstr;

struct Twin {
  Twin() {
    reader->list({.cameras = {"stage"}});
    stage.begin_take();
    rig.world.run_for(5s);
  }

  Viewer& watch(OutputOptions options = {}) {
    options.mode = OutputMode::complete;
    options.cameras = {"stage"};
    return rig.add_viewer(std::move(options));
  }
  void stop_nodes() {
    for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
  }
  void start_nodes() {
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) rig.start_node(seat);
    rig.world.run_for(8s);
  }
  auto observations() const { return std::pair(reader->listing().runs, reader->listing().sources); }
  Duration lag_of(const Viewer& viewer) const { return rig.seats[0].node->report().now - viewer.groups.back().instant; }
  void heal() {
    stage.end_take();
    machine.computer.heal();
    rig.world.run_for(1min);
  }

  Rig rig{uint64_t{4} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage", {.buffering = 1500ms}};
  std::unique_ptr<LedgerReader> reader = LedgerReader::open(rig.world.add_computer("desk").start_process(),
                                                            {.nodes = {rig.seats[0].computer->address()}}, [] {})
                                             .value();
  Viewer& recorder = watch({.rewind = 1s});
};

class SilenceTwins : public testing::Test {
 protected:
  void run_both_for(Duration span) {
    for (Twin* twin : {&gone_, &away_}) twin->rig.world.run_for(span);
    ASSERT_FALSE(gone_.observations().first.empty());
    EXPECT_TRUE(gone_.observations() == away_.observations());
  }

  void expect_a_bounded_wait_that_loses_nothing() {
    for (const Twin* twin : {&gone_, &away_})
      EXPECT_THAT(twin->recorder.output->problem(), HasSubstr("waiting for machine machine0"));
    away_.heal();
    EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).reasons.count(GapReason::late), 0);
    EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).unmentioned, 0);
    EXPECT_EQ(away_.recorder.output->problem(), "");
    gone_.rig.world.run_for(kDefaultPatience);
    EXPECT_LT(gone_.lag_of(gone_.recorder), 6s);
    EXPECT_THAT(gone_.recorder.output->problem(), HasSubstr("machine0 is silent"));
  }

  // One twin's encoder has been capturing for all of `span`, and opens its camera only then. The other's never does.
  void open_after(Duration span) {
    for (Duration passed{}; passed < span; passed += 500ms) {
      run_both_for(500ms);
      EXPECT_EQ(gone_.recorder.groups.back().instant, away_.recorder.groups.back().instant);
    }
    EXPECT_LT(gone_.lag_of(gone_.recorder), 8s);
    away_.stage.taken.clear();
    away_.stage.begin_take(span);
    away_.rig.world.run_for(3s);
    away_.heal();
    ASSERT_GT(away_.stage.taken.size(), span / 1s * Encoder::kFramesPerSecond);
  }

  void expect_nothing_passed_over() const {
    EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).released, away_.stage.taken.size());
  }

  void expect_late_frames_to_be_named_and_kept_for(const Viewer& keeper) const {
    const Fates fates(away_.recorder.groups, away_.stage.taken);
    EXPECT_TRUE(fates.reasons.contains(GapReason::late));
    EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
    const Fates kept(keeper.groups, away_.stage.taken);
    EXPECT_EQ(kept.released + kept.unaligned, away_.stage.taken.size());
  }

  void restart_agents() {
    for (Twin* twin : {&gone_, &away_}) {
      twin->stage.hang();
      twin->machine.kill_agent();
      twin->machine.start_agent();
      twin->machine.start_encoder();
    }
  }

  Twin gone_;
  Twin away_;
};

TEST_F(SilenceTwins, ADeadMachineAndOneThatIsCutOff) {
  for (Twin* twin : {&gone_, &away_}) twin->machine.computer.cut_off();
  gone_.machine.computer.lose_power();
  run_both_for(1min);
  expect_a_bounded_wait_that_loses_nothing();
  EXPECT_EQ(Fates(away_.recorder.groups, away_.stage.taken).released, away_.stage.taken.size());
}

TEST_F(SilenceTwins, AnAgentThatStoppedWhileTheNodesWereDownAndOneThatIsCutOff) {
  for (Twin* twin : {&gone_, &away_}) {
    twin->stage.end_take();
    twin->machine.stop_encoder();
    twin->rig.world.run_for(5s);
    twin->stop_nodes();
  }
  bool has_finished = false;
  gone_.machine.agent->finish([&] { has_finished = true; });
  away_.machine.computer.cut_off();
  away_.stage.begin_take();
  run_both_for(5s);
  ASSERT_TRUE(has_finished);
  gone_.machine.kill_agent();
  for (Twin* twin : {&gone_, &away_}) twin->start_nodes();
  run_both_for(20s);
  expect_a_bounded_wait_that_loses_nothing();
}

TEST_F(SilenceTwins, AReplayAfterARestartOfAllNodesWithAMachineThatIsOffOrCutOff) {
  for (Twin* twin : {&gone_, &away_}) {
    twin->stop_nodes();
    twin->machine.computer.cut_off();
  }
  gone_.machine.computer.lose_power();
  for (Twin* twin : {&gone_, &away_}) twin->start_nodes();
  const Viewer& next_day = gone_.watch({.rewind = 1min});
  const Viewer& brisk = away_.watch({.rewind = 1min});
  const Viewer& patient = away_.watch({.rewind = 1min, .patience = 5min});
  run_both_for(2s);
  EXPECT_GE(next_day.frames(), gone_.stage.saved);
  run_both_for(10s);
  for (const Viewer* replay : {&next_day, &brisk})
    EXPECT_THAT(replay->output->problem(),
                HasSubstr("machine0 is silent, so frames that it has yet to save may be late"));
  away_.heal();
  const Fates passed(brisk.groups, away_.stage.taken);
  EXPECT_TRUE(passed.reasons.contains(GapReason::late));
  EXPECT_EQ(passed.unmentioned + passed.repeated, 0);
  EXPECT_EQ(patient.gapped(GapReason::late), 0);
  EXPECT_GT(patient.frames(), brisk.frames());
}

TEST_F(SilenceTwins, DisksThatArePutBackToBeforeATakeAndDisksThatNeverHadIt) {
  std::vector<Listing> listings;
  for (Twin* twin : {&gone_, &away_}) {
    Rig& rig = twin->rig;
    twin->stage.end_take();
    rig.world.run_for(5s);
    std::vector<std::remove_cvref_t<decltype(rig.seats[0].drive->contents())>> backups;
    backups.reserve(rig.seats.size());
    for (const Rig::Seat& seat : rig.seats) backups.push_back(seat.drive->contents());
    if (twin == &gone_) {
      Machine& spare = rig.on_air(rig.add_machine("beside"));
      Encoder take{spare, "stage", {}};
      take.begin_take();
      rig.world.run_for(5s);
      ASSERT_GT(take.saved, 0);
      spare.computer.lose_power();
    }
    twin->stop_nodes();
    for (size_t seat = 0; seat < backups.size(); ++seat) rig.seats[seat].drive->contents() = backups[seat];
    twin->start_nodes();
    twin->reader = LedgerReader::open(rig.world.add_computer("later").start_process(),
                                      {.nodes = {rig.seats[0].computer->address()}}, [] {})
                       .value();
    twin->reader->list({.cameras = {"stage"}});
    rig.world.run_for(3s);
    listings.push_back(twin->reader->listing());
  }
  EXPECT_EQ(listings[0].runs.size(), 1);
  EXPECT_TRUE(listings[0].runs == listings[1].runs);
  EXPECT_EQ(listings[0].sources.size(), listings[1].sources.size());
}

TEST_F(SilenceTwins, AnEncoderThatHasEndedAndOneThatHoldsFramesOfACameraThatItHasYetToOpen) {
  gone_.watch({.keep_unaligned = true});
  const Viewer& keeper = away_.watch({.keep_unaligned = true});
  for (Twin* twin : {&gone_, &away_}) twin->stage.end_take();
  run_both_for(15s);
  open_after(8s);
  expect_late_frames_to_be_named_and_kept_for(keeper);
}

TEST_F(SilenceTwins, AnEncoderThatOpensAsPromptlyAsIsAssumedIsWaitedFor) {
  for (Twin* twin : {&gone_, &away_}) twin->stage.end_take();
  run_both_for(15s);
  open_after(3s);
  expect_nothing_passed_over();
}

TEST_F(SilenceTwins, AnEncoderThatEndedWithItsAgentAndOneThatIsSlowToComeBack) {
  gone_.watch({.keep_unaligned = true});
  const Viewer& keeper = away_.watch({.keep_unaligned = true});
  run_both_for(1s);
  restart_agents();
  open_after(10s);
  expect_late_frames_to_be_named_and_kept_for(keeper);
}

TEST_F(SilenceTwins, AnEncoderThatComesBackAsPromptlyAsIsAssumedIsWaitedFor) {
  restart_agents();
  open_after(4500ms);
  EXPECT_FALSE(Fates(away_.recorder.groups, away_.stage.taken).reasons.contains(GapReason::late));
}

}  // namespace
}  // namespace framealign::rig
