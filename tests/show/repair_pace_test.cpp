// Repair takes the room that the show leaves, begins with what a recording lacks, and says when it will be done.
#include <gtest/gtest.h>

#include <algorithm>

#include "cluster/links/placement.h"
#include "ledger/reading.h"

namespace framealign::rig {
namespace {

class RepairPaceTest : public testing::Test, protected Rig {
 protected:
  static constexpr double kShowMbps = 1000;

  RepairPaceTest() : Rig(uint64_t{8} << 30) {
    machine_.frame_bytes = static_cast<size_t>(kShowMbps * 1e6 / 8 / 50);
    on_air(machine_);
    const View view = seats[0].node->report().view;
    const std::vector<const Member*> ranked = rank_members(view, "camera");
    wiped_ = ranked[0]->name[0] - 'a';
    holder_ = ranked[1]->name[0] - 'a';
  }

  void wipe() {
    seats[wiped_].computer->lose_power();
    seats[wiped_].drive->contents() = {};
    start_node(wiped_);
    const uint64_t before = repaired();
    ASSERT_TRUE(world.run_until([&] { return repaired() > before; }, 10s));
  }
  uint64_t repaired() { return world.count_of("frame_repaired"); }
  StoreReport holder() const { return seats[holder_].node->report().store; }

  double mbps_of_repair() {
    world.run_for(500ms);
    const uint64_t before = repaired();
    world.run_for(2s);
    return static_cast<double>((repaired() - before) * machine_.frame_bytes) * 8 / 2e6;
  }

  Machine& machine_ = add_machine();
  size_t wiped_ = 0;
  size_t holder_ = 0;
};

TEST_F(RepairPaceTest, ItTakesMostOfWhatALinkHasToSpare) {
  constexpr double kLinkMbps = 7000;
  for (Seat& seat : seats) seat.computer->up.mbps = seat.computer->down.mbps = kLinkMbps;
  world.run_for(20s);
  wipe();
  EXPECT_GT(mbps_of_repair(), 0.7 * (kLinkMbps - kShowMbps));
}

TEST_F(RepairPaceTest, ItTakesMostOfWhatADiskHasToSpare) {
  constexpr double kDiskMbps = 7000;
  for (Seat& seat : seats) seat.drive->set_write_mbps(kDiskMbps);
  world.run_for(20s);
  wipe();
  EXPECT_GT(mbps_of_repair(), 0.7 * (kDiskMbps - kShowMbps));
}

TEST_F(RepairPaceTest, ItsTimeLeftIsRightToWithinAFifth) {
  for (Seat& seat : seats) seat.drive->set_write_mbps(2.5 * kShowMbps);
  world.run_for(20s);
  EXPECT_EQ(holder().repair_time_left, 0ns);
  wipe();
  world.run_for(2500ms);
  const double said = to_seconds(holder().repair_time_left);
  const TrueTime said_at = world.now();
  while (holder().single_copy_frames > 0 && world.now() < said_at + 1min) world.run_for(100ms);
  const double took = to_seconds(world.now() - said_at);
  EXPECT_GT(took, 5);
  EXPECT_NEAR(said, took, took / 5);
  EXPECT_EQ(holder().repair_time_left, 0ns);
}

TEST_F(RepairPaceTest, FramesThatAHoldLacksGoBeforeNewerOnes) {
  machine_.frame_bytes = 20'000;
  const auto& recorder = add_viewer({.cameras = {"camera"}, .mode = OutputMode::complete});
  world.run_for(3s);
  recorder.output->set_resumes(Resumes::always);
  world.run_for(1s);
  recorder.computer.cut_off();
  world.run_for(5s);
  const Position lacked = machine_.saved.back();
  machine_.stop_encoder();
  Machine& other = add_machine("other");
  other.frame_bytes = 200'000;
  for (const char* camera : {"second", "third", "fourth"}) other.add_camera(camera);
  on_air(other);
  world.run_for(10s);
  other.stop_encoder();
  world.run_for(4s);
  for (Seat& seat : seats) seat.computer->up.mbps = 100;
  wipe();
  world.run_for(2s);
  EXPECT_GT(holder().single_copy_frames, 200U);

  Reading reading(*this, "reader");
  seats[holder_].computer->lose_power();
  reading.list({{"camera"}});
  EXPECT_EQ(reading.standing_of("camera", lacked), Standing::held);
}

}  // namespace
}  // namespace framealign::rig
