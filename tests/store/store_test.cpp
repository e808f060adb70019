#include "node/store/store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/core/limits.h"
#include "base/files/descriptor.h"
#include "base/wire/manifest.h"
#include "node/store/ring/scrub.h"
#include "store/store_fixture.h"
#include "support/checkout.h"

namespace framealign {
namespace {

using testing::HasSubstr;

TEST_F(StoreTest, KeepsEveryConfirmedFrameThroughPowerLossesMidWrite) {
  drive_.write_latency = 20ms;
  for (size_t round = 0; round < 30; ++round) {
    put(5 + round % 7, 20'000);
    restart();
    ASSERT_TRUE(confirmed_.without(readable()).empty()) << "after power loss " << round;
  }
  EXPECT_GT(confirmed_.size(), 100);
  EXPECT_LT(confirmed_.size(), next_index_);
}

TEST_F(StoreTest, KeepsUpWithAShowThatFillsSeveralBatchesInEachCommit) {
  drive_.write_latency = 200us;
  for (int commit = 0; commit < 100; ++commit) put_at_once(36, size_t{1} << 20);  // 1.9 GB/s, on a disk of 2
  world_.run_for(200ms);
  EXPECT_EQ(confirmed_.size(), next_index_);
  EXPECT_EQ(world_.count_of("store_stopped_saving"), 0);
}

TEST_F(StoreTest, ConfirmsNoBatchThatWasWrittenBehindAFailedOne) {
  put_at_once(30, size_t{1} << 20);  // two batches, of 9 ms each
  drive_.full = true;
  ASSERT_TRUE(world_.run_until([this] { return !refused_.empty(); }, 1s));
  drive_.full = false;
  ASSERT_LT(refused_.size(), 30);
  world_.run_for(1s);
  put_at_once(30, size_t{1} << 20);
  world_.run_for(1s);
  restart();
  EXPECT_TRUE(confirmed_.contains({kRun, 30, 60}));
  EXPECT_TRUE(confirmed_.without(readable()).empty());
}

TEST_F(StoreTest, ADiskThatIsBehindSavesOlderFramesBeforeNewOnes) {
  drive_.set_write_mbps(400);  // half of the show
  put(300, size_t{1} << 20);
  ASSERT_FALSE(refused_.empty());
  const uint64_t first_refused = refused_.ranges().front().first;
  EXPECT_EQ(refused_.ranges(), (std::vector<Range>{{kRun, first_refused, 300}}));
  ASSERT_TRUE(
      world_.run_until([this] { return store_->gate().saves_until() > make_entry(250, 8).header.bundle_time; }, 5s));
  store_->put(*camera_, make_entry(first_refused, 8), false, writer_, 0);
  put(1);
  world_.run_for(100ms);
  EXPECT_EQ(confirmed_.ranges(), (std::vector<Range>{{kRun, 0, first_refused + 1}}));

  world_.run_for(2s);
  EXPECT_FALSE(store_->gate().saves_until());
  EXPECT_TRUE(store_->gate().saving());
}

TEST_F(StoreTest, OverwritesTheOldestAndRemembersItsHorizon) {
  put(600, size_t{1} << 20);
  world_.run_for(2s);
  const RangeSet before = camera_->saved;
  const ClusterTime horizon = store_->ring().horizon();
  ASSERT_EQ(before.ranges().size(), 1);
  EXPECT_EQ(before.ranges().front().end, 600);
  EXPECT_GT(before.size(), 200);
  EXPECT_EQ(horizon, make_entry(before.ranges().front().first - 1, 8).header.instant);

  restart();
  EXPECT_EQ(readable().ranges(), before.ranges());
  EXPECT_EQ(store_->ring().horizon(), horizon);
  EXPECT_EQ(store_->ring().newest(), make_entry(599, 8).header.instant);
}

// As a node does that came back empty. Newest first, and beside live frames.
TEST_F(StoreTest, RepairedCopiesDoNotOutlastNewerFramesEvenAfterARestart) {
  constexpr size_t kFrameBytes = size_t{1} << 20;
  constexpr uint64_t kLeastHeld = 5 * (kSegmentBytes / kFrameBytes - 1);  // of eight segments, two are open
  next_index_ = 1000;
  for (uint64_t index = 1000; index > 850; --index) {
    store_->put_copy(*camera_, make_entry(index - 1, kFrameBytes), writer_, 0);
    if (index % 3 == 0) put(1, kFrameBytes);
  }
  for (int round = 0; round < 20; ++round) {
    world_.run_for(1s);
    if (round == 3) restart();
    ASSERT_TRUE(camera_->saved.contains({kRun, next_index_ - kLeastHeld, next_index_})) << "round " << round;
    ASSERT_LT(store_->ring().horizon(), make_entry(next_index_ - kLeastHeld, 8).header.instant);
    put(10, kFrameBytes);
  }
  EXPECT_TRUE(refused_.empty());
}

TEST_F(StoreTest, RestartsUseUpNoHistory) {
  for (int round = 0; round < 30; ++round) {
    for (int turn = round; turn < round + 2; ++turn) {
      turn % 2 == 0 ? put(1) : store_->put_copy(*camera_, make_entry(next_index_++, 8), writer_, 0);
      world_.run_for(100ms);
    }
    restart();
  }
  EXPECT_EQ(store_->ring().used(), 2 * kSegmentBytes);
  EXPECT_EQ(readable().size(), next_index_);
}

TEST_F(StoreTest, AFloodOfRepairNeitherRefusesNorHoldsUpAnAgentsFrames) {
  drive_.write_latency = 30ms;
  for (uint64_t index = 0; index < 200; ++index) {
    store_->put_copy(*camera_, make_entry(index, size_t{1} << 20), writer_, 0);
  }
  EXPECT_FALSE(store_->gate().has_room_for_repair());
  world_.run_for(Store::kCommitInterval);
  next_index_ = 1000;
  put(1);
  world_.run_for(2 * drive_.write_latency + Store::kCommitInterval);
  EXPECT_TRUE(confirmed_.contains({kRun, 1000, 1001}));
  EXPECT_TRUE(store_->gate().saving());
}

TEST_F(StoreTest, ARingThatMayGrowHoldsTheDefaultHistoryAndLittleMore) {
  constexpr size_t kFrames = kDefaultHistory / 10ms;
  constexpr size_t kFrameBytes = 500'000;
  drive_.size_limit = uint64_t{1} << 40;
  put(kFrames, kFrameBytes);
  EXPECT_EQ(store_->ring().horizon(), ClusterTime{});
  put(2 * kFrames, kFrameBytes);
  world_.run_for(1s);
  const RangeSet held = camera_->saved;
  EXPECT_GE(held.size(), kFrames);
  EXPECT_LT(held.size(), kFrames * 5 / 4);
  restart();
  EXPECT_EQ(readable().ranges(), held.ranges());
}

// With a request or two for each of its 5,000 commits, this start would take 10 s.
TEST_F(StoreTest, AStartDoesNotWaitForTheDiskOnceForEachCommit) {
  put(10'000);
  world_.run_for(1s);
  drive_.read_latency = 1ms;
  restart();
  EXPECT_EQ(readable().size(), 10'000);
}

TEST_F(StoreTest, SavesFramesWhileItReadsAFullRingAndOverwritesOnlyTheOldest) {
  constexpr size_t kLarge = size_t{1} << 20;
  put(400, kLarge);
  world_.run_for(1s);
  const Range before = camera_->saved.ranges().front();
  drive_.read_latency = 100ms;
  begin_restart();
  ASSERT_TRUE(world_.run_until([this] { return store_->ring().writable(); }, 10s));
  confirmed_.clear();
  store_->put(*camera_, make_entry(300, kLarge), false, writer_, 0);  // which it has, but has not found yet
  put(30, kLarge);
  world_.run_for(100ms);
  EXPECT_EQ(confirmed_.size(), 31);
  put(10, kLarge);  // these need a segment that it has yet to read
  ASSERT_FALSE(store_->require_history());

  ASSERT_TRUE(world_.run_until([this] { return recovery_.has_value(); }, 10s));
  world_.run_for(1s);
  const RangeSet after = camera_->saved;
  ASSERT_EQ(after.ranges().size(), 1);
  EXPECT_EQ(after.ranges().front().end, next_index_);
  EXPECT_THAT(after.ranges().front().first, testing::AllOf(testing::Gt(before.first), testing::Le(before.first + 64)));
  EXPECT_EQ(store_->found_until(), make_entry(before.end - 1, 8).header.instant);
  drive_.read_latency = 1ms;
  restart();
  EXPECT_EQ(camera_->saved.ranges(), after.ranges());
}

TEST_F(StoreTest, WritesNothingToAnotherClustersRingWhileItReadsIt) {
  put(100, size_t{1} << 20);
  world_.run_for(1s);
  const RangeSet before = camera_->saved;
  drive_.read_latency = 50ms;
  begin_restart({.cluster = 7});
  put(500);
  ASSERT_TRUE(recovery_ && !*recovery_);
  restart();
  EXPECT_EQ(camera_->saved.ranges(), before.ranges());
}

TEST_F(StoreTest, ForgetsCorruptRecordsAfterARestart) {
  put(200, 20'000);
  world_.run_for(1s);
  drive_.corrupt();
  restart();
  const Scrub scrub(*process_, *store_);
  world_.run_for(5s);
  const RangeSet claimed = camera_->saved;
  EXPECT_LT(claimed.size(), 200);
  EXPECT_EQ(readable().ranges(), claimed.ranges());
}

TEST_F(StoreTest, ADamagedRecordDoesNotHideItsRepairedCopyAfterARestart) {
  put(200, 20'000);
  world_.run_for(1s);
  drive_.corrupt();
  restart();
  ASSERT_LT(readable().size(), 200);
  next_index_ = 0;
  put(200, 20'000);
  world_.run_for(1s);
  restart();
  EXPECT_EQ(readable().size(), 200);
  EXPECT_EQ(camera_->saved.size(), 200);
}

TEST_F(StoreTest, WritesAFrameAgainOnlyIfItsCopyFromBeforeARestartIsTorn) {
  const auto bytes_written_for_frame_zero = [&] {
    const uint64_t before = store_->ring().written();
    confirmed_.clear();
    next_index_ = 0;
    put(1);
    world_.run_for(5s);
    EXPECT_EQ(confirmed_.size(), 1);
    return store_->ring().written() - before;
  };
  EXPECT_GT(bytes_written_for_frame_zero(), 0);
  EXPECT_EQ(bytes_written_for_frame_zero(), 0);
  restart();
  EXPECT_EQ(bytes_written_for_frame_zero(), 0);

  restart();
  const uint64_t record = camera_->index.find({kRun, 0})->offset;
  const std::vector<Bytes> noise{Bytes::copy_of(bytes_of("torn"))};
  drive_.contents().apply(std::make_shared<const sim::Platter::Writing>(record, noise), record, record + 4);
  EXPECT_GT(bytes_written_for_frame_zero(), 0);
  EXPECT_EQ(readable().size(), 1);
}

TEST_F(StoreTest, AFullDiskConfirmsNothingButStillOffersTheFrames) {
  drive_.full = true;
  put(10);
  world_.run_for(100ms);
  EXPECT_TRUE(confirmed_.empty());
  EXPECT_EQ(refused_.size(), 10);
  EXPECT_FALSE(store_->gate().saving());
  EXPECT_NE(camera_->index.find({kRun, 9}), nullptr);

  drive_.full = false;
  put(1);
  world_.run_for(2s);
  EXPECT_EQ(readable().ranges(), (std::vector<Range>{{kRun, 10, 11}}));
  EXPECT_TRUE(store_->gate().saving());
}

TEST_F(StoreTest, ALogThatTakesAnothersPlaceIsSavedUnderItsOwnName) {
  StoredCamera& first = *store_->open_camera(log_name("first", kRun, false), Store::Use::writing).value();
  drive_.full = true;
  store_->put(first, make_entry(0, 8), false, 0, 0);
  world_.run_for(1s);
  ASSERT_TRUE(first.name.empty());
  drive_.full = false;
  const std::string name = log_name("the-second", kRun, false);
  ASSERT_EQ(store_->open_camera(name, Store::Use::writing).value(), &first);
  store_->put(first, make_entry(1, 8), false, 0, 0);
  world_.run_for(1s);
  restart();
  ASSERT_NE(store_->find_camera(name), nullptr);
  EXPECT_EQ(store_->find_camera(name)->saved.ranges(), (std::vector<Range>{{kRun, 1, 2}}));
}

TEST_F(StoreTest, RefusesARingFromALaterRelease) {
  BatchIndex index{.header{.version = kRingVersion + 1}};
  overwrite_start_of_disk(encode_batch_index(index, 0));
  restart();
  EXPECT_THAT(recovery_.value_or(Result<>()).error(), HasSubstr("format version 2"));
}

TEST_F(StoreTest, KeepsItsIdentityAndRefusesAnotherClusterUnlessAdopted) {
  restart({.cluster = 1});
  put(10);
  world_.run_for(1s);
  const uint64_t identity = store_->ring().identity("node");
  restart({.cluster = 2});
  EXPECT_THAT(recovery_.value_or(Result<>()).error(), HasSubstr("another cluster"));

  restart({.cluster = 2, .adopts = true});
  put(10);
  world_.run_for(1s);
  restart({.cluster = 2});
  EXPECT_TRUE(recovery_.value_or(failure("none")));
  EXPECT_EQ(readable().size(), 20);
  EXPECT_EQ(store_->ring().identity("node"), identity);

  drive_.contents() = {};
  restart({.cluster = 2});
  EXPECT_NE(store_->ring().identity("node"), identity);
}

// The first 16 blocks of a ring that a node of release 0.1.0 wrote, in a show of two cameras.
TEST_F(StoreTest, OpensARealRingWithNoLabelWhole) {
  const std::string ring = read_file(in_checkout("tests/store/ring-0.1.0")).value();
  overwrite_start_of_disk({bytes_of(ring).begin(), bytes_of(ring).end()});
  restart({.cluster = 1});
  const Scrub scrub(*process_, *store_);
  world_.run_for(1s);
  EXPECT_EQ(store_->find_camera("camera-0")->saved.size(), 15);
  EXPECT_EQ(store_->find_camera("camera-1")->saved.size(), 19);
}

// Written by release 0.1.0. Every later release must read it.
TEST_F(StoreTest, ReadsFormatVersion1) {
  constexpr std::string_view kHex =
      "7361e03a683dcae846415247010000006700000000100000010000000000000007000000000000000100000080ba953e000000000000"
      "000000000000010000000600000063616d6572610110000000000000050000000000000080ba953e0000000008000000000110000000"
      "0000000500000000000000050000000000000080ba953e0000000080ba953e00000000000000000000000000000000000000008ca7aa"
      "39aae9038e010000000000000000000000000000003c000000010000000000000000000001a67b5f6bfcd94ea80500000000000000";
  std::vector<std::byte> bytes;
  for (size_t at = 0; at < kHex.size(); at += 2) {
    bytes.push_back(static_cast<std::byte>(std::stoi(std::string(kHex.substr(at, 2)), nullptr, 16)));
  }
  overwrite_start_of_disk(bytes);
  restart({.cluster = 1});
  EXPECT_EQ(readable().ranges(), (std::vector<Range>{{kRun, 5, 6}}));

  // It has no label, and takes that of the first cluster to write to it.
  next_index_ = 6;
  put(1);
  world_.run_for(1s);
  restart({.cluster = 1});
  EXPECT_EQ(readable().ranges(), (std::vector<Range>{{kRun, 5, 7}}));
  restart({.cluster = 2});
  EXPECT_FALSE(recovery_.value_or(Result<>()));
}

}  // namespace
}  // namespace framealign
