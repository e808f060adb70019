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
  const Viewer& meanwhile = away_.watch({.rewind = 1min});
  run_both_for(12s);
  for (const Viewer* replay : {&next_day, &meanwhile})
    EXPECT_THAT(replay->output->problem(), HasSubstr("waiting for machine machine0"));
  EXPECT_GE(next_day.frames(), gone_.stage.saved);
  away_.heal();
  const Fates fates(meanwhile.groups, away_.stage.taken);
  EXPECT_FALSE(fates.reasons.contains(GapReason::late));
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
  gone_.rig.world.run_for(kDefaultPatience);
  EXPECT_LT(gone_.lag_of(next_day), 6s);
}

TEST_F(SilenceTwins, AnEncoderThatHasEndedAndOneThatHoldsFramesOfACameraThatItHasYetToOpen) {
  for (Twin* twin : {&gone_, &away_}) twin->stage.end_take();
  run_both_for(15s);
  away_.stage.taken.clear();
  away_.stage.begin_take(8s);
  away_.rig.world.run_for(3s);
  away_.heal();
  const Fates fates(away_.recorder.groups, away_.stage.taken);
  EXPECT_TRUE(fates.reasons.contains(GapReason::late));
  EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
}

}  // namespace
}  // namespace framealign::rig
