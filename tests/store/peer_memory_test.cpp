#include "node/store/repair/peer_memory.h"

#include "store/store_fixture.h"

namespace framealign {
namespace {

TEST_F(StoreTest, AnEarlierReleasesIdentityIsNotHeldAgainstItsUpgrade) {
  LastingFacts facts(*process_, process_->open(drive_));
  PeerMemory memory(*process_, facts);
  memory.note("old", 1, 7, {.saved_until = ClusterTime(1s)});
  memory.note("new", 1, 7, {.saved_until = ClusterTime(1s), .read_ago = 1ms});
  EXPECT_EQ(memory.before("old", 2).had_disk, 0);
  EXPECT_EQ(memory.before("old", 2).had_saved_until, ClusterTime(1s));
  EXPECT_EQ(memory.before("new", 2).had_disk, 7);
}

}  // namespace
}  // namespace framealign
