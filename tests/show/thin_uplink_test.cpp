#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "agent/uplink/timing.h"
#include "show/encoder.h"

namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kCameraMbps = 8;
constexpr size_t kFramesPerSecond = 50;

// Four cameras on one machine, and a live output of them all.
class ThinUplink : public testing::Test {
 protected:
  ThinUplink() {
    for (const std::string& camera : std::span(cameras).subspan(1)) machine.add_camera(camera);
    machine.spool.size_limit = uint64_t{4} << 30;
    rig.world.run_for(3s);
    live = &rig.add_viewer({.cameras = cameras});
    recorder = &rig.add_viewer({.cameras = cameras, .mode = OutputMode::complete});
    rig.world.run_for(3s);
  }

  void give_room_for(double copies) { machine.computer.up.mbps = copies * 4 * kCameraMbps; }

  // The cameras that lose no live frame in that time.
  std::vector<std::string> unbroken_for(std::chrono::seconds length) {
    const size_t first_group = live->groups.size();
    rig.world.run_for(length);
    std::map<std::string, size_t> frames;
    for (const Group& group : std::span(live->groups).subspan(first_group)) {
      for (const auto& frame : group.frames) ++frames[frame.camera->name];
    }
    std::vector<std::string> unbroken;
    for (const auto& [camera, count] : frames) {
      if (count + 1 >= kFramesPerSecond * length.count()) unbroken.push_back(camera);
    }
    return unbroken;
  }

  double copies_sent_in(Duration length) {
    const uint64_t before = machine.computer.sent.bytes;
    rig.world.run_for(length);
    return static_cast<double>(machine.computer.sent.bytes - before) * 8e-6 / to_seconds(length) / (4 * kCameraMbps);
  }

  size_t unacknowledged() const { return machine.taken.size() - machine.saved.size(); }

  const std::vector<std::string> cameras{"a", "b", "c", "d"};
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("a"));
  const Viewer* live = nullptr;
  const Viewer* recorder = nullptr;
};

TEST_F(ThinUplink, WithRoomForOneCopyNoFrameIsLostAndTwoAreSentAgainLater) {
  EXPECT_NEAR(copies_sent_in(5s), 2, 0.1);
  give_room_for(1.2);
  EXPECT_EQ(unbroken_for(120s), cameras);
  EXPECT_LT(unacknowledged(), kFramesPerSecond);
  EXPECT_EQ(machine.spool.size(), Disk::kBlockBytes);
  give_room_for(10);
  rig.world.run_for(65s);
  EXPECT_NEAR(copies_sent_in(5s), 2, 0.1);
}

// The bursts keep step with the agent's ticks, so at some phase every tick finds one in the sockets.
class BurstyUplink : public ThinUplink, public testing::WithParamInterface<int> {};

TEST_P(BurstyUplink, BurstsThatDrainAreNoShortage) {
  give_room_for(1.2);
  ASSERT_TRUE(rig.world.run_until([&] { return machine.agent->uplink_report().one_copy; }, 2s));
  give_room_for(9);  // three times all its cameras
  Encoder encoder(machine, "bursty", {.frame_bytes = 160'000});
  encoder.begin_take();
  rig.world.run_for(500ms + GetParam() * uplink::kTick / 5);
  int ticks_with_one_copy = 0;
  for (Duration done{}; done < 10s; done += uplink::kTick) {
    encoder.hang();
    rig.world.run_for(uplink::kTick - 1ms);
    encoder.recover();
    rig.world.run_for(1ms);
    ticks_with_one_copy += done > 5s && machine.agent->uplink_report().one_copy ? 1 : 0;
  }
  EXPECT_GT(encoder.saved, 450);
  EXPECT_EQ(ticks_with_one_copy, 0);
}

INSTANTIATE_TEST_SUITE_P(Phases, BurstyUplink, testing::Range(0, 5));

TEST_F(ThinUplink, AnAcknowledgementStillNeedsTwoDisks) {
  give_room_for(1.5);
  rig.world.run_for(10s);
  rig.seats[1].drive->full = rig.seats[2].drive->full = true;
  rig.world.run_for(300ms);
  const size_t saved = machine.saved.size();
  rig.world.run_for(5s);
  EXPECT_EQ(machine.saved.size(), saved);
  rig.seats[1].drive->full = rig.seats[2].drive->full = false;
  rig.world.run_for(40s);
  EXPECT_LT(unacknowledged(), kFramesPerSecond);
}

TEST_F(ThinUplink, EachNodesDeathCostsNoFrame) {
  give_room_for(1.5);
  rig.world.run_for(20s);
  for (size_t node = 0; node < rig.seats.size(); ++node) {
    rig.seats[node].computer->lose_power();
    EXPECT_EQ(unbroken_for(10s), cameras) << node;
    EXPECT_LT(unacknowledged(), kFramesPerSecond);
    rig.start_node(node);
    EXPECT_EQ(unbroken_for(15s), cameras) << node;
  }
}

TEST_F(ThinUplink, NodesThatCannotReachEachOtherGetTheirCopiesFromTheAgent) {
  give_room_for(1.9);
  rig.world.run_for(20s);
  rig.seats[0].computer->cut_off_from(*rig.seats[1].computer);
  rig.seats[0].computer->cut_off_from(*rig.seats[2].computer);
  EXPECT_EQ(unbroken_for(20s), cameras);
  EXPECT_LT(unacknowledged(), 5 * kFramesPerSecond);
}

TEST_F(ThinUplink, WithRoomForLessTheSameCamerasStayLiveAndTheOthersAreRecordedLater) {
  give_room_for(0.65);
  rig.world.run_for(4s);
  EXPECT_THAT(unbroken_for(30s), ElementsAre("a", "b"));
  std::string problem;
  for (const Rig::Seat& seat : rig.seats) {
    for (const AgentReport& agent : seat.node->report().agents) problem = agent.uplink.problem;
  }
  EXPECT_THAT(problem, HasSubstr("not live: c, d"));

  give_room_for(1.6);
  rig.world.run_for(4s);
  EXPECT_EQ(unbroken_for(40s), cameras);
  EXPECT_LT(machine.agent->uplink_report().unsaved_frames, kFramesPerSecond);
  EXPECT_EQ(recorder->gapped(GapReason::late) + recorder->gapped(GapReason::lost), 0);
}

TEST_F(ThinUplink, AnOutageOfHalfASecondLeavesNoCameraOut) {
  give_room_for(1.5);
  rig.world.run_for(20s);
  for (int outage = 0; outage < 5; ++outage) {
    machine.computer.cut_off();
    rig.world.run_for(500ms);
    machine.computer.heal();
    EXPECT_EQ(unbroken_for(6s), cameras);
    rig.world.run_for(310ms);
  }
}

}  // namespace
}  // namespace framealign::rig
