#include <gtest/gtest.h>

#include "base/wire/group_messages.h"
#include "show/gateways.h"

namespace framealign::rig {
namespace {

class GatewayLimits : public testing::Test {
 protected:
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  GatewaySite site{rig, "gateway"};
};

TEST_F(GatewayLimits, AClientMayGoThroughCamerasThatDoNotExist) {
  Viewer& client = add_plain_viewer(rig, {}, {site.address()});
  rig.world.run_for(3s);
  std::vector<std::string> names(1000);
  bool first_is_named = false;
  for (size_t match = 0; match < kMaxCamerasPerOutput / names.size() + 2; ++match) {
    for (size_t camera = 0; camera < names.size(); ++camera) names[camera] = fmt::format("{}-{}", match, camera);
    for (const std::string& name : names) ASSERT_TRUE(client.output->add_camera(name));
    rig.world.run_for(1s);
    for (const std::string& name : names) client.output->drop_camera(name);
    rig.world.run_for(10ms);
    for (const Group& group : std::exchange(client.groups, {})) {
      for (const Gap& gap : group.gaps) first_is_named |= gap.camera->name == "0-0" && gap.run == Gap::kLaterRuns;
    }
    ASSERT_EQ(client.output->problem(), "") << match;
  }
  EXPECT_TRUE(first_is_named);  // since it was forgotten before its machine could have called
  rig.world.run_for(1s);
  EXPECT_GE(client.frames(), 49);
}

TEST_F(GatewayLimits, LeakedRecordersLeaveAHoldForTheNext) {
  constexpr size_t kLeaked = 2100;
  Host& leaker = rig.world.add_computer("leaker").start_process();
  std::deque<Caller> leaked;
  while (leaked.size() < kLeaked) {
    const Hello hello{.purpose = Purpose::watch, .name = fmt::format("leak-{}", leaked.size())};
    wire::send(*leaked.emplace_back(leaker, site.address(), hello).link,
               Watch{.cameras = {"absent"}, .complete = true, .delay = kDefaultDelay});
    rig.world.run_for(1ms);
  }
  rig.world.run_for(3s);
  const Viewer& recorder = add_plain_viewer(rig, {.mode = OutputMode::complete}, {site.address()});
  rig.world.run_for(3s);
  EXPECT_EQ(recorder.output->problem(), "");
}

TEST_F(GatewayLimits, LeakedClientsDoNotUseUpItsLinksToTheNodes) {
  constexpr size_t kLeaked = 600;
  Host& leaker = rig.world.add_computer("leaker").start_process();
  std::deque<Caller> leaked;
  while (leaked.size() < kLeaked) {
    const Hello hello{.purpose = Purpose::watch, .name = fmt::format("leak-{}", leaked.size())};
    wire::send(*leaked.emplace_back(leaker, site.address(), hello).link,
               Watch{.cameras = {"absent"}, .delay = kDefaultDelay});
    rig.world.run_for(2ms);
  }
  rig.world.run_for(3s);
  EXPECT_EQ(std::ranges::count(leaked, true, &Caller::closed), 0);
  std::set<std::string> outputs;
  for (const Rig::Seat& seat : rig.seats) {
    for (const OutputReport& output : seat.node->report().outputs) outputs.insert(output.name);
  }
  EXPECT_LT(outputs.size(), kLeaked / 2);

  const Viewer& switcher = add_plain_viewer(rig, {}, {site.address()});
  rig.world.run_for(5s);
  EXPECT_GT(switcher.frames(), 100);
}

}  // namespace
}  // namespace framealign::rig
