// What outputs and `finish` say once nodes have lost their disks, or a whole machine has been rolled back.
#include <gmock/gmock.h>

#include "apps/verdicts/finish_inquiry.h"
#include "show/rig.h"
#include "time/clock/era_change.h"

namespace framealign::rig {
namespace {

using testing::Contains;
using testing::HasSubstr;

class LostDisks : public testing::Test, protected Rig {
 protected:
  FinishVerdict finish(FinishTerms terms = {}, Duration patience = 15s) {
    std::vector<Address> nodes;
    nodes.reserve(seats.size());
    for (const Seat& seat : seats) nodes.push_back(seat.computer->address());
    FinishInquiry inquiry(desk_.start_process(), nodes, std::move(terms));
    world.run_until([&] { return inquiry.verdict().safety >= Safety::incomplete; }, patience);
    FinishVerdict verdict = inquiry.verdict();
    if (verdict.safety != Safety::incomplete) inquiry.publish_closures();
    EXPECT_TRUE(world.run_until([&] { return inquiry.closures_are_kept(); }, 3s));
    return verdict;
  }
  void wipe_all() {
    for (const Seat& seat : seats) {
      seat.computer->lose_power();
      seat.drive->contents() = {};
    }
    for (size_t node = 0; node < seats.size(); ++node) start_node(node);
    world.run_for(10s);
  }

  sim::Computer& desk_ = world.add_computer("desk");
};

TEST_F(LostDisks, FinishKnowsThatAMachineMayHaveDiedBeforeThem) {
  Machine& idle = on_air(add_machine("wide"));
  idle.stop_encoder();
  Machine& dead = on_air(add_machine("cam0"));
  dead.computer.lose_power();
  wipe_all();
  const FinishVerdict verdict = finish();
  EXPECT_EQ(verdict.safety, Safety::incomplete);
  EXPECT_THAT(verdict.losses, Contains(HasSubstr("lost their disks")));
  EXPECT_THAT(finish({.machines = {idle.agent_name, dead.agent_name}}).awaited, Contains(HasSubstr(dead.agent_name)));
  EXPECT_EQ(finish({.accepts_losses = true}).safety, Safety::safe);
  EXPECT_EQ(finish().safety, Safety::safe);
}

TEST_F(LostDisks, AndSoItDoesByTheKeepsakesIfNoAgentRanThroughTheWipe) {
  give_keepsakes();
  on_air(add_machine("cam0")).computer.lose_power();
  wipe_all();
  Machine& later = on_air(add_machine("wide"));
  later.stop_encoder();
  EXPECT_EQ(finish().safety, Safety::incomplete);
  EXPECT_EQ(finish({.machines = {later.agent_name}}).safety, Safety::safe);
}

// The first seat goes back, keepsake and all, to before the third was replaced. The old third starts again beside it,
// and the two are cut off from the others. They are the twins of two seats that start while the third is still down.
class RolledBackMachine : public LostDisks, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kReplacement = 3;

  RolledBackMachine() { give_keepsakes(); }

  void take_snapshot_and_replace_a_seat() {
    snapshot_ = {seats[0].drive->contents(), seats[0].keepsake->contents()};
    seats[2].computer->lose_power();
    seats[2].node.reset();
    sim::Computer& computer = world.add_computer("replacement");
    seats.push_back({&computer, &computer.add_drive(kMinRingBytes)});
    start_node(kReplacement, seats[2].computer->name());
    ASSERT_TRUE(world.run_until([&] { return seats[kReplacement].node->report().ready; }, 30s));
    world.run_for(3s);
  }
  void roll_back(bool others_restart_too) {
    for (const size_t near : {0, 2}) {
      for (const size_t far : {size_t{1}, kReplacement}) seats[near].computer->cut_off_from(*seats[far].computer);
    }
    seats[0].computer->lose_power();
    std::tie(seats[0].drive->contents(), seats[0].keepsake->contents()) = snapshot_;
    start_node(0);
    start_node(2);
    if (!others_restart_too) return;
    seats[1].computer->lose_power();
    seats[kReplacement].computer->lose_power();
    start_node(1);
    start_node(kReplacement, seats[2].computer->name());
  }
  size_t start_another_third_seat(const std::string& host) {
    sim::Computer& computer = world.add_computer(host);
    seats.push_back({&computer, &computer.add_drive(kMinRingBytes)});
    start_node(seats.size() - 1, seats[2].computer->name());
    return seats.size() - 1;
  }
  bool becomes_ready(size_t node) {
    const bool is_ready = world.run_until([&] { return seats[node].node->report().ready; }, 30s);
    world.run_for(3s);
    return is_ready;
  }
  uint32_t era_at(size_t node) const { return seats[node].node->report().view.era; }
  void keep_from(sim::Computer& computer, std::array<size_t, 2> half) {
    for (const size_t node : half) computer.cut_off_from(*seats[node].computer);
  }
  size_t conductors() const {
    return std::ranges::count_if(seats, [](const Seat& seat) { return seat.node && seat.node->leading(); });
  }

  // The two machines began at one moment, so frames of one number were captured together.
  static void expect_right_groups(const Viewer& viewer, const Machine& one, const Machine& other) {
    std::map<uint64_t, uint64_t> numbers;
    for (const Machine* machine : {&one, &other}) {
      for (uint64_t frame = 0; frame < machine->frames_handed(); ++frame)
        numbers[machine->hash_of_frame(frame)] = frame;
    }
    std::set<Position> given;
    size_t wide = 0;
    size_t repeated = 0;
    size_t disordered = 0;
    uint64_t latest = 0;
    for (const Group& group : viewer.groups) {
      for (const Frame& frame : group.frames) {
        const uint64_t number = numbers.at(frame.header.hash);
        wide += number != numbers.at(group.frames.front().header.hash) ? 1 : 0;
        repeated += given.insert(frame.header.position()).second ? 0 : 1;
        disordered += number < std::exchange(latest, number) ? 1 : 0;
      }
    }
    EXPECT_EQ(wide, 0U);
    EXPECT_EQ(repeated, 0U);
    EXPECT_EQ(disordered, 0U);
    EXPECT_GT(latest + 250, one.frames_handed());
  }
  // Each is given or named once, and one that keeps unaligned frames has them all.
  static void expect_no_loss(const Viewer& viewer, const Machine& machine, Position from) {
    std::map<Position, int> mentions;
    std::set<Position> had;
    for (const Group& group : viewer.groups) {
      for (const Frame& frame : group.unaligned) had.insert(frame.header.position());
      for (const Frame& frame : group.frames) ++mentions[*had.insert(frame.header.position()).first];
      for (const Gap& gap : group.gaps) {
        for (auto next = machine.taken.lower_bound({gap.run, gap.first_seq});
             next != machine.taken.end() && next->first <= Position{gap.run, gap.last_seq}; ++next)
          ++mentions[next->first];
      }
    }
    const auto is_amiss = [&](Position frame) {
      return frame > from && (mentions[frame] != 1 || !had.contains(frame));
    };
    EXPECT_EQ(std::ranges::count_if(machine.saved, is_amiss), 0);
    EXPECT_EQ(machine.saved.size(), machine.taken.size());
  }

  std::pair<sim::Platter, sim::Platter> snapshot_;
};
INSTANTIATE_TEST_SUITE_P(OthersRestartToo, RolledBackMachine, testing::Bool());

TEST_P(RolledBackMachine, ItsHalfIsTheTwinOfTwoSeatsThatStartWhileTheThirdIsDown) {
  const auto observed = [](const Rig& rig) {
    const NodeReport report = rig.seats[0].node->report();
    return std::tuple(report.view.members, report.view.conductor, report.view.history, report.votes.counted,
                      report.votes.unmet, report.ready);
  };
  Rig twin;
  twin.give_keepsakes();
  for (const Seat& seat : twin.seats) seat.computer->lose_power();
  twin.start_node(0);
  twin.start_node(2);
  twin.world.run_for(10s);
  take_snapshot_and_replace_a_seat();
  roll_back(GetParam());
  world.run_for(10s);
  EXPECT_EQ(conductors(), 2U);
  EXPECT_EQ(observed(*this), observed(twin));
}

TEST_P(RolledBackMachine, ASecondConductorCostsTimeButNoAnswer) {
  Machine& one = add_machine("one");
  Machine& other = add_machine("other");
  one.frame_bytes = other.frame_bytes = 200;
  on_air(one);
  on_air(other);
  const Viewer& live = add_viewer({.cameras = {"one", "other"}});
  const Viewer& complete =
      add_viewer({.cameras = {"one", "other"}, .mode = OutputMode::complete, .keep_unaligned = true});
  world.run_for(2s);
  const std::array first{one.taken.rbegin()->first, other.taken.rbegin()->first};
  take_snapshot_and_replace_a_seat();
  keep_from(one.computer, {0, 2});
  keep_from(other.computer, {1, kReplacement});
  roll_back(GetParam());
  ASSERT_TRUE(world.run_until([&] { return conductors() == 2; }, 15s));
  EXPECT_NE(finish().safety, Safety::safe);

  for (const Seat& seat : seats) seat.computer->heal();
  one.computer.heal();
  other.computer.heal();
  world.run_for(20s);
  EXPECT_EQ(conductors(), 1U);
  world.run_for(10s);
  one.stop_encoder();
  other.stop_encoder();
  const Viewer& replay = add_viewer({.cameras = {"one", "other"}, .mode = OutputMode::complete, .rewind = 80s});
  world.run_for(15s);
  for (const Viewer* viewer : {&live, &complete, &replay}) expect_right_groups(*viewer, one, other);
  expect_no_loss(complete, one, first[0]);
  expect_no_loss(complete, other, first[1]);
  EXPECT_EQ(finish({}, 40s).safety, Safety::safe);
}

// The seat that was replaced still has the time, and teaches it to the one that was rolled back.
TEST_P(RolledBackMachine, ItsHalfDoesNotGoOnWithTheOthersEra) {
  const uint32_t before = era_at(1);
  snapshot_ = {seats[0].drive->contents(), seats[0].keepsake->contents()};
  seats[2].computer->cut_off();
  world.run_for(3s);
  ASSERT_TRUE(becomes_ready(start_another_third_seat("replacement")));
  seats[2].computer->heal();
  keep_from(*seats[0].computer, {1, kReplacement});
  keep_from(*seats[2].computer, {1, kReplacement});
  seats[0].computer->lose_power();
  std::tie(seats[0].drive->contents(), seats[0].keepsake->contents()) = snapshot_;
  start_node(0);
  if (GetParam()) {
    seats[1].computer->lose_power();
    start_node(1);
  }
  world.run_for(15s);
  ASSERT_EQ(conductors(), 2U);
  EXPECT_NE(era_at(0), before);
  EXPECT_NE(instant_in_era({}, era_at(0)), instant_in_era({}, era_at(1)));
}

TEST_P(RolledBackMachine, ItsHalfDoesNotCallAShowSafeThatOnlyTheOtherKnowsOf) {
  Machine& rehearsal = add_machine("rehearsal");
  rehearsal.spool.size_limit = uint64_t{1} << 30;
  on_air(rehearsal).stop_encoder();
  bool has_stopped = false;
  rehearsal.agent->finish([&] { has_stopped = true; });
  ASSERT_TRUE(world.run_until([&] { return has_stopped; }, 20s));
  world.run_for(3s);
  rehearsal.kill_agent();
  take_snapshot_and_replace_a_seat();
  keep_from(on_air(add_machine("show")).computer, {0, 2});
  keep_from(desk_, {1, kReplacement});
  roll_back(GetParam());
  ASSERT_TRUE(world.run_until([&] { return conductors() == 2; }, 15s));
  EXPECT_THAT(finish().awaited, Contains(HasSubstr("have not heard")));
}

TEST_P(RolledBackMachine, NorDoesItBesideAnIdleMachine) {
  Machine& idle = on_air(add_machine("idle"));
  idle.stop_encoder();
  world.run_for(8s);
  take_snapshot_and_replace_a_seat();
  keep_from(on_air(add_machine("show")).computer, {0, 2});
  for (sim::Computer* computer : {&desk_, &idle.computer}) keep_from(*computer, {1, kReplacement});
  roll_back(GetParam());
  ASSERT_TRUE(world.run_until([&] { return conductors() == 2; }, 15s));
  EXPECT_THAT(finish({}, 30s).awaited, testing::ElementsAre(HasSubstr("have not heard")));
}

}  // namespace
}  // namespace framealign::rig
