#include <gmock/gmock.h>

#include "node/store/ring/scrub.h"
#include "node/store/serve/entry_server.h"
#include "node/store/serve/reader_session.h"
#include "node/store/serve/run_inventory.h"
#include "store/store_fixture.h"

namespace framealign {
namespace {

constexpr size_t kFrameBytes = size_t{1} << 20;
constexpr uint64_t kFrames = 60'000;  // ten minutes, in 15 chapters
constexpr uint64_t kOld = 10'000;

ClusterTime time_of(uint64_t index) { return make_entry(index, 8).header.bundle_time; }

struct Reader : Link {
  void send(uint8_t type, ByteView body, Bytes payload) override {
    Message message{type, body, std::move(payload)};
    const auto take = [&]<class T>(const T& sent) -> Result<> {
      if constexpr (std::is_same_v<T, FetchedEntry>) delivered.add(Range::of(sent.header.position()));
      if constexpr (std::is_same_v<T, Found>) found = sent;
      if constexpr (std::is_same_v<T, Notices>) {
        answered = sent.answered;
        for (const SlotRange& item : sent.held) held.add(item.range);
        for (const SlotRange& item : sent.gone) gone.add(item.range);
        for (const SlotRange& item : sent.in_time) in_time.add(item.range);
      }
      return {};
    };
    EXPECT_TRUE((wire::dispatch<Delivery, Notices, Presence, Found, FetchedEntry, FetchEnded>(message, take)));
  }
  size_t queued_bytes() const override { return 0; }
  const Identity& peer() const override { return identity; }
  std::string peer_address() const override { return "reader"; }

  Identity identity;
  uint64_t answered = 0;
  RangeSet held;
  RangeSet gone;
  RangeSet in_time;
  RangeSet delivered;
  std::optional<Found> found;
};

class ChaptersTest : public StoreTest {
 protected:
  ChaptersTest() : StoreTest(2048) {
    put(kFrames, kFrameBytes);
    world_.run_for(1s);
  }

  uint64_t indexed() const { return camera_->saved.without(camera_->shelf.entries()).size(); }
  bool in_index(uint64_t index) const { return camera_->index.find({kRun, index}) != nullptr; }

  template <class T>
  void ask(const T& request) {
    if (!session_) session_.emplace(*process_, *store_, sources_, reader_);
    const std::vector<std::byte> body = wire::encode(request);
    Message message{static_cast<uint8_t>(T::kType), body, {}};
    ASSERT_TRUE(session_->on_message(message));
  }

  Reader reader_;
  Catalog catalog_;
  SilentSources sources_{catalog_};
  std::optional<ReaderSession> session_;
};

TEST_F(ChaptersTest, OldFramesLeaveTheIndexAndComeBackWhileTheyAreRead) {
  EXPECT_LT(indexed(), kFrames / 2);
  EXPECT_FALSE(in_index(kOld));
  EXPECT_EQ(readable().ranges(), (std::vector<Range>{{kRun, 0, kFrames}}));
  world_.run_for(10s);
  EXPECT_FALSE(in_index(kOld));
  EXPECT_EQ(camera_->saved.size(), kFrames);
}

TEST_F(ChaptersTest, AStartReadsOnlyTheLatestChapter) {
  restart();
  EXPECT_LT(indexed(), kFrames / 10);
  EXPECT_EQ(store_->found_until(), time_of(kFrames - 1));
  EXPECT_EQ(readable().ranges(), (std::vector<Range>{{kRun, 0, kFrames}}));
}

TEST_F(ChaptersTest, TheRingGoesRoundThroughRestartsAndKeepsAllThatFits) {
  for (int round = 0; round < 12; ++round) {
    put(7001, kFrameBytes);
    world_.run_for(1s);
    const RangeSet before = camera_->saved;
    restart();
    ASSERT_EQ(camera_->saved.ranges(), before.ranges());
    ASSERT_LT(indexed(), kFrames / 5);
    ASSERT_EQ(before.ranges().size(), 1);
    ASSERT_GT(before.size(), kFrames);
    ASSERT_EQ(store_->ring().horizon(), time_of(before.ranges().front().first - 1));
  }
  EXPECT_TRUE(refused_.empty());
  const RangeSet claimed = camera_->saved;
  EXPECT_EQ(readable().ranges(), claimed.ranges());
}

TEST_F(ChaptersTest, DamageIsFoundByTheScrubAndStaysKnown) {
  drive_.corrupt(400);
  restart();
  const Scrub scrub(*process_, *store_);
  world_.run_for(5min);
  const RangeSet claimed = camera_->saved;
  EXPECT_THAT(claimed.size(), testing::AllOf(testing::Lt(kFrames), testing::Gt(kFrames * 9 / 10)));
  ASSERT_FALSE(camera_->shelf.empty());
  EXPECT_EQ(readable().ranges(), claimed.ranges());
  EXPECT_EQ(camera_->saved.ranges(), claimed.ranges());
}

TEST_F(ChaptersTest, AFrameThatWasSavedTwiceOutlivesItsFirstCopy) {
  store_->put(*camera_, make_entry(kOld, kFrameBytes), false, writer_, 0);
  put(kFrames / 2, kFrameBytes);
  ASSERT_GT(store_->ring().horizon(), time_of(kOld));
  ASSERT_FALSE(in_index(kOld));
  EXPECT_TRUE(readable().contains({kRun, kOld, kOld + 1}));
}

TEST_F(ChaptersTest, ARewindStartsAtItsTimeAndIsNotAnsweredBeforeThat) {
  RunInventory inventory(*store_, reader_.identity, {.number = 1, .cameras = {"camera"}, .from = time_of(kOld)});
  // The log has no keyframe, so the search for one loads all three chapters back to its start.
  for (uint64_t round = 1; round <= 3; ++round) {
    EXPECT_EQ(inventory.answer(round, ClusterTime::max()).back().coverage, Coverage::loading);
    world_.run_for(1s);
  }
  const RunHolding run = inventory.answer(4, ClusterTime::max()).back().runs.at(0);
  EXPECT_EQ(run.places.bundle_before, kOld - 1);
  EXPECT_EQ(run.places.first_within, kOld);
  EXPECT_EQ(run.saved.at(0).end, kFrames);

  EntryServer server(*process_, *store_, reader_, [] { return ClusterTime::max(); });
  ASSERT_TRUE(server.open({.ticket = 1, .log = "camera", .entries = {kRun, kOld, 3 * kOld}}));
  world_.run_for(1min);
  EXPECT_EQ(reader_.delivered.ranges(), (std::vector<Range>{{kRun, kOld, 3 * kOld}}));
}

TEST_F(ChaptersTest, OneLateFrameDoesNotMakeItsWholeChapterLate) {
  const uint64_t late = next_index_++;
  store_->put(*camera_, make_entry(late, kFrameBytes), true, writer_, 0, 2s);
  put(kFrames / 2, kFrameBytes);
  world_.run_for(1s);
  ASSERT_FALSE(in_index(late));
  ask(Subscribe{.camera = "camera", .from_time = time_of(late - kOld)});
  ask(Advance{.number = 1, .since = time_of(next_index_ - 1), .until = time_of(next_index_), .in_time_below = 1000});
  EXPECT_TRUE(reader_.in_time.contains({kRun, late - kOld, late}));
  EXPECT_FALSE(reader_.in_time.contains({kRun, late, late + 1}));
  EXPECT_TRUE(reader_.in_time.contains({kRun, late + 1, next_index_}));
}

TEST_F(ChaptersTest, ALiveReaderFromLongAgoWaitsForNoDisk) {
  ask(Subscribe{.camera = "camera", .from_time = time_of(kOld)});
  ask(Advance{.number = 1, .since = time_of(kFrames - 1), .until = time_of(kFrames), .in_time_below = 1000});
  EXPECT_EQ(reader_.answered, 1);
  EXPECT_TRUE(reader_.held.contains({kRun, kOld, kFrames}));
  EXPECT_TRUE(reader_.in_time.contains({kRun, kOld, kFrames}));
  ask(Fetch{{0, {kRun, kOld, kFrames - 1}}});
  world_.run_for(1s);
  EXPECT_TRUE(reader_.gone.contains({kRun, kOld, kFrames - 100}));
  EXPECT_EQ(world_.count_of("ring_chapter_loaded"), 0);
}

TEST_F(ChaptersTest, ALookupFindsAnOldFrame) {
  ask(Lookup{.camera = "camera", .run = kRun, .seq = kOld});
  world_.run_for(1s);
  EXPECT_EQ(reader_.found.value_or(Found{}).header.seq, kOld);
}

}  // namespace
}  // namespace framealign
