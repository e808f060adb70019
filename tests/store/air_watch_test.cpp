#include "node/store/index/air_watch.h"

#include <gtest/gtest.h>

namespace framealign {
namespace {

TEST(AirWatch, ADeadEncodersLastPictureDoesNotEndItsSilence) {
  const EntryHeader frame{.rate = {25, 1}};
  MachineTime now(100s);
  AirWatch watch;
  watch.start(now);
  for (int each = 0; each < 100; ++each) watch.note_frame(frame, now += 40ms);
  EXPECT_FALSE(watch.is_silent(now + 40ms));
  watch.note_frame(frame, now += 200ms);
  EXPECT_TRUE(watch.is_silent(now));
  EXPECT_TRUE(watch.is_silent(now + 100ms));
  watch.note_frame(frame, now += 110ms);
  EXPECT_FALSE(watch.is_silent(now + 200ms));
}

}  // namespace
}  // namespace framealign
