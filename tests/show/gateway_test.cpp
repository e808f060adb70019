#include <gmock/gmock.h>

#include <algorithm>

#include "base/wire/group_messages.h"
#include "show/gateways.h"

namespace framealign::rig {
namespace {

using testing::HasSubstr;

constexpr Duration kOneFrame = 16700us;

class GatewayTest : public testing::Test {
 protected:
  Viewer& watch(OutputOptions options = {}) { return add_plain_viewer(rig_, std::move(options), {site_.address()}); }

  // Runs the world, and widens the range of how late the viewer's groups were handed over.
  void watch_for(Duration time) {
    for (Duration passed{}; passed < time; passed += 1ms) {
      rig_.world.run_for(1ms);
      const auto now = rig_.seats[witness_].node->cluster_now();
      ASSERT_TRUE(now.has_value());
      for (; seen_ < viewer_->groups.size(); ++seen_) {
        const Duration late = now.value_or(ClockReading{}).estimate - viewer_->groups[seen_].due;
        earliest_ = std::min(earliest_, late);
        latest_ = std::max(latest_, late);
      }
    }
  }

  void expect_a_smooth_picture(size_t least_frames) {
    EXPECT_GT(viewer_->frames(), least_frames);
    EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
    EXPECT_GT(earliest_, -1ms);
    EXPECT_LT(latest_, kOneFrame / 4);
  }

  void disturb_each_node(const std::function<void(sim::Computer& node)>& disturb) {
    watch_for(2s);
    for (size_t node = 0; node < rig_.seats.size(); ++node) {
      witness_ = (node + 1) % rig_.seats.size();
      disturb(*rig_.seats[node].computer);
      watch_for(2s);
      rig_.seats[node].computer->heal();
      site_.computer.heal();
      watch_for(5s);
    }
    expect_a_smooth_picture(22 * 50 - 25);
  }

  void queue_up(sim::LinkDirection& path, Duration most) {
    for (path.delay = 0ms; path.delay < most; path.delay += 1ms) watch_for(5ms);
    watch_for(1s);
    for (; path.delay > 0ms; path.delay -= 1ms) watch_for(5ms);
  }

  uint64_t sent_by_stores() const {
    uint64_t bytes = 0;
    for (const Rig::Seat& seat : rig_.seats) bytes += seat.node->report().store.sent_bytes;
    return bytes;
  }

  void expect_each_frame_once(const Viewer& viewer) const {
    const auto first = std::ranges::find_if(viewer.groups, [](const Group& group) { return !group.frames.empty(); });
    ASSERT_NE(first, viewer.groups.end());
    Position frame = first->frames.front().header.position();
    for (; frame.index + 100 < machine_.taken.size(); ++frame.index)
      ASSERT_EQ(viewer.mentions(frame), 1) << frame.index;
    EXPECT_EQ(std::ranges::adjacent_find(viewer.groups, std::greater_equal(), &Group::instant), viewer.groups.end());
  }

  Rig rig_;
  Machine& machine_ = rig_.on_air(rig_.add_machine());
  GatewaySite site_{rig_, "gateway"};
  Viewer* viewer_ = nullptr;
  size_t witness_ = 0;
  size_t seen_ = 0;
  Duration earliest_ = Duration::max();
  Duration latest_ = Duration::min();
};

// With the camera to itself, and sharing it.
class NodeTrouble : public GatewayTest, public testing::WithParamInterface<int> {
 protected:
  NodeTrouble() {
    for (int other = 0; other < GetParam(); ++other) watch({.delay = kDefaultDelay - other * 300ms});
    viewer_ = &watch();
  }
};
INSTANTIATE_TEST_SUITE_P(OtherClients, NodeTrouble, testing::Values(0, 3));

TEST_P(NodeTrouble, ASilentNodeDoesNotShow) {
  disturb_each_node([](sim::Computer& node) { node.cut_off(); });
}

TEST_P(NodeTrouble, ANodeThatCannotHearTheGatewayDoesNotShow) {
  disturb_each_node([this](sim::Computer& node) { site_.computer.cut_off_from(node, true); });
}

TEST_P(NodeTrouble, ANodeThatFallsBehindDoesNotShow) {
  disturb_each_node([this](sim::Computer& node) { queue_up(node.up, 52ms); });
}

TEST_P(NodeTrouble, ASecondNodeThatFallsSilentForAMomentCostsNothing) {
  for (size_t turn = 0; turn < 12; ++turn) {
    rig_.world.run_for(3s);
    site_.computer.cut_off_from(*rig_.seats[turn % 3].computer);
    rig_.world.run_for(300ms);
    site_.computer.cut_off_from(*rig_.seats[(turn + 1 + turn / 6) % 3].computer);
    rig_.world.run_for(500ms);
    site_.computer.heal();
  }
  EXPECT_GT(viewer_->frames(), 45 * 50);
  EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
}

// Such a node goes on sending notices and the cameras that are not shared, and answers no request.
TEST_F(GatewayTest, ANodeThatCannotHearTheGatewayDoesNotHoldUpARecorderThatShares) {
  std::vector<std::string> cameras{"camera"};
  for (int number = 0; number < 8; ++number) rig_.add_machine(cameras.emplace_back(fmt::format("camera-{}", number)));
  rig_.world.run_for(10s);
  const std::vector<std::string> some(cameras.begin(), cameras.begin() + 4);
  watch({.cameras = cameras, .delay = 60ms});  // every frame is too late for it
  watch({.cameras = some});
  const Viewer& recorder = watch({.cameras = {cameras.begin(), cameras.begin() + 6}, .mode = OutputMode::complete});
  for (size_t turn = 0; turn < 12; ++turn) {
    rig_.world.run_for(5s + turn * 7ms);
    site_.computer.cut_off_from(*rig_.seats[turn % 3].computer, true);
    for (int step = 0; step < 6; ++step) {
      const size_t before = recorder.frames();
      rig_.world.run_for(500ms);
      EXPECT_GT(recorder.frames(), before) << turn << " " << step;
    }
    site_.computer.heal();
  }
}

TEST_F(GatewayTest, AQueueOnTheClientsOwnLinkCostsNoFrame) {
  viewer_ = &watch();
  watch_for(2s);
  queue_up(viewer_->computer.down, 70ms);
  queue_up(viewer_->computer.up, 300ms);
  watch_for(2s);
  EXPECT_GT(viewer_->frames(), 8 * 50);
  EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
}

TEST_F(GatewayTest, AClientResumesFromACursorWithNoLossWhileANodeIsDown) {
  rig_.seats[0].computer->lose_power();
  const Viewer& first = rig_.add_viewer({});
  rig_.world.run_for(5s);
  const Viewer& heir = watch({.cursor = first.output->cursor()});
  rig_.world.run_for(2s);
  EXPECT_GE(heir.frames(), 99);
}

TEST_F(GatewayTest, ItsLanesBringEveryFrameThroughLoss) {
  site_.computer.down.congestion.loss = 0.03;
  const Viewer& viewer = watch({.delay = 400ms});
  rig_.world.run_for(20s);
  EXPECT_GT(viewer.frames(), 500);
  EXPECT_EQ(viewer.gapped(GapReason::slow_output) + viewer.gapped(GapReason::shed), 0);
  EXPECT_EQ(rig_.world.count_of("lane_blocked"), 0);
}

TEST_F(GatewayTest, AClientResumesFromACursorWhileOneNodeIsLeft) {
  rig_.seats[0].computer->lose_power();
  rig_.seats[1].computer->lose_power();
  const GatewaySite other(rig_, "other", {rig_.seats[2].computer->address()});
  const Viewer& first = rig_.add_viewer({});
  rig_.world.run_for(5s);
  const Viewer& heir = add_plain_viewer(rig_, {.cursor = first.output->cursor()}, {other.address()});
  rig_.world.run_for(2s);
  EXPECT_GT(heir.frames(), 50);
  EXPECT_EQ(heir.gapped(GapReason::late), 0);
  EXPECT_GE(heir.frames() + heir.gapped(GapReason::slow_output) + heir.gapped(GapReason::awaiting_keyframe), 99);
}

TEST_F(GatewayTest, AClientIsToldWhyNothingComes) {
  for (Rig::Seat& seat : rig_.seats) seat.node.reset();
  const Viewer& viewer = watch();
  rig_.world.run_for(5s);
  EXPECT_THAT(viewer.output->problem(), testing::AllOf(HasSubstr("node at"), HasSubstr("refused")));
  site_.computer.cut_off();
  rig_.world.run_for(10s);
  EXPECT_THAT(viewer.output->problem(), testing::AllOf(HasSubstr("gateway at"), HasSubstr("does not answer")));
}

TEST_F(GatewayTest, PullsACameraOnceForAllItsLiveClientsAndItsOwnProcess) {
  std::vector<const Viewer*> viewers{&watch({.auto_delay = true}), &watch({.instant_picture = true})};
  for (int viewer = 0; viewer < 21; ++viewer) {
    viewers.push_back(&watch({.delay = kDefaultDelay - viewer / 2 * 100ms}));
    rig_.world.run_for(17ms);
  }
  size_t own_frames = 0;
  std::unique_ptr<Output> own;
  own = site_.gateway
            ->open_output({.cameras = {"camera"}},
                          [&] {
                            while (const Group* group = own->next()) own_frames += group->frames.size();
                          })
            .value();
  rig_.world.run_for(2s);
  const uint64_t before = sent_by_stores();
  rig_.world.run_for(10s);
  EXPECT_NEAR(static_cast<double>(sent_by_stores() - before), 10e6, 0.2e6);  // what the camera makes
  EXPECT_GT(own_frames, 550);
  for (const Viewer* viewer : viewers) {
    EXPECT_GT(viewer->frames(), 525);
    expect_each_frame_once(*viewer);
  }
}

TEST_F(GatewayTest, ClientsThatComeAndGoCostAnotherNothing) {
  site_.computer.up.delay = site_.computer.down.delay = 20ms;  // so they leave with requests on the way
  viewer_ = &watch();
  for (int turn = 0; turn < 20; ++turn) {
    Viewer& passer = watch({.delay = kDefaultDelay - turn % 3 * 100ms});
    rig_.world.run_for(600ms + turn * 7ms);
    passer.output.reset();
  }
  EXPECT_GT(viewer_->frames(), 12 * 50);
  EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
}

TEST_F(GatewayTest, ANeighbourForWhichEveryFrameIsOverdueDoesNotSpoilAFailover) {
  const Viewer& neighbour = watch({.delay = 60ms});
  viewer_ = &watch();
  disturb_each_node([](sim::Computer& node) { node.cut_off(); });
  EXPECT_EQ(neighbour.frames(), 0);
}

TEST_F(GatewayTest, ANeighbourThatLeavesWhileANodeAnswersNoRequestCostsAnotherNothing) {
  site_.computer.up.delay = site_.computer.down.delay = 20ms;
  viewer_ = &watch();
  for (int turn = 0; turn < 12; ++turn) {
    Viewer& passer = watch({.delay = kDefaultDelay - 300ms});
    rig_.world.run_for(3s);
    site_.computer.cut_off_from(*rig_.seats[turn % 3].computer, true);
    rig_.world.run_for(30ms + turn / 3 * 40ms);
    passer.output.reset();
    rig_.world.run_for(2s);
    site_.computer.heal();
  }
  EXPECT_GT(viewer_->frames(), 59 * 50);
  EXPECT_EQ(viewer_->gapped(GapReason::late) + viewer_->gapped(GapReason::slow_output), 0);
}

class GatewayDeath : public GatewayTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Silent, GatewayDeath, testing::Bool());

TEST_P(GatewayDeath, ClientsResumeAtAnotherWithinTwoSecondsAndEveryGapIsNamed) {
  const GatewaySite other(rig_, "other");
  const Viewer& live = add_plain_viewer(rig_, {}, {site_.address(), other.address()});
  const Viewer& recorder = add_plain_viewer(rig_, {.mode = OutputMode::complete}, {site_.address(), other.address()});
  rig_.world.run_for(3s);
  if (GetParam()) {
    site_.computer.lose_power();
  } else {
    site_.process.kill();
  }
  rig_.world.run_for(10ms);
  const size_t before = live.frames();
  const size_t recorded = recorder.frames();
  rig_.world.run_for(1990ms);
  EXPECT_GT(live.frames(), before);
  rig_.world.run_for(3s);
  EXPECT_NEAR(recorder.frames() - recorded, 250, 5);
  EXPECT_EQ(live.gapped(GapReason::late), 0);
  expect_each_frame_once(live);
  expect_each_frame_once(recorder);
}

TEST_F(GatewayTest, AClientThatAsksAmissIsToldSoAndHarmsNoOther) {
  viewer_ = &watch();
  const auto goodbye_to = [this](const auto&... requests) {
    Caller& caller = rig_.call_node({.purpose = Purpose::watch, .name = "caller"}, site_.address());
    (wire::send(*caller.link, requests), ...);
    watch_for(1s);
    return caller.goodbye;
  };
  const Watch sound{.cameras = {"camera"}, .delay = kDefaultDelay};
  EXPECT_EQ(goodbye_to(sound), "");
  EXPECT_THAT(goodbye_to(Ready{}), HasSubstr("Watch first"));
  EXPECT_THAT(goodbye_to(Watch{.cameras = {"camera"}, .delay = 2s}), HasSubstr("the delay must be"));
  EXPECT_THAT(goodbye_to(Watch{.delay = kDefaultDelay, .cursor = "junk"}), HasSubstr("cursor"));
  EXPECT_THAT(goodbye_to(sound, ChangeCameras{.add = {""}}), HasSubstr("name"));
  ChangeCameras many;
  for (int camera = 0; camera < 4096; ++camera) many.add.push_back(std::to_string(camera));
  EXPECT_THAT(goodbye_to(sound, many), HasSubstr("at most 4096 cameras"));
  const std::vector<std::string> repeats(kMaxCamerasPerOutput + 1, "camera");
  EXPECT_THAT(goodbye_to(Watch{.cameras = repeats, .delay = kDefaultDelay}), HasSubstr("at most 16384 names"));
  EXPECT_THAT(goodbye_to(sound, ChangeCameras{.add = repeats}), HasSubstr("at most 16384 names"));
  EXPECT_THAT(goodbye_to(sound, ChangeCameras{.drop = repeats}), HasSubstr("at most 16384 names"));
  EXPECT_THAT(goodbye_to(sound, FollowView{}), HasSubstr("unexpected"));
  expect_a_smooth_picture(250);
}

TEST_F(GatewayTest, AFloodOfWatchesDoesNotReachTheNodes) {
  Caller& caller = rig_.call_node({.purpose = Purpose::watch, .name = "caller"}, site_.address());
  for (int request = 0; request < 2000; ++request) {
    wire::send(*caller.link, Watch{.cameras = {"camera"}, .delay = kDefaultDelay});
    rig_.world.run_for(1ms);
  }
  EXPECT_LT(site_.computer.sent.messages, 200);
}

TEST_F(GatewayTest, ANodeSendsAPlainClientToAGateway) {
  const Caller& caller = rig_.call_node({.purpose = Purpose::watch, .name = "caller"});
  rig_.world.run_for(1s);
  EXPECT_THAT(caller.goodbye, HasSubstr("framealign gateway"));
}

}  // namespace
}  // namespace framealign::rig
