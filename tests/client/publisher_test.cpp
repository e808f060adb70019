#include "client/publisher.h"

#include <gmock/gmock.h>

#include "base/core/limits.h"
#include "client/courier.h"
#include "io/harness.h"

namespace framealign {
namespace {

using namespace framealign::testing;
using ::testing::HasSubstr;

// The test plays the agent.
class PublisherTest : public ::testing::Test {
 protected:
  PublisherTest() { await_connection(1); }

  void await_connection(size_t number) {
    ASSERT_TRUE(run_until({host.get()}, [&] { return agent.peers.size() >= number; }));
  }
  bool send(uint64_t pts, bool key) {
    return publisher->send(camera, {pts, 0, key}, Bytes::copy_of(bytes_of("frame"))).value();
  }
  template <class T>
  void answer(const T& message) {
    wire::send(*agent.peers.back().link, message);
  }
  void save(const std::vector<uint64_t>& tags) {
    for (const uint64_t tag : tags) answer(FrameTaken{.slot = camera, .tag = tag});
    answer(FramesSaved{.slot = camera, .end = tags.size()});
    ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return publisher->counts().saved == tags.size(); }));
  }

  TempFolder folder;
  std::unique_ptr<RealHost> host = RealHost::create().value();
  Server agent{*host, {folder / "agent"}};
  std::unique_ptr<Publisher> publisher = Publisher::open({.agent = agent.address}).value();
  Publisher::Slot camera = publisher->add_camera({.name = "cam", .wrap_bits = 33}).value();
};

TEST_F(PublisherTest, ALaterFrameThatIsSavedDoesNotHideThoseThatTheAgentDropped) {
  for (uint64_t pts = 0; pts < 3; ++pts) ASSERT_TRUE(send(pts, true));
  save({3});
  EXPECT_FALSE(publisher->finish(0s));
}

TEST_F(PublisherTest, WhatIsShownBeforeTheFirstKeyframeIsRefusedAndIsNoLoss) {
  ASSERT_TRUE(send(0, true));
  ASSERT_FALSE(send((uint64_t{1} << 33) - 1500, false));
  ASSERT_TRUE(send(1500, false));
  save({1, 3});
  EXPECT_TRUE(publisher->finish(0s));
}

TEST_F(PublisherTest, FinishDoesNotWaitForTheFramesOfARefusedCamera) {
  ASSERT_TRUE(send(0, true));
  answer(CameraState{camera, CameraCondition::refused, "taken"});
  host->run_until(host->now() + 10ms);
  const MachineTime began = host->now();
  EXPECT_FALSE(publisher->finish(30s));
  EXPECT_LT(host->now() - began, 20s);
}

TEST_F(PublisherTest, WhatTheAgentWouldHangUpOverIsRefusedAlone) {
  const auto fast = publisher->add_camera({.name = "fast", .ticks_per_second = 10'000'000, .wrap_bits = 32});
  ASSERT_FALSE(fast);
  EXPECT_THAT(fast.error(), HasSubstr("before it wraps"));
  EXPECT_FALSE(publisher->add_camera({.name = "far", .offset = 11s}));
  EXPECT_FALSE(publisher->anchor(camera, 0, publisher->now(), -1us));
  EXPECT_FALSE(publisher->doubt(camera, "two\nlines"));
  EXPECT_TRUE(send(0, true));
}

TEST_F(PublisherTest, ALargeFrameLeavesWithoutAnotherCall) {
  Courier courier(std::move(publisher));
  ASSERT_TRUE(courier->send(camera, {.key = true}, Bytes::adopt(std::vector<std::byte>(kMaxFrameBytes))).value());
  EXPECT_EQ(courier->counts().offered, 1U);  // a call while it is on its way
  const auto& received = agent.peers.front().received;
  EXPECT_TRUE(
      run_until({host.get()}, [&] { return !received.empty() && received.back().payload.size() == kMaxFrameBytes; }));
}

TEST_F(PublisherTest, OnlyAnAgentThatKnowsTheQuestionIsAskedForTheHouseTime) {
  for (const uint16_t version : {kOldestVersion, kNewestVersion}) {
    const std::vector<Peer::Received>& received = agent.peers.back().received;
    const auto count_of = [&](MessageType type) {
      return std::ranges::count(received, static_cast<uint8_t>(type), &Peer::Received::type);
    };
    const uint64_t taken = publisher->counts().taken;
    answer(Welcome{.version = version});
    answer(FrameTaken{.slot = camera});
    ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return publisher->counts().taken > taken; }));
    const auto frames = count_of(EncodedFrame::kType);
    publisher->ask({});
    ASSERT_TRUE(send(version, true));
    ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return count_of(EncodedFrame::kType) > frames; }));
    EXPECT_EQ(count_of(AskHouseTime::kType), version_has(version, Feature::house_time) ? 1 : 0);
  }
}

class ContinuingPublisherTest : public PublisherTest {
 protected:
  ContinuingPublisherTest() {
    publisher = Publisher::open({.agent = agent.address, .continues_after_restarts = true}).value();
    camera = publisher->add_camera({.name = "cam"}).value();
    await_connection(2);
    EXPECT_TRUE(send(0, true));
    answer(FrameTaken{.slot = camera, .tag = 1, .run = 7, .index = 41});
    answer(FramesSaved{.slot = camera, .end = 1});
    EXPECT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return publisher->counts().saved == 1; }));
  }

  void restart_agent() {
    agent.peers.back().link.reset();
    const size_t before = agent.peers.size();
    ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return agent.peers.size() > before; }));
  }

  Position follows() { return next_opening().follows; }
  OpenCamera next_opening() {
    std::optional<OpenCamera> opened;
    EXPECT_TRUE(run_until({host.get(), &publisher->host()}, [&] {
      for (const auto& message : agent.peers.back().received) {
        if (message.type == static_cast<uint8_t>(OpenCamera::kType))
          opened = wire::decode<OpenCamera>(bytes_of(message.body));
      }
      return opened && opened->slot == camera;
    }));
    return opened.value_or(OpenCamera{});
  }

  // How the run of each frame was opened at the newest agent, once that has so many: `continues`, and `follows`.
  using Opening = std::pair<bool, Position>;
  std::vector<Opening> openings_of(size_t frames) {
    std::vector<Opening> openings;
    run_until({host.get(), &publisher->host()}, [&] {
      openings.clear();
      OpenCamera opened;
      for (const auto& message : agent.peers.back().received) {
        if (message.type == static_cast<uint8_t>(OpenCamera::kType))
          opened = wire::decode<OpenCamera>(bytes_of(message.body)).value_or(OpenCamera{});
        if (!message.payload.empty()) openings.emplace_back(opened.continues, opened.follows);
      }
      return openings.size() >= frames;
    });
    return openings;
  }
  void send_one_that_is_only_taken() {
    ASSERT_TRUE(send(1, false));
    answer(FrameTaken{.slot = camera, .tag = 2, .run = 7, .index = 42});
    ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return publisher->counts().taken == 2; }));
  }
};

TEST_F(ContinuingPublisherTest, ALongGopIsKeptThroughAPlannedRestart) {
  answer(HandOver{});
  ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return publisher->problem().ends_with("stopping"); }));
  host->run_until(host->now() + 2s);
  agent.peers.back().link.reset();
  host->run_until(host->now() + 10ms);
  ASSERT_TRUE(send(1500, false));
  ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return agent.peers.size() > 2; }));
  const auto has_frame = [&] {
    return std::ranges::any_of(agent.peers.back().received, [](const auto& each) { return !each.payload.empty(); });
  };
  host->run_until(host->now() + 100ms);
  EXPECT_FALSE(has_frame());  // until that agent has answered
  answer(Welcome{});
  EXPECT_TRUE(run_until({host.get(), &publisher->host()}, has_frame));
  EXPECT_EQ(follows(), (Position{7, 41}));
}

TEST_F(ContinuingPublisherTest, AGopThatLostNothingGoesOnWithTheNextAgent) {
  restart_agent();
  EXPECT_EQ(follows(), (Position{7, 41}));
  EXPECT_TRUE(send(1, false));
}

TEST_F(ContinuingPublisherTest, ItDoesSoThoughAnotherCameraHadUnconfirmedFrames) {
  const Publisher::Slot sound = publisher->add_camera({.name = "cam.audio"}).value();
  ASSERT_TRUE(publisher->send(sound, {.key = true}, Bytes::copy_of(bytes_of("sound"))).value());
  restart_agent();
  EXPECT_TRUE(send(1, false));
}

TEST_F(ContinuingPublisherTest, SoDoesOneWhoseCameraWasClosedMeanwhile) {
  must(publisher->close_camera(camera));
  must(publisher->add_camera({.name = "other"}));
  restart_agent();
  camera = publisher->add_camera({.name = "cam", .continues = true}).value();
  EXPECT_EQ(follows(), (Position{7, 41}));
  EXPECT_TRUE(send(1, false));
}

TEST_F(ContinuingPublisherTest, OneWithAFrameThatWasNotConfirmedDoesNot) {
  ASSERT_TRUE(send(1, false));
  restart_agent();
  EXPECT_EQ(follows(), Position{});
  EXPECT_FALSE(send(2, false));
}

TEST_F(ContinuingPublisherTest, TheRestOfAGopThatWasAllTakenIsSavedAndNamesItsLastFrame) {
  send_one_that_is_only_taken();
  restart_agent();
  EXPECT_FALSE(send(2, false));
  EXPECT_FALSE(send(3, false));
  EXPECT_TRUE(send(4, true));
  EXPECT_TRUE(send(5, false));
  EXPECT_THAT(openings_of(4), ::testing::AllOf(::testing::SizeIs(4), ::testing::Each(Opening{false, {7, 42}})));
}

TEST_F(ContinuingPublisherTest, SoAreTheBFramesThatAreShownBeforeItsNextKeyframe) {
  send_one_that_is_only_taken();
  restart_agent();
  EXPECT_TRUE(send(4, true));
  EXPECT_TRUE(send(2, false));
  EXPECT_TRUE(send(3, false));
  EXPECT_THAT(openings_of(3), ::testing::AllOf(::testing::SizeIs(3), ::testing::Each(Opening{false, {7, 42}})));
}

TEST_F(ContinuingPublisherTest, TheNextAgentHearsOfAPictureWhoseBFramesAreStillToCome) {
  ASSERT_TRUE(send(4, false));
  answer(FrameTaken{.slot = camera, .tag = 2, .run = 7, .index = 42});
  ASSERT_TRUE(run_until({host.get(), &publisher->host()}, [&] { return publisher->counts().taken == 2; }));
  must(publisher->close_camera(camera));
  restart_agent();
  camera = publisher->add_camera({.name = "cam", .continues = true}).value();
  EXPECT_EQ(next_opening().sent_through, 4);
}

TEST_F(ContinuingPublisherTest, SoItIsIfItsCameraWasClosedMeanwhile) {
  send_one_that_is_only_taken();
  must(publisher->close_camera(camera));
  must(publisher->add_camera({.name = "other"}));
  restart_agent();
  camera = publisher->add_camera({.name = "cam", .continues = true}).value();
  EXPECT_FALSE(send(2, false));
  EXPECT_EQ(openings_of(1), (std::vector<Opening>{{false, {7, 42}}}));
}

TEST_F(ContinuingPublisherTest, TheRestOfAGopThatLostAFrameIsSavedAndFollowsALoss) {
  ASSERT_TRUE(send(1, false));
  restart_agent();
  EXPECT_FALSE(send(2, false));
  EXPECT_TRUE(send(3, true));
  EXPECT_EQ(openings_of(2), (std::vector<Opening>{{true, OpenCamera::kAfterLoss}, {}}));
}

TEST_F(PublisherTest, OneThatWasIdleWhileItsAgentRestartedLosesNothing) {
  agent.peers.front().link.reset();
  host->run_until(host->now() + 200ms);
  ASSERT_TRUE(send(0, true));
  await_connection(2);
  save({1});
  EXPECT_TRUE(publisher->finish(0s));
}

}  // namespace
}  // namespace framealign
