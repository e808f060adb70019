#include <gtest/gtest.h>

#include "base/core/limits.h"
#include "store/store_fixture.h"

namespace framealign {
namespace {

TEST_F(StoreTest, NamesThatWereWrittenAndNamesThatAreAwaitedDoNotCrowdEachOtherOut) {
  for (size_t number = 2; number < kMaxCamerasPerNode; ++number)
    ASSERT_TRUE(store_->open_camera(fmt::format("old-{}", number), Store::Use::writing));
  for (size_t number = 0; number < kMaxCamerasPerNode; ++number)
    ASSERT_TRUE(store_->open_camera(fmt::format("awaited-{}", number), Store::Use::reading_many));
  EXPECT_FALSE(store_->open_camera("another", Store::Use::reading_many));
  EXPECT_TRUE(store_->open_camera("another", Store::Use::reading));
  EXPECT_TRUE(store_->open_camera("new", Store::Use::writing));
  EXPECT_FALSE(store_->open_camera("another", Store::Use::writing));
}

std::string off_air_log(uint64_t tenure) { return log_name("camera", first_run_of(tenure), false); }

TEST_F(StoreTest, OffAirLogsUseUpNoNames) {
  for (uint64_t tenure = 1; tenure <= kMaxCamerasPerNode; ++tenure)
    ASSERT_TRUE(store_->open_camera(off_air_log(tenure), Store::Use::writing));
  EXPECT_TRUE(store_->open_camera("new", Store::Use::writing));
}

TEST_F(StoreTest, AnOffAirLogGivesUpItsPlaceOnceItIsOverwrittenAndUnpinned) {
  StoredCamera* log = store_->open_camera(off_air_log(1), Store::Use::writing).value();
  store_->put(*log, make_entry(0, 8), false, writer_, 1);
  world_.run_for(5s);
  ASSERT_EQ(store_->find_camera(off_air_log(1)), log);
  std::optional<PinnedCamera> pin(*log);
  put(600, size_t{1} << 20);
  ASSERT_TRUE(log->holds_nothing());
  EXPECT_EQ(store_->find_camera(off_air_log(1)), log);
  pin.reset();
  world_.run_for(1s);
  EXPECT_EQ(store_->find_camera(off_air_log(1)), nullptr);
  EXPECT_EQ(store_->open_camera("new", Store::Use::writing), log);
}

TEST(BatchIndex, NamesAnOffAirFramesCameraOnTheDiskAndGivesBackItsLog) {
  BatchIndex index{.records = {{"camera", {kRun, 0}}, {off_air_log(2), {first_run_of(2), 0}}}};
  const std::vector<std::byte> bytes = encode_batch_index(index, 0);
  EXPECT_EQ(wire::decode<BatchIndex>(bytes).value_or(BatchIndex{}).records.at(1).camera, "camera");
  const BatchIndex decoded = decode_batch_index(bytes, 0).value().value_or(BatchIndex{});
  EXPECT_EQ(decoded.records.at(0).camera, "camera");
  EXPECT_EQ(decoded.records.at(1).camera, off_air_log(2));

  BatchIndex damaged{.off_air = {{7}}};
  EXPECT_FALSE(decode_batch_index(encode_batch_index(damaged, 0), 0).value());
}

}  // namespace
}  // namespace framealign
