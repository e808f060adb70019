// A read that fails proves no damage, and damage costs no more than it touches.
#include <gtest/gtest.h>

#include "store/store_fixture.h"

namespace framealign {
namespace {

class ReadErrorsTest : public StoreTest {
 protected:
  static constexpr size_t kFrameBytes = 200'000;

  ReadErrorsTest() {
    put(400, kFrameBytes);  // two to a batch, into a third segment
    world_.run_for(1s);
  }

  Disk::Extent index_of(uint64_t frame) {
    const uint64_t offset = camera_->index.find({kRun, frame})->offset;
    return {(offset - 1) / Disk::kBlockBytes * Disk::kBlockBytes, Disk::kBlockBytes};
  }
  Disk::Extent index_near(uint64_t frame) {
    const Disk::Extent block = index_of(frame);
    return decode_batch_header(drive_.contents().read(block).view(), kSegmentBytes) ? block : index_of(frame - 1);
  }
  void overwrite(Disk::Extent extent, std::byte with) {
    const std::vector<Bytes> pieces{Bytes::copy_of(std::vector(extent.size, with))};
    drive_.contents().apply(std::make_shared<const sim::Platter::Writing>(extent.offset, pieces), extent.offset,
                            extent.offset + extent.size);
  }
};

TEST_F(ReadErrorsTest, AFrameWhoseReadFailedIsStillThere) {
  drive_.bad_blocks = {camera_->index.find({kRun, 7})->offset, 1};
  EXPECT_EQ(readable().size(), 399);
  drive_.bad_blocks = {};
  EXPECT_EQ(readable().size(), 400);
  drive_.unreadable = true;
  EXPECT_EQ(readable().size(), 0);
  drive_.unreadable = false;
  EXPECT_EQ(readable().size(), 400);
}

TEST_F(ReadErrorsTest, AStartWaitsForADiskThatCannotBeRead) {
  drive_.unreadable = true;
  begin_restart();
  put(300, kFrameBytes);
  drive_.unreadable = false;
  ASSERT_TRUE(world_.run_until([this] { return recovery_.has_value(); }, 5s));
  EXPECT_TRUE(readable().contains({kRun, 0, 400}));
}

TEST_F(ReadErrorsTest, ADamagedIndexDoesNotHideTheRestOfItsSegment) {
  overwrite(index_near(20), std::byte{0});
  overwrite(index_near(200), std::byte{7});
  overwrite({index_near(350).offset + kBatchHeaderBytes + 8, 1}, std::byte{7});
  restart();
  EXPECT_GE(readable().size(), 400 - 10);
}

TEST_F(ReadErrorsTest, NorDoesASegmentsFirstOrOneOnABadBlock) {
  overwrite({0, Disk::kBlockBytes}, std::byte{7});
  drive_.bad_blocks = index_near(200);
  restart();
  EXPECT_GE(readable().size(), 400 - 8);
}

// The simulated drive leaves the last lap's bytes wherever a write did not land.
TEST_F(ReadErrorsTest, AWrappedRingKeepsEveryConfirmedFrameThroughPowerLosses) {
  constexpr uint64_t kLeastHeld = 100;
  put(300, size_t{1} << 20);
  drive_.write_latency = 20ms;
  for (size_t round = 0; round < 100; ++round) {
    put(5 + (round % 7), size_t{1} << 20);
    restart();
    RangeSet recent = confirmed_;
    recent.remove_before({kRun, next_index_ - kLeastHeld});
    ASSERT_TRUE(recent.without(readable()).empty()) << "after power loss " << round;
  }
  EXPECT_LT(confirmed_.size(), next_index_);
}

}  // namespace
}  // namespace framealign
