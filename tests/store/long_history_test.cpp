#include "store/store_fixture.h"

namespace framealign {
namespace {

// Twelve hours of 160 cameras at 8 Mbps, which is each node's share of 240.
class LongHistory : public StoreTest {
 protected:
  static constexpr uint64_t kSegments = uint64_t{160} * 1'000'000 * 12 * 3600 / kSegmentBytes;

  LongHistory() : StoreTest(kSegments) {
    drive_.set_write_mbps(1e6);
    put(kSegments, kMaxFrameBytes);
    world_.run_for(1s);
  }
};

TEST_F(LongHistory, ANodeTakesFramesWithinASecondOfItsStart) {
  ASSERT_EQ(confirmed_.size(), kSegments);
  drive_.read_latency = 5ms;  // with the 256 reads that a start keeps waiting, about 50,000 a second
  const TrueTime began = world_.now();
  begin_restart();
  ASSERT_TRUE(world_.run_until([this] { return store_->ring().writable(); }, 1min));
  EXPECT_LT(to_seconds(world_.now() - began), 1);
  ASSERT_TRUE(world_.run_until([this] { return recovery_.has_value(); }, 1min));
  EXPECT_EQ(camera_->saved.ranges(), confirmed_.ranges());
}

// Large enough that a start leaves most first batches unread.
class WrappedLongHistory : public StoreTest {
 protected:
  static constexpr uint64_t kSegments = 30'000;
  WrappedLongHistory() : StoreTest(kSegments) { drive_.set_write_mbps(1e6); }
};

TEST_F(WrappedLongHistory, EachStartFindsJustWhatWasThere) {
  for (const uint64_t frames : {kSegments - 3, uint64_t{5}, uint64_t{130}, kSegments / 2, kSegments, uint64_t{1}}) {
    put(frames, kMaxFrameBytes);
    world_.run_for(1s);
    const RangeSet before = camera_->saved;
    ASSERT_TRUE(before.contains({kRun, next_index_ - std::min(next_index_, kSegments - 1), next_index_}));
    restart();
    EXPECT_EQ(camera_->saved.ranges(), before.ranges()) << frames;
    EXPECT_FALSE(store_->found_damage());
  }
}

}  // namespace
}  // namespace framealign
