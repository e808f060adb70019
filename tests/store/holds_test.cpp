#include "store/store_fixture.h"

namespace framealign {
namespace {

constexpr size_t kFrameBytes = 160'000;  // at 100 frames a second, a segment lasts about 2 s
constexpr uint64_t kSegments = 16;

class Holds : public StoreTest {
 protected:
  Holds() : StoreTest(kSegments) {}

  void hold(std::vector<Range> kept = {}) {
    hold_.progress = {{"camera", std::move(kept)}};
    store_->retention().follow({hold_});
  }
  // Frames are 10 s apart, so that the ring has no need to grow for its usual history.
  static Entry entry_at(uint64_t index) {
    Entry entry = make_entry(index, kFrameBytes);
    entry.header.bundle_time = entry.header.instant = ClusterTime(1h + 10s * index);
    entry.header.key = index % 50 == 0;
    return entry;
  }
  void capture(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      store_->put(*camera_, entry_at(next_index_++), true, writer_, 0);
      world_.run_for(10ms);
    }
    world_.run_for(100ms);
  }
  // As an agent does, it sends only what the store is ready for. Returns how many of them that was.
  uint64_t send_old_backlog(uint64_t from, uint64_t end) {
    late_ = store_->open_camera("late", Store::Use::writing).value();
    for (int waits = 0; from < end && waits < 100; world_.run_for(10ms)) {
      const Entry entry = make_entry(from, kFrameBytes);
      waits = entry.header.bundle_time <= store_->gate().saves_after() ? waits + 1 : 0;
      if (waits == 0) store_->put(*late_, make_entry(from++, kFrameBytes), false, 0, 0);
    }
    world_.run_for(100ms);
    return from;
  }
  // A take of `count` frames, which begins when frame `at` of the first run would.
  void save_take(RunId run, uint64_t at, uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      Entry entry = entry_at(at + index);
      std::tie(entry.header.run, entry.header.index) = std::tie(run, index);
      store_->put(*camera_, entry, false, writer_, 0);
    }
    world_.run_for(1s);
  }
  // As a peer does, it offers again whatever was declined.
  void offer_old_copies(uint64_t count) {
    late_ = store_->open_camera("late", Store::Use::writing).value();
    for (int round = 0; round < 5; ++round, world_.run_for(1s)) {
      for (uint64_t index = count; index-- > 0 && store_->holdings({}).has_room_for_held; world_.run_for(5ms)) {
        if (!late_->saved.contains({kRun, index, index + 1}))
          store_->put_copy(*late_, make_entry(index, kFrameBytes), 0, 0);
      }
    }
  }
  std::vector<Range> lacked() { return store_->retention().lacked_in(*camera_).ranges(); }
  uint64_t first_saved() const { return camera_->saved.ranges().front().first; }
  HoldStanding standing() const { return store_->retention().standings().at(0); }

  Hold hold_{.id = 1, .version = 1, .name = "iso", .cameras = {"cam*", "late"}};
  StoredCamera* late_ = nullptr;
};

TEST_F(Holds, TheRingGrowsToKeepWhatARecordingLacks) {
  drive_.size_limit = 200 * kSegmentBytes;
  hold();
  capture(10'000);
  EXPECT_EQ(readable().size(), 10'000);
  EXPECT_TRUE(refused_.empty());
  EXPECT_EQ(standing().lacked_entries, 10'000);
}

TEST_F(Holds, ACameraIsKeptThoughItsPlaceOnceHadANameThatNoHoldCovers) {
  hold();
  StoredCamera& stranger = *store_->open_camera("stranger", Store::Use::reading).value();
  ++stranger.pins;
  world_.run_for(1s);
  --stranger.pins;
  store_->forget_if_unused(stranger);
  camera_ = store_->open_camera("camera-2", Store::Use::writing).value();
  ASSERT_EQ(camera_, &stranger);
  capture(10);
  EXPECT_EQ(lacked(), (std::vector<Range>{{kRun, 0, 10}}));
}

TEST_F(Holds, ItDoesNotGrowForARecordingThatKeepsUp) {
  drive_.size_limit = 200 * kSegmentBytes;
  for (int second = 0; second < 100; ++second) {
    hold({{kRun, 0, next_index_}});
    capture(100);
  }
  EXPECT_EQ(store_->ring().capacity(), kSegments * kSegmentBytes);
}

TEST_F(Holds, NorForOtherCamerasOtherTimesOrAHoldThatIsOver) {
  drive_.size_limit = 200 * kSegmentBytes;
  std::vector<Hold> holds(6, hold_);
  holds[0].cameras = {"other*"};
  holds[1].key_cameras = {"other*"};
  holds[2].from = ClusterTime(1000h);
  holds[3].to = entry_at(99).header.bundle_time;
  holds[3].progress = {{"camera", {{kRun, 0, 60}}, {{{kRun, 60, 100}, Loss::unwritten}}}};
  holds[4].state = HoldState::given_up;
  holds[5].state = HoldState::released;
  for (size_t i = 0; i < holds.size(); ++i) holds[i].id = i + 1;
  store_->retention().follow(holds);
  capture(10'000);
  EXPECT_EQ(store_->ring().capacity(), kSegments * kSegmentBytes);
}

TEST_F(Holds, ARecordingNeedsTheKeyframeBeforeItsStart) {
  hold_.from = entry_at(70).header.bundle_time;
  hold();
  capture(100);
  world_.run_for(1s);
  EXPECT_EQ(standing().lacked_entries, 50);
}

TEST_F(Holds, ItSaysHowMuchIsLackedThoughThatIsAllInOneSegment) {
  hold({{kRun, 0, 20}});
  capture(51);
  world_.run_for(1s);
  EXPECT_EQ(standing().lacked_for, 300s);
  restart();
  hold({{kRun, 0, 30}});
  world_.run_for(1s);
  EXPECT_EQ(standing().lacked_for, 200s);
}

TEST_F(Holds, AHoldThatComesJustBeforeItsFramesWouldGoSavesThem) {
  drive_.size_limit = 200 * kSegmentBytes;
  capture(5000);
  const uint64_t first = first_saved();
  hold();
  put_at_once(400, kFrameBytes);
  world_.run_for(1s);
  EXPECT_EQ(first_saved(), first);
  EXPECT_TRUE(refused_.empty());
}

TEST_F(Holds, TheTimeLeftIsTrueAndThenTheOldestFramesGo) {
  drive_.size_limit = 40 * kSegmentBytes;
  hold();
  capture(2000);
  const TrueTime foretold = world_.now() + standing().time_left;
  while (first_saved() == 0 && next_index_ < 20'000) {
    store_->put(*camera_, entry_at(next_index_++), true, writer_, 0);
    world_.run_for(10ms);
  }
  EXPECT_NEAR(to_seconds(world_.now() - foretold), 0, 4);
  EXPECT_GT(next_index_, 7500);
  capture(500);
  EXPECT_TRUE(refused_.empty());
  EXPECT_LT(standing().time_left, 3s);
}

TEST_F(Holds, OnAFullDiskRepairWaitsForTheRecording) {
  hold();
  capture(3200);
  world_.run_for(1s);
  EXPECT_FALSE(store_->gate().has_room_for_repair());
  StoredCamera& other = *store_->open_camera("other", Store::Use::writing).value();
  for (uint64_t index = 3000; index < 3250; ++index) store_->put_copy(other, entry_at(index), 0, 0);
  world_.run_for(1s);
  EXPECT_EQ(first_saved(), 0);

  hold({{kRun, 0, next_index_}});
  world_.run_for(1s);
  EXPECT_EQ(other.saved.size(), 250);
  EXPECT_TRUE(store_->gate().has_room_for_repair());
}

TEST_F(Holds, ABacklogOlderThanTheHistoryOverwritesItselfAndNotYoungerFrames) {
  capture(5000);
  const uint64_t young = camera_->saved.size();
  ASSERT_EQ(send_old_backlog(0, 10'000), 10'000);
  EXPECT_GT(camera_->saved.size(), young * 3 / 4);
  EXPECT_TRUE(late_->saved.contains({kRun, 9900, 10'000}));
}

TEST_F(Holds, SuchABacklogWaitsInItsSpoolUntilTheRecordingHasTakenItsStart) {
  capture(5000);
  hold({{kRun, 0, 5000}});
  uint64_t sent = 0;
  uint64_t taken = 0;
  for (int round = 0; round < 100 && taken < 5000; ++round) {
    sent = send_old_backlog(sent, 5000);
    ASSERT_LT(sent, taken + 1000);
    const std::optional<Range> next = late_->saved.first_from({kRun, taken});
    ASSERT_TRUE(next && next->first == taken) << taken;
    taken = next->end;
    hold_.progress = {{"camera", {{kRun, 0, 5000}}}, {"late", {{kRun, 0, taken}}}};
    store_->retention().follow({hold_});
  }
  EXPECT_EQ(taken, 5000);
}

TEST_F(Holds, AndItPushesOutNothingThatARecordingLacks) {
  capture(5000);
  hold();
  world_.run_for(1s);
  const uint64_t first = first_saved();
  EXPECT_LT(send_old_backlog(0, 5000), 500);
  EXPECT_EQ(first_saved(), first);
}

TEST_F(Holds, WhileTheDiskHasRoomTheRingGrowsForSuchABacklog) {
  capture(5000);
  drive_.size_limit = 200 * kSegmentBytes;
  ASSERT_EQ(send_old_backlog(0, 10'000), 10'000);
  EXPECT_EQ(late_->saved.size(), 10'000);
  EXPECT_LT(store_->ring().capacity(), 90 * kSegmentBytes);
}

TEST_F(Holds, ShelvedFramesAreKeptThroughARestart) {
  drive_.size_limit = 1000 * kSegmentBytes;
  hold();
  capture(40'000);
  restart();
  hold();
  ASSERT_FALSE(camera_->shelf.empty());
  capture(30'000);
  EXPECT_TRUE(camera_->saved.contains({kRun, 0, 70'000}));
  EXPECT_EQ(standing().oldest_lacked, entry_at(0).header.bundle_time);
}

TEST_F(Holds, EachRunIsCutToTheHoldsSpanByItself) {
  hold_.from = entry_at(101).header.bundle_time;
  hold_.to = entry_at(149).header.bundle_time;
  hold();
  save_take(kRun, 0, 200);
  save_take(first_run_of(2), 20, 30);  // a spare's, which overlap it
  save_take(first_run_of(3), 130, 40);
  EXPECT_EQ(lacked(), (std::vector<Range>{{kRun, 100, 150}, {first_run_of(3), 0, 20}}));
}

TEST_F(Holds, ACompleteHoldKeepsOnlyWhatTurnsUpFromItsTime) {
  std::tie(hold_.to, hold_.state) = std::pair(entry_at(99).header.bundle_time, HoldState::complete);
  hold({{kRun, 0, 100}});
  save_take(kRun, 0, 200);
  EXPECT_TRUE(store_->retention().standings().empty());
  save_take(first_run_of(2), 90, 30);
  EXPECT_EQ(standing().lacked_entries, 10);
}

TEST_F(Holds, FramesThatWereCalledLostAreOwedAgainOnceTheyAreSaved) {
  hold_.progress = {{"camera", {{kRun, 0, 60}}, {{{kRun, 60, ManifestRun::kOpen}, Loss::lost}}}};
  store_->retention().follow({hold_});
  save_take(kRun, 0, 100);
  EXPECT_EQ(standing().lacked_entries, 40);
}

TEST_F(Holds, RunsBelowTheFloorAreKeptOnlyForAnOlderCursor) {
  hold_.progress = {{.name = "camera", .resumes_from = {{kRun, 70}}, .floor = kRun + 1}};
  store_->retention().follow({hold_});
  save_take(kRun, 0, 100);
  EXPECT_EQ(lacked(), (std::vector<Range>{{kRun, 70, 100}}));
  EXPECT_EQ(standing().lacked_entries, 0) << "so `finish` does not wait for them";
}

TEST_F(Holds, ARingThatCannotGrowTakesOldCopiesOnlyIfARecordingLacksThem) {
  capture(5000);
  offer_old_copies(300);
  EXPECT_EQ(late_->saved.size(), 0);
  hold({{kRun, 0, 5000}});
  offer_old_copies(300);
  EXPECT_EQ(late_->saved.size(), 300);
}

TEST_F(Holds, SuchCopiesGetAShareOfItAndThenItSaysThatItHasNoRoom) {
  capture(5000);
  hold({{kRun, 0, 5000}});
  const uint64_t young = camera_->saved.size();
  offer_old_copies(3000);
  EXPECT_GT(late_->saved.size(), 300);
  EXPECT_GT(camera_->saved.size(), young * 3 / 4);
  EXPECT_FALSE(store_->holdings({}).has_room_for_held);
}

TEST_F(Holds, ItsFramesAreSaidToBeOverwrittenOnlyOnceSomeAre) {
  drive_.size_limit = drive_.size();
  hold();
  bool had_no_time_left = false;
  while (world_.count_of("ring_overwrote_lacked_frames") == 0) {
    ASSERT_NE(standing().squeeze, Squeeze::overwrites_its_frames);
    had_no_time_left |= standing().time_left == 0s;
    capture(20);
  }
  EXPECT_TRUE(had_no_time_left);
  capture(100);
  EXPECT_EQ(standing().squeeze, Squeeze::overwrites_its_frames);
}

TEST_F(Holds, TheTimeLeftReachesZeroThoughTheDiskEndsInPartOfASegment) {
  drive_.size_limit = ((kSegments + 1) * kSegmentBytes) - 1;
  hold();
  capture(5000);
  EXPECT_EQ(standing().time_left, 0s);
  store_->refuse_when_full();
  capture(2000);
  EXPECT_EQ(standing().time_left, 0s);
}

}  // namespace
}  // namespace framealign
