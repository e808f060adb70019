#include <gtest/gtest.h>

#include "playout/output/cursor.h"
#include "show/encoder.h"
#include "show/gateways.h"

// How a complete output begins, and how it adds and drops cameras.
namespace framealign::rig {
namespace {

constexpr auto kComplete = OutputMode::complete;

class CompleteOutput : public testing::Test {
 protected:
  ClusterTime now() const { return rig.seats.front().node->cluster_now().value_or(ClockReading{}).estimate; }

  static const Group* first_with(const Viewer& viewer, std::vector<const Camera*> Group::* list,
                                 const std::string& camera) {
    const auto found = std::ranges::find_if(
        viewer.groups, [&](const Group& group) { return std::ranges::count(group.*list, camera, &Camera::name) > 0; });
    return found == viewer.groups.end() ? nullptr : &*found;
  }

  static void expect_whole_start(const Viewer& viewer, const std::string& camera) {
    const Group* first = first_with(viewer, &Group::added, camera);
    ASSERT_NE(first, nullptr);
    std::vector<EntryHeader> lead_in;
    for (const Frame& frame : first->to_decode) {
      if (frame.camera->name == camera) lead_in.push_back(frame.header);
    }
    ASSERT_FALSE(lead_in.empty());
    EXPECT_TRUE(lead_in.front().key);
    EXPECT_EQ(lead_in.back().index - lead_in.front().index + 1, lead_in.size());
    EXPECT_EQ(viewer.gapped(GapReason::awaiting_keyframe), 0);
    EXPECT_GT(viewer.frames(), 100);
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(CompleteOutput, StartsDeepInsideALongGop) {
  Encoder encoder(machine, "long", {.gop = 1000, .b_frames = 2});
  encoder.begin_take();
  rig.world.run_for(19s);
  const Viewer& replay =
      rig.add_viewer({.cameras = {"long"}, .mode = kComplete, .rewind = 3s, .instant_picture = true});
  rig.world.run_for(3s);
  expect_whole_start(replay, "long");
}

TEST_F(CompleteOutput, StartsOver1200FramesInsideAGop) {
  Encoder encoder(machine, "long", {.gop = 2000});
  encoder.begin_take();
  rig.world.run_for(30s);
  const Viewer& replay =
      rig.add_viewer({.cameras = {"long"}, .mode = kComplete, .rewind = 3s, .instant_picture = true});
  rig.world.run_for(3s);
  expect_whole_start(replay, "long");
}

TEST_F(CompleteOutput, AddsACameraDeepInsideALongGop) {
  Encoder encoder(machine, "long", {.gop = 1000});
  encoder.begin_take();
  const Viewer& recorder = rig.add_viewer({.mode = kComplete, .instant_picture = true});
  rig.world.run_for(15s);
  ASSERT_TRUE(recorder.output->add_camera("long"));
  rig.world.run_for(3s);
  expect_whole_start(recorder, "long");
  EXPECT_GT(recorder.groups.back().instant, now() - 1s);
}

TEST(LargeGroup, AGatewaySendsMoreThanALinkMayQueue) {
  Rig rig(uint64_t{4} << 30);
  Encoder encoder(rig.on_air(rig.add_machine()), "long", {.gop = 1200, .frame_bytes = 250'000});
  encoder.begin_take();
  rig.world.run_for(23s);
  GatewaySite site(rig, "gateway");
  site.computer.set_link_mbps(1000);
  const Viewer& replay =
      add_plain_viewer(rig, {.cameras = {"long"}, .mode = kComplete, .instant_picture = true}, {site.address()});
  rig.world.run_for(12s);
  ASSERT_GT(replay.frames(), 100);
  EXPECT_GT(replay.groups.front().to_decode.size(), 1100);
  EXPECT_EQ(rig.world.count_of("link_refused"), 0);
}

TEST_F(CompleteOutput, StartsWhileRepairCopiesOldFrames) {
  for (const char* camera : {"1", "2", "3", "4", "5", "6"}) machine.add_camera(camera);
  rig.world.run_for(20s);
  rig.seats[1].computer->lose_power();
  std::vector<const Viewer*> recorders;
  for (int started = 0; started < 6; ++started) {
    rig.world.run_for(1s);
    recorders.push_back(&rig.add_viewer(
        {.cameras = {"1", "2", "3", "4", "5", "6", "absent"}, .mode = kComplete, .instant_picture = true}));
  }
  rig.world.run_for(12s);
  for (const Viewer* recorder : recorders) {
    ASSERT_GT(recorder->frames(), 100);
    EXPECT_LE(recorder->groups.front().to_decode.size(), 6 * 26);
  }
}

TEST_F(CompleteOutput, KeepsALateCamerasFirstGopWhileANodeStalls) {
  Encoder encoder(machine, "late", {.gop = 52, .b_frames = 2, .buffering = 2s});
  encoder.begin_take();
  rig.world.run_for(8s);
  for (int start = 0; start < 240; ++start) {
    Viewer& replay = rig.add_viewer({.cameras = {"camera", "late"},
                                     .mode = kComplete,
                                     .rewind = 500ms + start % 7 * 600ms,
                                     .instant_picture = true});
    rig.world.run_for(start % 40 * 400us);
    sim::Computer& node = *rig.seats[start % rig.seats.size()].computer;
    node.cut_off();
    rig.world.run_for(100ms + start % 11 * 150ms);
    node.heal();
    rig.world.run_for(4s);
    SCOPED_TRACE(start);
    expect_whole_start(replay, "late");
    replay.output.reset();
  }
}

TEST_F(CompleteOutput, StartsWithTheFrameWhoseInstantItIsGiven) {
  const Viewer& live = rig.add_viewer({});
  rig.world.run_for(8s);
  for (const Group& group : live.groups) {
    if (group.frames.empty() || !group.frames.front().header.key) continue;
    const Frame mark = group.frames.front();
    // The frame before the mark then comes by itself.
    Viewer& replay = rig.add_viewer({.mode = kComplete, .start = mark.header.instant});
    replay.computer.set_link_mbps(50);
    rig.world.run_for(1s);
    EXPECT_TRUE(replay.got(mark.header.position(), mark.header.hash));
    EXPECT_EQ(replay.late_marks(), 0);
    if (mark.header.index > 300) break;
  }
}

TEST_F(CompleteOutput, CountsItsStartFromWhenItWasOpened) {
  rig.world.run_for(6s);
  for (const Duration rewind : {Duration(0s), Duration(5s)}) {
    const ClusterTime opened = now();
    Viewer& viewer = rig.add_viewer({.mode = kComplete, .rewind = rewind});
    viewer.computer.cut_off();
    rig.world.run_for(6s);
    viewer.computer.heal();
    rig.world.run_for(4s);
    ASSERT_FALSE(viewer.groups.empty());
    EXPECT_LT(abs(viewer.groups.front().instant - (opened - rewind)), 50ms);
  }
}

TEST_F(CompleteOutput, DropsTheCameraOfADeadMachine) {
  Machine& doomed = rig.add_machine("other");
  Encoder encoder(doomed, "doomed", {.b_frames = 2});
  encoder.begin_take();
  rig.world.run_for(3s);
  const Viewer& recorder = rig.add_viewer({.cameras = {"camera", "doomed"}, .mode = kComplete});
  rig.world.run_for(3s);
  doomed.computer.lose_power();
  rig.world.run_for(10s);
  recorder.output->drop_camera("doomed");
  rig.world.run_for(2s);
  EXPECT_NE(first_with(recorder, &Group::dropped, "doomed"), nullptr);
  EXPECT_GT(recorder.groups.back().instant, now() - 1s);
}

TEST_F(CompleteOutput, KeepsItsPlaceWhileItHasNoCamera) {
  machine.add_camera("wide");
  rig.world.run_for(30s);
  Viewer& replay = rig.add_viewer({.mode = kComplete, .rewind = 25s});
  ASSERT_TRUE(rig.world.run_until([&] { return replay.frames() > 10; }, 5s));
  const ClusterTime cut = replay.groups.back().instant;
  replay.output->drop_camera("camera");
  rig.world.run_for(500ms);
  ASSERT_TRUE(replay.output->add_camera("wide"));
  rig.world.run_for(1s);
  const Group* added = first_with(replay, &Group::added, "wide");
  ASSERT_NE(added, nullptr);
  EXPECT_LT(added->instant, cut + 600ms);
}

TEST_F(CompleteOutput, ACursorHasTheCameraThatWasJustAdded) {
  machine.add_camera("new");
  for (const OutputMode mode : {kComplete, OutputMode::live}) {
    const Viewer& first = rig.add_viewer({.mode = mode});
    rig.world.run_for(3s);
    ASSERT_TRUE(first.output->add_camera("new"));
    first.output->drop_camera("camera");
    const Viewer& second = rig.add_viewer({.mode = mode, .cursor = first.output->cursor()});
    rig.world.run_for(4s);
    EXPECT_NE(first_with(second, &Group::added, "new"), nullptr);
    EXPECT_GT(second.frames(), 100);
  }
}

TEST_F(CompleteOutput, ACameraThatIsFoundLateReachesBack) {
  const Viewer& recorder = rig.add_viewer({.mode = kComplete, .instant_picture = true, .keep_unaligned = true});
  rig.world.run_for(1s);
  const ClusterTime since = now() - 50ms;
  Encoder encoder(machine, "found", {.b_frames = 2});
  encoder.begin_take();
  rig.world.run_for(20s);
  ASSERT_TRUE(recorder.output->add_camera_since("found", since));
  rig.world.run_for(5s);
  encoder.end_take();
  rig.world.run_for(8s);
  const Fates fates(recorder.groups, encoder.taken);
  EXPECT_EQ(fates.released + fates.unaligned, encoder.taken.size());
  EXPECT_GT(fates.released, 200);
}

}  // namespace
}  // namespace framealign::rig
