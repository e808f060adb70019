#include "playout/complete/run_supply.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

// The bundle's reference is its first entry and its last frame, so a hole that ends inside it does not name that frame.
TEST(RunSupply, AReferenceThatAHoleHasTakenHasThatHolesReason) {
  constexpr RunId kRun = 1;
  const Stretch hole{.end = 4, .standing = Standing::expired};
  RunSupply supply({.run = kRun}, false);
  supply.follow(
      {.source = 1, .stretches = {hole, {.first = 4, .end = 9, .standing = Standing::pending}}, .entries = 9});
  supply.follow({.source = 1, .stretches = {hole, {.first = 4, .end = 9}}, .entries = 9});
  std::vector<Entry> b_frames(2);
  for (uint8_t offset = 1; offset <= 2; ++offset) {
    EntryHeader& header = b_frames[offset - 1].header;
    std::tie(header.run, header.index, header.seq) = std::tuple(kRun, 3U + offset, 2U + offset);
    std::tie(header.bundle_offset, header.bundle_size) = std::pair(offset, uint8_t{3});
  }
  supply.note_fetched({kRun, 4, 6}, std::move(b_frames));
  const Step& last = supply.steps().back();
  ASSERT_EQ(last.first_seq, 5);
  EXPECT_EQ(last.entry, nullptr);
  EXPECT_EQ(last.reason, GapReason::expired);
}

}  // namespace
}  // namespace framealign
