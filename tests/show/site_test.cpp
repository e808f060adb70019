#include <gmock/gmock.h>

#include <span>

#include "node/relay/site_relay.h"
#include "show/rig.h"

namespace framealign::rig {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr double kCameraMbps = 8;

class Site : public testing::Test {
 protected:
  struct Relay {
    sim::Computer* computer = nullptr;
    sim::Process* process = nullptr;
    std::unique_ptr<SiteRelay> logic;
  };

  Site() {
    line.up.delay = line.down.delay = 35ms;
    for (Relay& relay : relays) {
      relay.computer = &rig.world.add_computer(fmt::format("relay{}", &relay - relays.data()));
      relay.computer->put_behind(line);
      addresses.push_back({relay.computer->address()});
    }
    for (const size_t index : {0, 1}) {
      Relay& relay = relays.at(index);
      relay.process = &relay.computer->start_process();
      relay.logic = SiteRelay::start(*relay.process, {"relay", addresses[index], addresses[1 - index], {node}}).value();
    }
    rig.world.run_for(3s);
  }

  Viewer& watch(OutputOptions options) {
    options.relays = addresses;
    Viewer& viewer = rig.add_viewer(std::move(options));
    viewer.computer.put_behind(line);
    return viewer;
  }

  uint64_t sent_by_nodes() const {
    uint64_t bytes = 0;
    for (const Rig::Seat& seat : rig.seats) bytes += seat.computer->sent.bytes;
    return bytes;
  }

  double cameras_on_the_line(Duration span, const std::function<void()>& each_second = [] {}) {
    const uint64_t before = sent_by_nodes();
    for (Duration passed{}; passed < span; passed += 1s) {
      each_second();
      rig.world.run_for(1s);
    }
    return static_cast<double>(sent_by_nodes() - before) * 8e-6 / to_seconds(span) / kCameraMbps;
  }

  size_t frames_in(Duration span, const Viewer& viewer) {
    const size_t before = viewer.frames();
    rig.world.run_for(span);
    return viewer.frames() - before;
  }

  Relay& puller() { return relays.at(relays[0].logic->report().pulls ? 0 : 1); }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  Address node = rig.seats[0].computer->address();
  sim::Computer& line = rig.world.add_computer("line");
  std::array<Relay, 2> relays;
  std::vector<RelayAddress> addresses;
};

TEST_F(Site, OutputsThatJoinWithAnInstantPictureCostTheLineNothing) {
  watch({});
  rig.world.run_for(6s);
  std::vector<const Viewer*> joiners;
  EXPECT_LT(cameras_on_the_line(8s, [&] { joiners.push_back(&watch({.instant_picture = true})); }), 1.5);
  rig.world.run_for(3s);
  for (const Viewer* viewer : joiners) {
    EXPECT_GT(viewer->frames(), 50U);
    EXPECT_EQ(viewer->gapped(GapReason::awaiting_keyframe), 0U);
  }
  EXPECT_EQ(puller().logic->report().outputs, 9U);
}

TEST_F(Site, ACameraThatNobodyWatchesAnyMoreLeavesTheLine) {
  const Viewer& viewer = watch({});
  rig.world.run_for(4s);
  viewer.output->drop_camera("camera");
  rig.world.run_for(5s);
  EXPECT_LT(cameras_on_the_line(2s), 0.1);
  ASSERT_TRUE(viewer.output->add_camera("camera"));
  EXPECT_GT(frames_in(4s, viewer), 100U);
}

TEST_F(Site, APausedRelayIsReplacedAndGivesWayWhenItWakes) {
  const Viewer& viewer = watch({});
  rig.world.run_for(5s);
  const Relay& first = puller();
  first.process->pause();
  EXPECT_GE(frames_in(4s, viewer), 199U);
  first.process->resume();
  EXPECT_GE(frames_in(4s, viewer), 199U);
  EXPECT_FALSE(first.logic->report().pulls);
  EXPECT_LT(cameras_on_the_line(3s), 1.5);
}

TEST_F(Site, ARelayThatAloneHearsNoNodeIsReplaced) {
  const Viewer& viewer = watch({});
  rig.world.run_for(5s);
  const Relay& first = puller();
  for (const Rig::Seat& seat : rig.seats) first.computer->cut_off_from(*seat.computer);
  rig.world.run_for(3s);
  EXPECT_GE(frames_in(4s, viewer), 199U);
}

TEST_F(Site, ASmallLineGoesToTheOutputOfHigherPriority) {
  machine.add_camera("program");
  line.set_link_mbps(1.6 * kCameraMbps);
  const Viewer& wall = watch({.importance = {{"camera", 9}}});
  rig.world.run_for(3s);
  const Viewer& switcher = watch({.cameras = {"program"}, .priority = 1});
  rig.world.run_for(10s);
  EXPECT_GE(frames_in(4s, switcher), 199U);
  EXPECT_GT(wall.gapped(GapReason::shed), 100U);
  EXPECT_THAT(puller().logic->report().shed, ElementsAre("camera"));
}

TEST_F(Site, AnOutputThatTakesANodeForItsRelayIsToldSo) {
  const Viewer& viewer = rig.add_viewer({.relays = {{node}}});
  rig.world.run_for(2s);
  EXPECT_THAT(viewer.output->problem(), HasSubstr("it is not a relay"));
}

}  // namespace
}  // namespace framealign::rig
