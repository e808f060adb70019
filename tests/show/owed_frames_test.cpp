#include <gtest/gtest.h>

#include "show/encoder.h"

namespace framealign::rig {
namespace {

TEST(OwedFrames, AClipThatStartsInsideABacklogIsToldOfItUntilItHasCome) {
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  const Viewer& live = rig.add_viewer({.cameras = {"camera"}});
  rig.world.run_for(3s);
  machine.computer.cut_off();
  rig.world.run_for(40s);
  machine.computer.up.mbps = 12;
  machine.computer.heal();
  rig.world.run_for(16s);
  const ClusterTime end = live.output->now().value_or(ClockReading{}).estimate;
  const Viewer& clip = rig.add_viewer({.cameras = {"camera"},
                                       .mode = OutputMode::complete,
                                       .start = end - 22s,
                                       .patience = 5s,
                                       .instant_picture = true,
                                       .keep_unaligned = true});
  rig.world.run_for(2s);
  EXPECT_TRUE(clip.output->owes_frames_before(end));
  const auto seems_whole = [&] {
    return !clip.groups.empty() && clip.groups.back().instant > end && !clip.output->owes_frames_before(end);
  };
  for (int step = 0; step < 20'000 && !seems_whole(); ++step) {
    if (step == 3000) machine.computer.up.mbps = 1000;
    rig.world.run_for(10ms);
  }
  ASSERT_TRUE(seems_whole());
  size_t given = 0;
  for (const Group& group : clip.groups) given += group.frames.size() + group.unaligned.size();
  EXPECT_GE(given, 22 * 50 - 1);
}

TEST(OwedFrames, AHungEncoderHoldsUpNoRecordingOfOtherCameras) {
  Rig rig;
  Encoder screen(rig.on_air(rig.add_machine()), "screen");
  const Viewer& recorder =
      rig.add_viewer({.cameras = {"camera", "screen"}, .mode = OutputMode::complete, .keep_unaligned = true});
  rig.world.run_for(3s);
  screen.begin_take();
  rig.world.run_for(8s);
  screen.hang();
  rig.world.run_for(14s);
  const ClusterTime end = recorder.output->now().value_or(ClockReading{}).estimate;
  rig.world.run_for(6s);
  EXPECT_GT(recorder.groups.back().instant, end);
  EXPECT_FALSE(recorder.output->owes_frames_before(end));
  screen.recover();
  rig.world.run_for(5s);
  screen.end_take();
  rig.world.run_for(8s);
  const Fates fates(recorder.groups, screen.taken);
  EXPECT_EQ(fates.released + fates.unaligned, screen.taken.size());
}

// `ingest` hands over the last frames before a still only once that has lasted 10 s.
TEST(OwedFrames, FramesThatComeLateInAPauseDoNotBeginItAgain) {
  Rig rig;
  Encoder screen(rig.on_air(rig.add_machine()), "screen");
  const Viewer& recorder =
      rig.add_viewer({.cameras = {"camera", "screen"}, .mode = OutputMode::complete, .keep_unaligned = true});
  rig.world.run_for(3s);
  screen.begin_take();
  rig.world.run_for(8s);
  screen.hang();
  rig.world.run_for(1s);
  const ClusterTime end = recorder.output->now().value_or(ClockReading{}).estimate;
  rig.world.run_for(8500ms);
  screen.hand_over_one();
  rig.world.run_for(4s);
  EXPECT_GT(recorder.groups.back().instant, end);
}

}  // namespace
}  // namespace framealign::rig
