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

// A known issue: a start reads the first batch of every segment.
TEST_F(LongHistory, DISABLED_ANodeTakesFramesWithinTwoSecondsOfItsStart) {
  ASSERT_EQ(confirmed_.size(), kSegments);
  drive_.read_latency = 5ms;  // with the 256 reads that a start keeps waiting, about 50,000 a second
  const TrueTime began = world_.now();
  begin_restart();
  ASSERT_TRUE(world_.run_until([this] { return store_->ring().writable(); }, 1min));
  EXPECT_LT(to_seconds(world_.now() - began), 2);
}

}  // namespace
}  // namespace framealign
