#include <gmock/gmock.h>

#include <set>
#include <span>

#include "show/gateways.h"

namespace framealign::rig {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Not;

constexpr double kCameraMbps = 8;

// Four cameras on one machine. The parameter is whether outputs go through a gateway.
class Ranking : public testing::TestWithParam<bool> {
 protected:
  Ranking() {
    for (const std::string& camera : std::span(cameras).subspan(1)) machine.add_camera(camera);
    rig.world.run_for(3s);
  }

  Viewer& watch(OutputOptions options) {
    options.cameras = cameras;
    if (!GetParam()) return rig.add_viewer(options);
    return add_plain_viewer(rig, options, {sites.emplace_back(rig, "gateway-" + options.name).address()});
  }

  std::set<std::string> broken_in(const Viewer& viewer, Duration span) {
    const size_t first = viewer.groups.size();
    rig.world.run_for(span);
    std::map<std::string, int64_t> frames;
    for (const Group& group : std::span(viewer.groups).subspan(first)) {
      for (const Frame& frame : group.frames) ++frames[frame.camera->name];
    }
    std::set<std::string> broken;
    for (const std::string& camera : cameras) {
      if (frames[camera] + 1 < span / 20ms) broken.insert(camera);
    }
    return broken;
  }

  OutputReport report_of(const std::string& name) const {
    OutputReport newest;
    for (const Rig::Seat& seat : rig.seats) {
      for (const OutputReport& report : seat.node->report().outputs) {
        if (report.name == name && report.silence < 2s && report.number >= newest.number) newest = report;
      }
    }
    return newest;
  }

  const std::vector<std::string> cameras{"a", "b", "c", "d"};
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine("a"));
  std::deque<GatewaySite> sites;
};

TEST_P(Ranking, TheLeastImportantCameraIsShedAndReported) {
  Viewer& viewer = watch({.name = "desk", .importance = {{"b", -1}}});
  rig.world.run_for(4s);
  for (const LinkReport& link : report_of("desk").process.links) {
    if (link.carried < 100'000) continue;
    EXPECT_THAT(link.spare, testing::AllOf(testing::Gt(300ms), testing::Lt(1300ms)));
  }
  (GetParam() ? sites.back().computer : viewer.computer).down.mbps = 3.7 * kCameraMbps;
  rig.world.run_for(6s);
  EXPECT_THAT(broken_in(viewer, 5s), ElementsAre("b"));
  EXPECT_THAT(report_of("desk").watched, Contains(testing::FieldsAre("b", Supply::shed)));
  EXPECT_THAT(report_of("desk").process.links, Not(Contains(Field(&LinkReport::yielded, true))));

  ASSERT_TRUE(viewer.output->set_importance("b", 1));
  rig.world.run_for(6s);
  EXPECT_THAT(broken_in(viewer, 5s), ElementsAre("d"));
}

TEST_P(Ranking, ACameraThatIsAddedAgainIsTheLastNamed) {
  Viewer& viewer = watch({.name = "desk"});
  rig.world.run_for(3s);
  viewer.output->drop_camera("a");
  rig.world.run_for(1s);
  ASSERT_TRUE(viewer.output->add_camera("a"));
  rig.world.run_for(3s);
  (GetParam() ? sites.back().computer : viewer.computer).down.mbps = 3.7 * kCameraMbps;
  rig.world.run_for(6s);
  EXPECT_THAT(broken_in(viewer, 5s), ElementsAre("a"));
}

TEST_P(Ranking, PriorityDecidesWhoHasAFullNodeLinkAndCanChange) {
  Viewer& first = watch({.name = "first", .priority = 5});
  Viewer& second = watch({.name = "second"});
  for (const char* name : {"third", "fourth"}) watch({.name = name});
  rig.world.run_for(4s);
  for (const Rig::Seat& seat : rig.seats) seat.computer->up.mbps = 4 * kCameraMbps;
  rig.world.run_for(6s);
  EXPECT_THAT(broken_in(first, 5s), IsEmpty());
  EXPECT_THAT(report_of("second").process.links, Contains(Field(&LinkReport::yielded, true)));

  first.output->set_priority(-5);
  second.output->set_priority(2);
  rig.world.run_for(10s);
  EXPECT_THAT(broken_in(second, 5s), IsEmpty());
  EXPECT_THAT(broken_in(first, 5s), Not(IsEmpty()));
}

TEST_P(Ranking, OnlyAnOutputThatEndsOnPurposeSaysGoodbye) {
  Viewer& polite = watch({.name = "polite"});
  Viewer& abrupt = watch({.name = "abrupt"});
  rig.world.run_for(4s);
  polite.output->say_goodbye();
  polite.output.reset();
  abrupt.output.reset();
  rig.world.run_for(500ms);
  EXPECT_TRUE(report_of("polite").process.goodbye);
  EXPECT_EQ(report_of("abrupt").name, "abrupt");
  EXPECT_FALSE(report_of("abrupt").process.goodbye);
}

INSTANTIATE_TEST_SUITE_P(LibraryAndGateway, Ranking, testing::Bool());

}  // namespace
}  // namespace framealign::rig
