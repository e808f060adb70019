#include "agent/capture/bundler.h"

#include <gmock/gmock.h>

#include "base/core/limits.h"

namespace framealign {
namespace {

using ::testing::ElementsAre;
constexpr Duration kPeriod = 10ms;

struct Cut {
  std::vector<size_t> released_after_each;
  std::vector<int> ranks;
  std::vector<int> sizes;
};

// PTSs are in periods. Each DTS is the frame's place in decode order, less `lead`.
Cut cut(const std::vector<int>& pts, int lead) {
  Bundler bundler(kPeriod);
  std::deque<RawFrame> out;
  Cut result;
  int dts = -lead;
  for (const int shown : pts) {
    bundler.add({.pts = TimelineTime(shown * kPeriod), .dts = TimelineTime(dts++ * kPeriod)}, out);
    result.released_after_each.push_back(out.size());
  }
  bundler.flush(out);
  for (const RawFrame& frame : out) {
    result.ranks.push_back(frame.rank);
    result.sizes.push_back(frame.bundle_size);
  }
  return result;
}

TEST(Bundler, WithoutReorderingNoFrameWaits) {
  EXPECT_THAT(cut({0, 1, 2}, 2).released_after_each, ElementsAre(1, 2, 3));
}

TEST(Bundler, ABundleLeavesWithItsLastBFrame) {
  const Cut pyramid = cut({0, 4, 2, 1, 3, 8, 6, 5, 7}, 2);
  EXPECT_THAT(pyramid.released_after_each, ElementsAre(1, 1, 1, 1, 5, 5, 5, 5, 9));
  EXPECT_THAT(pyramid.ranks, ElementsAre(0, 3, 1, 0, 2, 3, 1, 0, 2));
}

TEST(Bundler, DtsSettlesABundleThatLacksAFrame) {
  const Cut holed = cut({0, 3, 2, 4, 5, 6}, 1);
  EXPECT_THAT(holed.released_after_each, ElementsAre(1, 1, 1, 4, 5, 6));
  EXPECT_THAT(holed.sizes, ElementsAre(1, 2, 2, 1, 1, 1));
}

TEST(Bundler, NoBundleOutgrowsTheLimit) {
  std::vector<int> pts{0, 1000};
  for (int shown = 1; shown < 200; ++shown) pts.push_back(shown);
  const Cut endless = cut(pts, 1);
  EXPECT_EQ(std::ranges::max(endless.sizes), kMaxBundleFrames);
  EXPECT_EQ(endless.released_after_each.back(), pts.size());
}

TEST(Bundler, DoubtedStampsThatCrowdTogetherDoNotSplitABundle) {
  Bundler bundler(16ms);
  std::deque<RawFrame> out;
  for (int dts = -2; const int pts : {0, 4, 2, 1, 3, 8, 6})
    bundler.add({.pts = TimelineTime(pts * 1ms), .dts = TimelineTime(dts++ * 1ms), .doubted = true}, out);
  ASSERT_EQ(out.size(), 5);
  EXPECT_EQ(out[1].bundle_size, 4);
  EXPECT_EQ(out[1].rank, 3);
}

}  // namespace
}  // namespace framealign
