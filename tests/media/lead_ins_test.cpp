#include "media/out/ts/lead_ins.h"

#include <gtest/gtest.h>

namespace framealign::media {
namespace {

TEST(LeadIns, AreKeptForAStillAndDroppedForARunThatStopped) {
  const Camera still{"still"};
  const Camera restarted{"restarted"};
  const auto frame = [](const Camera& camera, RunId run, uint64_t index, Duration at) {
    EntryHeader header{.run = run, .index = index, .seq = index, .key = index == 0};
    header.instant = ClusterTime(at);
    return Frame{&camera, header};
  };
  LeadIns lead_ins{ClusterTime(100s)};
  EXPECT_TRUE(lead_ins.pass({frame(still, 1, 0, 90s), frame(still, 1, 1, 91s), frame(restarted, 1, 0, 91s)}).empty());
  EXPECT_EQ(lead_ins.pass({frame(restarted, 2, 0, 101s)}).size(), 1);
  const std::vector<Frame> resumed = lead_ins.pass({frame(still, 1, 2, 102s)});
  ASSERT_EQ(resumed.size(), 3);
  for (size_t index = 0; index < resumed.size(); ++index) EXPECT_EQ(resumed[index].header.index, index);
}

TEST(LeadIns, AreKeptForARunThatGoesOnAfterASilentStill) {
  const Camera camera{"still"};
  LeadIns lead_ins{ClusterTime(100s)};
  EXPECT_TRUE(lead_ins.pass({{&camera, {.run = 1, .instant = ClusterTime(90s), .key = true}}}).empty());
  EXPECT_EQ(lead_ins.pass({{&camera, {.run = 2, .instant = ClusterTime(102s)}}}).size(), 2);
}

}  // namespace
}  // namespace framealign::media
