#include "node/store/serve/reader_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "testbed/world/world.h"

namespace framealign {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

constexpr RunId kRun = first_run_of(1);
constexpr size_t kFrameBytes = 200'000;  // more than a new link's window
constexpr uint64_t kFrames = 8;
constexpr uint64_t kGop = 4;
constexpr ClusterTime kFirstFrame(100s);
constexpr Duration kPeriod = 10ms;

// It holds what it is given until the test lets it through.
struct HeldLink : Link {
  void send(uint8_t type, ByteView body, Bytes payload) override {
    unsent += payload.size();
    Message message{type, body, std::move(payload)};
    const auto take = [&]<class T>(const T& sent) -> Result<> {
      if constexpr (std::is_same_v<T, Delivery>) (sent.with_payload ? frames : headers).push_back(sent);
      if constexpr (std::is_same_v<T, Notices>) notices.push_back(sent);
      if constexpr (std::is_same_v<T, Presence>) presence = sent;
      if constexpr (std::is_same_v<T, Padding>) padding += message.payload.size();
      return {};
    };
    EXPECT_TRUE((wire::dispatch<Delivery, Notices, Padding, Presence>(message, take)));
  }
  size_t queued_bytes() const override { return unsent; }
  const Identity& peer() const override { return identity; }
  std::string peer_address() const override { return "reader"; }

  Identity identity;
  size_t unsent = 0;
  size_t padding = 0;
  std::vector<Delivery> frames;
  std::vector<Delivery> headers;
  std::vector<Notices> notices;
  Presence presence;  // the last
};

class ReaderSessionTest : public testing::Test {
 protected:
  ReaderSessionTest() {
    world_.run_for(1s);
    for (const uint32_t slot : {0U, 1U}) {
      StoredCamera& camera = *store_.open_camera(std::to_string(slot), Store::Use::writing).value();
      for (uint64_t index = 0; index < kFrames; ++index) {
        Entry entry{.payload = Bytes::stand_in(wire::encode(index), kFrameBytes)};
        const ClusterTime time = kFirstFrame + kPeriod * index;
        entry.header = {.run = kRun, .index = index, .seq = index, .bundle_time = time, .instant = time};
        entry.header.key = index % kGop == 0;
        store_.hold(camera, std::move(entry), true, 0ns);
      }
      EXPECT_TRUE(ask(Subscribe{.slot = slot, .camera = camera.name, .source = true}));
    }
  }

  template <class T>
  Result<> ask(const T& request) {
    const std::vector<std::byte> body = wire::encode(request);
    Message message{static_cast<uint8_t>(T::kType), body, {}};
    return session_.on_message(message);
  }

  void give_credit(Duration to_spare = 1s, uint32_t padding = 0) {
    ASSERT_TRUE(ask(Advance{
        .since = kFirstFrame - to_spare, .until = kFirstFrame + 2s, .in_time_below = 1300, .padding = padding}));
  }

  void drain() {
    for (int step = 0; step < 200; ++step) {
      link_.unsent = 0;
      world_.run_for(1ms);
    }
  }

  std::vector<uint64_t> frames_of(uint32_t slot) const {
    std::vector<uint64_t> indexes;
    for (const Delivery& frame : link_.frames) {
      if (frame.slot == slot) indexes.push_back(frame.header.index);
    }
    return indexes;
  }

  bool sent_oldest_first() const {
    return std::ranges::is_sorted(link_.frames, {}, [](const Delivery& frame) { return frame.header.instant; });
  }

  sim::World world_;
  sim::Computer& computer_ = world_.add_computer("node");
  sim::Process& process_ = computer_.start_process();
  Store store_{process_, process_.open(computer_.add_drive(8 * kSegmentBytes)), size_t{64} << 20,
               [](const Result<>& /*recovered*/) {}};
  HeldLink link_;
  Catalog catalog_;
  SilentSources sources_{catalog_};
  ReaderSession session_{process_, store_, sources_, link_};
};

TEST_F(ReaderSessionTest, AFullLinkIsGivenNoMoreAndThenGetsFramesByDeadline) {
  give_credit();
  world_.run_for(200ms);
  EXPECT_THAT(link_.frames, SizeIs(1));
  give_credit();
  EXPECT_NEAR(to_ms(link_.notices.back().link.queue), 200, 1);
  drain();
  EXPECT_THAT(link_.frames, SizeIs(2 * kFrames));
  EXPECT_TRUE(sent_oldest_first());
}

class SilenceTest : public ReaderSessionTest {
 protected:
  static constexpr SourceId kOwn = 1;
  static constexpr SourceId kOther = 2;

  SilenceTest() {
    camera_.claim.note_release({kOwn, "own"}, kRun);
    EXPECT_TRUE(
        catalog_.merge(record_of(Manifest{.source = kOwn, .version = 1, .machine = "own", .runs = {{"0", kRun}}})));
    EXPECT_TRUE(catalog_.merge(record_of(Manifest{.source = kOther, .version = 1, .machine = "other"})));
    hear(kOwn, kFirstFrame);
    hear(kOther, kFirstFrame);
    world_.run_for(10s);
  }

  void hear(SourceId source, ClusterTime through) {
    EXPECT_TRUE(catalog_.merge(Watermark{source, 1, ++watermarks_, through}, process_.now()));
  }

  UnlistedRuns told() {
    if (sources_.review(process_.now(), kFirstFrame + 10s)) camera_.tell_presence();
    return link_.presence.unlisted;
  }

  StoredCamera& camera_ = *store_.find_camera("0");
  uint64_t watermarks_ = 0;
};

TEST_F(SilenceTest, AnotherMachinesSilenceIsNotToldAsThatOfACamerasOwn) {
  hear(kOwn, kFirstFrame + 7s);
  EXPECT_EQ(told(), (UnlistedRuns{kFirstFrame, false}));
  EXPECT_EQ(link_.presence.agent, AgentState::released);
}

TEST_F(SilenceTest, ItCountsUntilTheWatermarkCoversIt) {
  hear(kOther, kFirstFrame + 7s);
  EXPECT_EQ(told(), (UnlistedRuns{kFirstFrame, true}));
  hear(kOwn, kFirstFrame + 7s);
  EXPECT_EQ(told(), (UnlistedRuns{kFirstFrame, true}));
  hear(kOwn, kFirstFrame + 11s);
  EXPECT_FALSE(told().may_exist());
}

TEST_F(SilenceTest, ThatOfItsOwnSourceEndsByAClosureAndNotByTime) {
  world_.run_for(10min);
  EXPECT_EQ(told(), (UnlistedRuns{kFirstFrame, true}));
  EXPECT_TRUE(catalog_.merge(record_of(SourceClosure{9, kOwn})));
  EXPECT_FALSE(told().may_exist());
}

TEST_F(ReaderSessionTest, ANewFrameWaitsBrieflyForOthersUnlessTheOtherHolderNeedsThatTime) {
  give_credit();
  drain();
  StoredCamera& camera = *store_.open_camera("0", Store::Use::writing).value();
  auto wait_with = [&, index = kFrames](Duration to_spare) mutable {
    const ClusterTime time = kFirstFrame + kPeriod * index;
    give_credit(to_spare - kPeriod * index);
    Entry entry{.payload = Bytes::stand_in(wire::encode(index), 100)};
    entry.header = {.run = kRun, .index = index, .seq = index, .bundle_time = time, .instant = time};
    const MachineTime came = process_.now();
    store_.hold(camera, std::move(entry), true, 0ns);
    ++index;
    EXPECT_TRUE(world_.run_until([&] { return frames_of(0).size() == index; }, 1s));
    return to_ms(process_.now() - came);
  };
  EXPECT_NEAR(wait_with(400ms), 25, 1);
  EXPECT_NEAR(wait_with(180ms), 10, 1);
  EXPECT_EQ(wait_with(120ms), 0);
}

class CrowdedStore : public ReaderSessionTest {
 protected:
  CrowdedStore() {
    while (others_.size() < 100) others_.emplace_back(process_, store_, sources_, others_link_);
    give_credit();
    drain();
    world_.run_for(2s);
  }

  struct Cost {
    size_t rounds = 0;
    Duration longest_wait{};
  };
  // For three seconds, with a credit every 150 ms.
  Cost play(Duration to_spare, size_t frame_bytes) {
    StoredCamera& camera = *store_.open_camera("0", Store::Use::writing).value();
    Cost cost;
    for (int frame = 0; frame < 300; ++frame, ++index_) {
      const ClusterTime time = kFirstFrame + kPeriod * index_;
      if (frame == 150) link_.notices.clear();  // its rate has been measured
      if (frame % 15 == 0) {
        EXPECT_TRUE(ask(Advance{.since = time - to_spare, .until = time + 1s, .in_time_below = 999}));
      }
      Entry entry{.payload = Bytes::stand_in(wire::encode(index_), frame_bytes)};
      entry.header = {.run = kRun, .index = index_, .seq = index_, .bundle_time = time, .instant = time};
      store_.hold(camera, std::move(entry), true, 0ns);
      link_.unsent = 0;
      world_.run_for(kPeriod);
      const uint64_t waiting = index_ - link_.frames.back().header.index;
      if (frame >= 150) cost.longest_wait = std::max(cost.longest_wait, kPeriod * static_cast<int64_t>(waiting));
    }
    cost.rounds = link_.notices.size() * 2 / 3;
    return cost;
  }

  HeldLink others_link_;
  std::deque<ReaderSession> others_;
  uint64_t index_ = kFrames;
};

TEST_F(CrowdedStore, ALightLinkCostsFewRoundsASecondAndLeavesMostOfItsTimeToSpare) {
  const Cost at_400 = play(400ms, 1000);
  EXPECT_LE(at_400.rounds, 14);
  EXPECT_LE(at_400.longest_wait, 80ms);
  const Cost at_250 = play(250ms, 1000);
  EXPECT_LE(at_250.rounds, 27);
  EXPECT_LE(at_250.longest_wait, 50ms);
  EXPECT_EQ(play(120ms, 1000).longest_wait, 0ms);
}

TEST_F(CrowdedStore, AHeavyLinkWaitsNoLongerThanOnAnyStore) { EXPECT_LE(play(400ms, 30'000).longest_wait, 25ms); }

TEST_F(ReaderSessionTest, FramesThatFallDueInTheQueueGoWithoutTheirPayloads) {
  give_credit(100ms);
  world_.run_for(300ms);
  drain();
  EXPECT_THAT(link_.frames, SizeIs(1));
  EXPECT_THAT(link_.headers, SizeIs(2 * kFrames - 1));
  EXPECT_THAT(link_.headers, Each(Field(&Delivery::left_out, LeftOut::too_late)));
}

TEST_F(ReaderSessionTest, AShedCameraSendsOnlyHeadersAndThoseOnlyWhenNearlyDue) {
  give_credit();
  ASSERT_TRUE(ask(Want{.slot = 1, .shed = true}));
  drain();
  EXPECT_THAT(frames_of(0), SizeIs(kFrames));
  EXPECT_THAT(link_.headers, IsEmpty());
  give_credit(100ms);
  EXPECT_THAT(frames_of(1), IsEmpty());
  EXPECT_THAT(link_.headers, SizeIs(kFrames));
  EXPECT_THAT(link_.headers, Each(Field(&Delivery::left_out, LeftOut::shed)));
}

TEST_F(ReaderSessionTest, ACameraThatReturnsBringsTheFramesThatAreNotYetDue) {
  give_credit();
  ASSERT_TRUE(ask(Want{.slot = 1, .shed = true}));
  drain();
  ASSERT_TRUE(ask(Want{.slot = 1}));
  give_credit();
  drain();
  EXPECT_THAT(frames_of(1), SizeIs(kFrames));
}

TEST_F(ReaderSessionTest, ABrokenGopIsLeftOutUpToTheNextKeyframe) {
  give_credit();
  ASSERT_TRUE(ask(Want{.slot = 1, .broken_from = {kRun, 2}}));
  drain();
  EXPECT_THAT(frames_of(1), ElementsAre(0, 1, 4, 5, 6, 7));
  EXPECT_THAT(link_.headers, Each(Field(&Delivery::left_out, LeftOut::undecodable)));
}

TEST_F(ReaderSessionTest, AReaderThatTurnsElsewhereIsToldOfWhatWasQueued) {
  give_credit();
  ASSERT_TRUE(ask(ChooseSource{1, false}));
  drain();
  EXPECT_THAT(frames_of(1), IsEmpty());
  ASSERT_THAT(link_.notices.back().held, SizeIs(1));
  EXPECT_EQ(link_.notices.back().held.front().range, (Range{kRun, 0, kFrames}));
}

TEST_F(ReaderSessionTest, UnsubscribingEmptiesTheQueueOfThatCamera) {
  give_credit();
  ASSERT_TRUE(ask(Unsubscribe{1}));
  drain();
  EXPECT_THAT(frames_of(0), SizeIs(kFrames));
  EXPECT_THAT(frames_of(1), IsEmpty());
}

TEST_F(ReaderSessionTest, PaddingWaitsForEveryFrameAndDoesNotAddUp) {
  give_credit(1s, 500'000);
  give_credit(1s, 100'001);
  EXPECT_EQ(link_.padding, 0);
  drain();
  EXPECT_EQ(link_.padding, 100'001);
}

TEST_F(ReaderSessionTest, EndlessPaddingTakesOnlyALinksWindow) {
  give_credit();
  drain();
  give_credit(1s, UINT32_MAX);
  world_.run_for(100ms);
  EXPECT_GT(link_.padding, 0);
  EXPECT_LT(link_.padding, 2 * kFrameBytes);
}

TEST_F(ReaderSessionTest, BadValuesAreRefusedOrChangeNothing) {
  EXPECT_FALSE(ask(Advance{.since = ClusterTime::min(), .until = kFirstFrame}));
  EXPECT_FALSE(ask(Advance{.since = kFirstFrame, .until = ClusterTime::max()}));
  EXPECT_TRUE(ask(Want{.slot = 9, .shed = true}));
  EXPECT_TRUE(ask(ChooseSource{9, false}));
  EXPECT_TRUE(ask(Fetch{{9, {kRun, 0, UINT64_MAX}}}));
  EXPECT_TRUE(ask(Want{.slot = 0, .broken_from = {UINT64_MAX, UINT64_MAX}}));
  for (const int8_t priority : {int8_t{INT8_MIN}, int8_t{INT8_MAX}}) {
    EXPECT_TRUE(ask(Advance{.since = kFirstFrame - 1s, .until = kFirstFrame + 2s, .priority = priority}));
  }
  drain();
  EXPECT_THAT(link_.frames, SizeIs(2 * kFrames));
}

}  // namespace
}  // namespace framealign
