#include <gtest/gtest.h>

#include "show/encoder.h"

// A replay of a time in which a camera was idle has no gap for that camera's earlier take, whatever became of it.
namespace framealign::rig {
namespace {

enum class Ending : uint8_t { closed, agent_killed, killed_with_the_nodes, killed_for_good };
enum class Fate : uint8_t { overwritten, overwritten_and_restarted, wiped, restarted };

class IdleReplay : public testing::Test {
 protected:
  void end_take(Ending ending) {
    if (ending == Ending::closed) return stage.end_take();
    machine.kill_agent();
    if (ending == Ending::killed_for_good) return;
    if (ending != Ending::agent_killed) restart_nodes(false);
    rig.world.run_for(3s);
    machine.start_agent();
  }

  void turn_the_rings() {
    healthy.frame_bytes = 400'000;
    for (const char* name : {"a", "b", "c"}) healthy.add_camera(name);
    rig.world.run_for(25s);
    healthy.frame_bytes = 1000;
  }

  void restart_nodes(bool wiped) {
    for (const Rig::Seat& seat : rig.seats) seat.computer->lose_power();
    for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
      if (wiped) rig.seats[seat].drive->contents() = {};
      rig.start_node(seat);
    }
  }

  void expect_no_gap(Ending ending, Fate fate, Duration since_restart, Duration rewind) {
    machine.spool.size_limit = uint64_t{4} << 30;
    stage.begin_take();
    rig.world.run_for(5s);
    end_take(ending);
    rig.world.run_for(40s);
    if (fate == Fate::overwritten || fate == Fate::overwritten_and_restarted) turn_the_rings();
    if (fate != Fate::overwritten) restart_nodes(fate == Fate::wiped);
    rig.world.run_for(since_restart);
    const Viewer& replay = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .rewind = rewind});
    rig.world.run_for(ending == Ending::killed_for_good ? kDefaultPatience + 30s : 20s);
    ASSERT_FALSE(replay.groups.empty());
    EXPECT_GT(replay.groups.back().instant, rig.seats[0].node->report().now - 8s);
    for (const Group& group : replay.groups) {
      for (const Gap& gap : group.gaps) ADD_FAILURE() << name_of(gap.reason) << " from " << gap.first_seq;
    }
  }

  Rig rig{uint64_t{512} << 20};
  Machine& healthy = rig.on_air(rig.add_machine("healthy"));
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage"};
};

class IdleReplayAfter : public IdleReplay, public testing::WithParamInterface<std::tuple<Ending, Fate>> {};

TEST_P(IdleReplayAfter, HasNoGap) { expect_no_gap(std::get<Ending>(GetParam()), std::get<Fate>(GetParam()), 15s, 40s); }

INSTANTIATE_TEST_SUITE_P(, IdleReplayAfter,
                         testing::Combine(testing::Values(Ending::closed, Ending::agent_killed,
                                                          Ending::killed_with_the_nodes),
                                          testing::Values(Fate::overwritten, Fate::overwritten_and_restarted,
                                                          Fate::wiped, Fate::restarted)));

TEST_F(IdleReplay, HasNoGapForADeadMachineAfterARestartOfAllNodes) {
  expect_no_gap(Ending::killed_for_good, Fate::overwritten_and_restarted, 0s, 40s);
}

}  // namespace
}  // namespace framealign::rig
