#include <gtest/gtest.h>

#include "show/encoder.h"

// What a recorder does about a machine that may have frames in its spool, once another agent has come.
namespace framealign::rig {
namespace {

class Successor : public testing::Test {
 protected:
  Successor() {
    machine.spool.size_limit = uint64_t{4} << 30;
    stage.begin_take();
    rig.world.run_for(2s);
    recorder = &record(false);
    keeper = &record(true);
    stage.taken.clear();
  }

  Viewer& record(bool keep_unaligned) {
    Viewer& viewer = rig.add_viewer(
        {.cameras = {"healthy", "stage"}, .mode = OutputMode::complete, .keep_unaligned = keep_unaligned});
    rig.world.run_for(3s);
    return viewer;
  }

  void die_with_a_backlog() {
    machine.computer.cut_off();
    rig.world.run_for(12s);
    stage.hang();
    rig.world.run_for(3s);
    machine.kill_agent();
  }

  void crash() {
    machine.kill_agent();
    stage.hang();
    rig.world.run_for(1s);
  }

  void move_to_spare() {
    stand_in.begin_take();
    rig.world.run_for(8s);
  }

  void come_back() {
    machine.computer.heal();
    machine.start_agent();
    rig.world.run_for(20s);
  }

  void restart_nodes_in_turn(bool wiped = false) {
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      rig.seats[seat].computer->lose_power();
      if (wiped) rig.seats[seat].drive->contents() = {};
      rig.start_node(seat);
      ASSERT_TRUE(rig.world.run_until([&] { return rig.seats[seat].node->report().ready; }, 30s));
      rig.world.run_for(1s);
    }
  }

  bool keeps_up(const Viewer& viewer) const {
    const auto frame = std::prev(healthy.taken.end(), 6 * Encoder::kFramesPerSecond);
    return viewer.got(frame->first, frame->second);
  }

  void expect_both_to_keep_up() const {
    EXPECT_TRUE(keeps_up(*recorder));
    EXPECT_TRUE(keeps_up(*keeper));
  }

  void expect_the_backlog_recorded() const {
    ASSERT_GT(stage.taken.size(), 500);
    for (const Viewer* each : {recorder, keeper})
      EXPECT_EQ(Fates(each->groups, stage.taken).released, stage.taken.size());
    expect_both_to_keep_up();
  }

  Rig rig{uint64_t{4} << 30};
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Machine& spare = rig.on_air(rig.add_machine("spare"));
  Encoder stage{machine, "stage"};
  Encoder stand_in{spare, "stage"};
  Viewer* recorder = nullptr;
  Viewer* keeper = nullptr;
};

TEST_F(Successor, NodesThatRestartRememberADisplacedMachine) {
  die_with_a_backlog();
  move_to_spare();
  restart_nodes_in_turn();
  rig.world.run_for(15s);
  come_back();
  expect_the_backlog_recorded();
}

TEST_F(Successor, NodesThatRestartBeforeTheSpareBeginsKnowWhomItDisplaces) {
  die_with_a_backlog();
  restart_nodes_in_turn();
  move_to_spare();
  rig.world.run_for(15s);
  come_back();
  expect_the_backlog_recorded();
}

TEST_F(Successor, NodesThatAreWipedInTurnLearnOfItFromTheOthers) {
  die_with_a_backlog();
  move_to_spare();
  restart_nodes_in_turn(true);
  rig.world.run_for(15s);
  come_back();
  expect_the_backlog_recorded();
}

TEST_F(Successor, ASpareUnderTheMachinesNameDoesNotAnswerForItsSpool) {
  spare.kill_agent();
  die_with_a_backlog();
  spare.agent_name = machine.agent_name;
  spare.start_agent();
  rig.world.run_for(3s);
  move_to_spare();
  come_back();
  expect_the_backlog_recorded();
}

// A known issue: a camera has one place in its log, and the spare's frames lie behind these.
TEST_F(Successor, ACloneAtItsAddressDoesNotSayGoodbyeForAnAgentThatIsHeard) {
  sim::Process& process = machine.computer.start_process();
  AgentOptions options{machine.agent_name, {rig.seats[0].computer->address()}, {"clone.sock"}};
  options.spools = {SpoolSource::of(process.open(machine.computer.add_drive(Disk::kBlockBytes)))};
  const std::unique_ptr<Agent> clone = Agent::start(process, options).value();
  rig.world.run_for(5s);
  machine.computer.cut_off({[&](const sim::Computer& other) { return &other != &machine.computer; }});
  rig.world.run_for(15s);
  machine.computer.heal();
  rig.world.run_for(10s);
  stage.end_take();
  rig.world.run_for(10s);
  expect_the_backlog_recorded();
}

TEST_F(Successor, ADisplacedMachineThatIsBackWithNothingHoldsUpNobody) {
  crash();
  move_to_spare();
  ASSERT_FALSE(keeps_up(*recorder));
  come_back();
  expect_both_to_keep_up();
}

TEST_F(Successor, NorDoesItAtANodeThatWasDownWhileItCalled) {
  crash();
  move_to_spare();
  recorder->computer.cut_off();
  rig.seats[1].computer->lose_power();
  come_back();
  machine.computer.lose_power();
  rig.start_node(1);
  rig.world.run_for(5s);
  recorder->computer.heal();
  rig.world.run_for(20s);
  expect_both_to_keep_up();
}

// The spare stands for the same disk, or a snapshot of the machine, at another address.
class MovedAgent : public Successor {
 protected:
  MovedAgent() {
    stage.end_take();
    rig.world.run_for(2s);
    machine.kill_agent();
    machine.start_agent();
    rig.world.run_for(5s);
    stage.begin_take();
    rig.world.run_for(8s);
    stage.taken.clear();
  }

  void start_there() {
    spare.kill_agent();
    spare.agent_name = machine.agent_name;
    spare.start_agent();
    rig.world.run_for(3s);
  }
};

TEST_F(MovedAgent, AMachineThatIsBackUnderANewAddressWithNothingHoldsUpNobody) {
  crash();
  spare.agent->finish([] {});
  rig.world.run_for(2s);
  spare.spool.contents().side_files = machine.spool.contents().side_files;
  start_there();
  move_to_spare();
  rig.world.run_for(12s);
  expect_both_to_keep_up();
}

TEST_F(MovedAgent, NorDoesOneWhoseFirstAgentThereReachedNoNode) {
  crash();
  spare.agent->finish([] {});
  rig.world.run_for(2s);
  spare.spool.contents().side_files = machine.spool.contents().side_files;
  spare.computer.cut_off();
  start_there();
  spare.kill_agent();
  spare.computer.heal();
  spare.start_agent();
  move_to_spare();
  rig.world.run_for(12s);
  expect_both_to_keep_up();
}

TEST_F(MovedAgent, NorDoesOneThatIsBackBeforeItsOldLinksHaveEnded) {
  machine.computer.cut_off();
  machine.kill_agent();
  stage.hang();
  rig.world.run_for(900ms);
  come_back();
  expect_both_to_keep_up();
}

TEST_F(MovedAgent, ASnapshotOfItDoesNotAnswerForItEvenAfterACutOfBoth) {
  start_there();
  spare.computer.cut_off();
  die_with_a_backlog();
  spare.computer.heal();
  rig.world.run_for(5s);
  move_to_spare();
  come_back();
  expect_the_backlog_recorded();
}

// Its next take may have begun unheard, so they wait for that until their patience is over.
class MissedRelease : public Successor {
 protected:
  void end_take_and_switch_off() {
    rig.world.run_for(2s);
    stage.end_take();
    rig.world.run_for(3s);
    machine.computer.lose_power();
  }

  void expect_the_next_take_recorded() {
    rig.world.run_for(5s);
    move_to_spare();
    const std::vector<Position> next_take = stand_in.taken;
    rig.world.run_for(kDefaultPatience);
    for (const Viewer* each : {recorder, keeper}) EXPECT_EQ(Fates(each->groups, next_take).released, next_take.size());
  }
};

TEST_F(MissedRelease, ANodeThatWasDownLearnsOfItFromTheOthers) {
  rig.seats[2].computer->lose_power();
  end_take_and_switch_off();
  rig.start_node(2);
  expect_the_next_take_recorded();
}

TEST_F(MissedRelease, SoDoesOneThatWasCutOff) {
  rig.seats[2].computer->cut_off();
  end_take_and_switch_off();
  rig.seats[2].computer->heal();
  expect_the_next_take_recorded();
}

TEST_F(Successor, AnAgentThatIsBackWithoutItsCameraHoldsUpNobody) {
  crash();
  come_back();
  expect_both_to_keep_up();
}

TEST_F(Successor, NorDoesOneThatRestartedInACutJustAfterATake) {
  stage.end_take();
  rig.world.run_for(500ms);
  machine.computer.cut_off();
  rig.world.run_for(10s);
  machine.computer.lose_power();  // or its kernel would still deliver the Release
  machine.agent.reset();
  machine.computer.restore_power();
  come_back();
  expect_both_to_keep_up();
}

TEST_F(Successor, TheFramesOfAMachineThatWentOnBesideItsSpareAreSuperseded) {
  machine.computer.cut_off();
  rig.world.run_for(6s);
  move_to_spare();
  const std::vector<Position> spares = stand_in.taken;
  const std::vector<Position> firsts = stage.taken;
  machine.computer.heal();
  rig.world.run_for(20s);
  for (const Viewer* each : {recorder, keeper}) {
    const Fates fates(each->groups, firsts);
    EXPECT_EQ(fates.reasons, std::set{GapReason::superseded});
    EXPECT_EQ(fates.unmentioned + fates.repeated, 0);
    EXPECT_GT(fates.released, 5 * Encoder::kFramesPerSecond);
    EXPECT_EQ(Fates(each->groups, spares).released, spares.size());
  }
}

TEST_F(Successor, WithNoSpareItPassesTheMachineAndCanStillGetItsBacklog) {
  die_with_a_backlog();
  rig.world.run_for(kDefaultPatience);
  EXPECT_TRUE(keeps_up(*keeper));
  keeper->computer.lose_power();
  come_back();
  const Viewer& resumed =
      rig.add_viewer({.mode = OutputMode::complete, .keep_unaligned = true, .cursor = keeper->output->cursor()});
  rig.world.run_for(10s);
  const Fates before(keeper->groups, stage.taken);
  const Fates after(resumed.groups, stage.taken);
  EXPECT_EQ(before.released + after.released + after.unaligned, stage.taken.size());
}

}  // namespace
}  // namespace framealign::rig
