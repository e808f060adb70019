#include "apps/show/last_words.h"

#include <gtest/gtest.h>

namespace framealign::show {
namespace {

TEST(LastWord, ReplacesOnlyACopyThatIsOlderByVersionAndByTime) {
  const LastWord word{{.version = 10, .state = HoldState::complete}, ClusterTime(50s)};
  EXPECT_TRUE(word.outdates({.version = 8, .written_through = ClusterTime(40s)}));
  EXPECT_FALSE(word.outdates({.version = 10}));
  EXPECT_FALSE(word.outdates({.version = 0}));  // the nodes have let it go
  // A recorder has gone on with that folder since the disks went back, and its hold keeps newer frames.
  EXPECT_FALSE(word.outdates({.version = 8, .written_through = ClusterTime(60s)}));
  EXPECT_FALSE(word.outdates({.version = 3, .from = ClusterTime(60s)}));
}

}  // namespace
}  // namespace framealign::show
