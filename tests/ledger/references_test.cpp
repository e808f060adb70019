#include <gmock/gmock.h>

#include "show/encoder.h"

// A program that gets a frame from a complete output gets the frames that it refers to.
namespace framealign::rig {
namespace {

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

}  // namespace
}  // namespace framealign::rig
