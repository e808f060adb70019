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

}  // namespace
}  // namespace framealign
