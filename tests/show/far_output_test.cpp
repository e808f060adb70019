#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

// `serve` asks for every sound track that a camera might have.
TEST(FarOutput, NamesThatNoAgentHasCostItsLineNothing) {
  constexpr double kCameraMbps = 8;
  Rig rig;
  rig.on_air(rig.add_machine());
  OutputOptions options{.cameras = {"camera"}};
  for (int track = 1; track <= 8; ++track) options.cameras.push_back(fmt::format("camera.audio{}", track));
  const Viewer& viewer = rig.add_viewer(options);
  viewer.computer.up.delay = viewer.computer.down.delay = 20ms;
  rig.world.run_for(5s);

  const uint64_t before = viewer.computer.received.bytes;
  const size_t frames_before = viewer.frames();
  rig.world.run_for(10s);
  EXPECT_NEAR(viewer.frames() - frames_before, 500, 1);
  EXPECT_LT(static_cast<double>(viewer.computer.received.bytes - before) * 8e-6 / 10, 1.5 * kCameraMbps);
}

}  // namespace
}  // namespace framealign::rig
