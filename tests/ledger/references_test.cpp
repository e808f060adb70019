#include <gmock/gmock.h>

#include "show/encoder.h"

// A program that gets a frame from a complete output gets the frames that it refers to.
namespace framealign::rig {
namespace {

bool has_given_a_b_frame(const Viewer& viewer) {
  const std::vector<Frame>& frames = viewer.groups.back().frames;
  return !frames.empty() && frames[0].header.index > frames[0].header.seq;
}

class References : public testing::Test {
 protected:
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(References, AssumedFramesAreInToDecodeWithoutDecodeOrder) {
  const Viewer& recorder = rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
  rig.world.run_for(2s);
  Encoder stage(machine, "stage", {.b_frames = 2, .basis = Basis::assumed, .error = 140ms});
  stage.begin_take();
  rig.world.run_for(5s);
  stage.end_take();
  rig.world.run_for(10s);
  std::vector<Position> decoded;
  for (const Group& group : recorder.groups) {
    for (const Frame& frame : group.to_decode) decoded.push_back({frame.header.run, frame.header.seq});
  }
  std::ranges::sort(decoded);
  EXPECT_EQ(decoded, stage.taken);
}

TEST_F(References, ADropJustAfterAResumeWaitsForTheRestOfTheBundle) {
  Encoder stage(machine, "stage", {.b_frames = 2});
  stage.begin_take();
  OutputOptions options{.cameras = {"stage"}, .mode = OutputMode::complete};
  Viewer& before = rig.add_viewer(options);
  rig.world.run_for(5s);
  ASSERT_TRUE(rig.world.run_until([&] { return has_given_a_b_frame(before); }, 2s));
  const uint64_t reference = before.groups.back().frames[0].header.bundle_first();
  options.cursor = before.output->cursor();
  before.output.reset();

  const Viewer& after = rig.add_viewer(options);
  EXPECT_TRUE(after.output->awaits_references());
  after.output->drop_camera("stage");
  rig.world.run_for(2s);
  EXPECT_FALSE(after.output->awaits_references());
  std::set<uint64_t> given;
  size_t drops = 0;
  for (const Group& group : after.groups) {
    drops += group.dropped.size();
    for (const Frame& frame : group.frames) given.insert(frame.header.index);
  }
  EXPECT_EQ(drops, 1);
  EXPECT_TRUE(given.contains(reference));
}

TEST_F(References, ALiveOutputThatResumesLateStillGivesTheRestOfTheBundle) {
  Encoder stage(machine, "stage", {.b_frames = 2});
  stage.begin_take();
  OutputOptions options{.cameras = {"stage"}};
  Viewer& before = rig.add_viewer(options);
  rig.world.run_for(5s);
  ASSERT_TRUE(rig.world.run_until([&] { return has_given_a_b_frame(before); }, 2s));
  const uint64_t reference = before.groups.back().frames[0].header.bundle_first();
  options.cursor = before.output->cursor();
  before.output.reset();
  rig.world.run_for(2s);

  const Viewer& after = rig.add_viewer(options);
  rig.world.run_for(3s);
  std::set<uint64_t> given;
  for (const Group& group : after.groups) {
    for (const Frame& frame : group.to_decode) given.insert(frame.header.index);
  }
  EXPECT_TRUE(given.contains(reference));
}

}  // namespace
}  // namespace framealign::rig
