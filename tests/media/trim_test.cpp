#include "media/timing/trim.h"

#include <gtest/gtest.h>

#include <random>

namespace framealign::media {
namespace {

TEST(Trim, KeepsFramesInOrderAndApartHoweverItIsChangedAndEndsAtTheLastFigure) {
  constexpr Duration kPeriod = 16ms;
  constexpr Duration kBuffering = 700ms;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  Duration wanted = 25ms;
  Trim trim(wanted);
  MachineTime stamp(1h);
  MachineTime last = stamp - wanted;
  for (int frame = 0; frame < 5000; ++frame) {
    stamp += kPeriod;
    if (frame < 4000 && random() % 40 == 0) {
      wanted = 1ms * std::uniform_int_distribution(-300, 300)(random);
      trim.glide_to(wanted, stamp + kBuffering);
    }
    const MachineTime capture = stamp - trim.at(stamp);
    ASSERT_LE(std::chrono::abs(capture - last - kPeriod), kPeriod / Trim::kGlide + 1us) << frame;
    last = capture;
  }
  EXPECT_EQ(trim.at(stamp), wanted);
}

}  // namespace
}  // namespace framealign::media
