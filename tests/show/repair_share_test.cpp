// A disk or a host that is only slow to answer is not full, so frames with one copy still get their second.
#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

class RepairShare : public testing::Test, protected Rig {
 protected:
  static constexpr size_t kFramesPerSecond = 50;

  RepairShare() : Rig(uint64_t{8} << 30) {}

  void slow_down_disks(Duration sync, Duration read) {
    for (Seat& seat : seats) {
      seat.drive->write_latency = sync;
      seat.drive->read_latency = read;
    }
  }

  void wipe_a_holder_after(Duration show, size_t megabytes_per_second) {
    Machine& machine = add_machine();
    machine.frame_bytes = megabytes_per_second * 1'000'000 / kFramesPerSecond;
    on_air(machine);
    world.run_for(show);
    wiped_ = seats[0].node->report().store.cameras > 0 ? 0 : 1;
    seats[wiped_].computer->lose_power();
    seats[wiped_].drive->contents() = {};
    start_node(wiped_);
  }

  bool is_refilled() const { return seats[wiped_].node->report().ready; }
  bool is_refilled_within(Duration limit) {
    for (Duration passed{}; passed < limit && !is_refilled(); passed += 100ms) world.run_for(100ms);
    return is_refilled();
  }

  // Each node runs for about 15 ms, and then stands for as long.
  void steal_time_for(Duration span) {
    Random random(1);
    for (Duration passed{}; passed < span; passed += 1ms) {
      for (const Seat& seat : seats) {
        if (random.next() % 15 != 0) continue;
        seat.process->state() == sim::RunState::running ? seat.process->pause() : seat.process->resume();
      }
      world.run_for(1ms);
    }
  }

  size_t wiped_ = 0;
};

TEST_F(RepairShare, DisksThatTake120MsToSyncAreRefilledAsFastAsTheShowFilledThem) {
  slow_down_disks(120ms, 30ms);
  wipe_a_holder_after(20s, 10);
  EXPECT_TRUE(is_refilled_within(20s));
}

TEST_F(RepairShare, SoAreOnesThatAreCalledTooSlowAndYetKeepUp) {
  slow_down_disks(300ms, 1ms);
  wipe_a_holder_after(20s, 10);
  EXPECT_TRUE(is_refilled_within(20s));
}

TEST_F(RepairShare, AHeavyShowThatKeepsADiskSyncingLeavesRepairItsTurns) {
  slow_down_disks(120ms, 1ms);
  wipe_a_holder_after(12s, 50);
  EXPECT_TRUE(is_refilled_within(50s));
}

TEST_F(RepairShare, NodesThatHaveTheirCoresForHalfOfTheTimeAreRefilled) {
  slow_down_disks(1ms, 30ms);
  wipe_a_holder_after(12s, 50);
  steal_time_for(20s);
  EXPECT_TRUE(is_refilled());
}

}  // namespace
}  // namespace framealign::rig
