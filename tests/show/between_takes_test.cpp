#include <gtest/gtest.h>

#include "show/encoder.h"

// What an output may conclude while a camera has no run open.
namespace framealign::rig {
namespace {

class BetweenTakes : public testing::Test {
 protected:
  void take(Encoder& encoder) {
    encoder.begin_take();
    rig.world.run_for(2s);
    encoder.end_take();
    rig.world.run_for(3s);
  }

  // Returns the frames of a take that has left the history. A later take is still there.
  std::vector<Position> expire_a_take() {
    take(stage);
    std::vector<Position> expired = stage.taken;
    for (const char* camera : {"1", "2", "3", "4", "5", "6", "7", "8"}) machine.add_camera(camera);
    rig.world.run_for(70s);
    take(stage);
    return expired;
  }

  const Viewer& replay_everything() {
    const Viewer& replay = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete, .start = began});
    rig.world.run_for(15s);
    return replay;
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  Encoder stage{machine, "stage"};
  ClusterTime began = rig.seats.front().node->cluster_now().value_or(ClockReading{}).estimate - 100ms;
};

// A slow encoder may have begun a take 2 s before the cut, of which the recorder then hears nothing.
TEST_F(BetweenTakes, ARecorderThatIsCutOffStopsWhereItLastHeardTheStores) {
  Viewer& recorder = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
  rig.world.run_for(8s);
  recorder.computer.cut_off();
  rig.world.run_for(100ms);
  const ClusterTime cut = rig.seats.front().node->cluster_now().value_or(ClockReading{}).estimate;
  rig.world.run_for(8s);
  EXPECT_LT(recorder.groups.back().instant, cut - 4s);
}

TEST_F(BetweenTakes, TakesThatHaveLeftTheHistoryAreCalledExpired) {
  const std::vector<Position> expired = expire_a_take();
  const Fates fates(replay_everything().groups, expired);
  EXPECT_EQ(fates.reasons, std::set{GapReason::expired});
  EXPECT_EQ(fates.blanket_gaps, 0);
}

TEST_F(BetweenTakes, ThoseThatRestartedStoresHaveForgottenAreStillNamed) {
  const std::vector<Position> expired = expire_a_take();
  for (size_t seat = 0; seat < rig.seats.size(); ++seat) {
    rig.seats[seat].computer->lose_power();
    rig.start_node(seat);
    rig.world.run_for(5s);
  }
  const Fates fates(replay_everything().groups, expired);
  EXPECT_EQ(fates.only_named, expired.size());
  EXPECT_EQ(fates.reasons, std::set{GapReason::expired});
  EXPECT_EQ(fates.blanket_gaps, 0);
}

TEST_F(BetweenTakes, ACameraThatIsDroppedWhileADelayIsChosenStaysDropped) {
  machine.add_camera("dropped");
  rig.world.run_for(3s);
  const Viewer& live = rig.add_viewer({.cameras = {"camera", "dropped"}, .auto_delay = true});
  ASSERT_TRUE(rig.world.run_until([&] { return !live.output->cursor().empty(); }, 5s));
  rig.world.run_for(300ms);
  live.output->drop_camera("dropped");
  rig.world.run_for(3s);
  ASSERT_FALSE(live.groups.empty());
  for (const Group& group : live.groups) EXPECT_EQ(std::ranges::count(group.added, "dropped", &Camera::name), 0);
}

}  // namespace
}  // namespace framealign::rig
