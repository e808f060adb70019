#include "playout/barrier/freeze_log.h"

#include <gmock/gmock.h>

namespace framealign {
namespace {

// Of a camera whose standby's frames are all named, while its own stop for a while.
std::vector<Freeze> freezes_beside_a_standby(uint64_t frames_missing) {
  constexpr ClusterTime kStart(1000s);
  const Camera camera{"wide"};
  FreezeLog log;
  for (uint64_t seq = 0; seq < 100; ++seq) {
    Group group{.instant = kStart + 20ms * static_cast<int64_t>(seq), .era = 1};
    group.gaps.push_back({&camera, 2, seq, seq, GapReason::superseded});
    if (seq < 50 || seq >= 50 + frames_missing) group.frames.push_back({&camera, {.rate = {50, 1}}});
    log.take(group);
  }
  return log.report({.era = 1, .day = {{kStart, WallTime(500'000h)}}}, {});
}

TEST(FreezeLog, AStandbysFramesAreNoFreezeAndHideNone) {
  EXPECT_THAT(freezes_beside_a_standby(0), testing::IsEmpty());
  const std::vector<Freeze> freezes = freezes_beside_a_standby(20);
  ASSERT_EQ(freezes.size(), 1);
  EXPECT_EQ(freezes[0].to - freezes[0].from, 400ms);
}

}  // namespace
}  // namespace framealign
