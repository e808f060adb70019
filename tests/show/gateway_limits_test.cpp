#include <gtest/gtest.h>

#include "base/wire/group_messages.h"
#include "show/gateways.h"

// Known issues: each test fails, and tests/known_issues runs it.
namespace framealign::rig {
namespace {

class GatewayLimits : public testing::Test {
 protected:
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  GatewaySite site{rig, "gateway"};
};

TEST_F(GatewayLimits, DISABLED_AClientMayGoThroughCamerasThatDoNotExist) {
  Viewer& client = add_plain_viewer(rig, {}, {site.address()});
  rig.world.run_for(3s);
  std::vector<std::string> names(1000);
  for (size_t match = 0; match < kMaxCamerasPerOutput / names.size() + 2; ++match) {
    for (size_t camera = 0; camera < names.size(); ++camera) names[camera] = fmt::format("{}-{}", match, camera);
    for (const std::string& name : names) ASSERT_TRUE(client.output->add_camera(name));
    rig.world.run_for(1s);
    for (const std::string& name : names) client.output->drop_camera(name);
    rig.world.run_for(10ms);
    client.groups.clear();
    ASSERT_EQ(client.output->problem(), "") << match;
  }
}

TEST_F(GatewayLimits, DISABLED_ACameraIsPulledOnceForARecorderThatIsFarBehind) {
  Machine& troubled = rig.on_air(rig.add_machine("troubled"));
  troubled.frame_bytes = 100;
  add_plain_viewer(rig, {}, {site.address()});
  const Viewer& recorder =
      add_plain_viewer(rig, {.cameras = {"camera", "troubled"}, .mode = OutputMode::complete}, {site.address()});
  rig.world.run_for(5s);
  const uint64_t before = site.computer.received.bytes;
  troubled.computer.cut_off();
  rig.world.run_for(15s);
  troubled.computer.heal();
  rig.world.run_for(15s);
  ASSERT_GT(recorder.frames(), 2 * 33 * 50);
  EXPECT_LT(site.computer.received.bytes - before, 1.2 * 30e6);  // the camera makes 1 MB a second
}

}  // namespace
}  // namespace framealign::rig
