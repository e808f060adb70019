#include "playout/barrier/true_order.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

ClusterTime start_of(uint32_t era) { return ClusterTime(1000s + era * 100s); }

EntryHeader frame_of(uint32_t era, Duration into_it) {
  EntryHeader frame;
  frame.era = era;
  frame.capture = frame.instant = start_of(era) + into_it;
  return frame;
}

TEST(TrueOrder, ARecorderThatIsFarBehindDoesNotCrossAJumpThatWasForgotten) {
  constexpr uint32_t kLastEra = 2 * kMaxSkips;
  TrueOrder order;
  order.note_released(1, start_of(1) + 80s);
  const EntryHeader reaching_back = frame_of(2, -5s);
  for (uint32_t era = 2; era <= kLastEra; ++era) {
    const Skip skip{start_of(era), 10s, era, true};
    order.learn({&skip, 1});
    EXPECT_FALSE(order.admits(reaching_back)) << "in era " << era;
  }
  EXPECT_TRUE(order.admits(frame_of(1, 81s)));
  EXPECT_TRUE(order.admits(frame_of(kLastEra, 5s)));
}

}  // namespace
}  // namespace framealign
