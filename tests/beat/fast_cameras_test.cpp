#include "beat/exact_cameras.h"

namespace framealign::beat {
namespace {

// The fast camera's rate, and how many tenths of a second after the slow one it starts.
class FastCameras : public ExactCameras, public testing::WithParamInterface<std::tuple<uint32_t, int>> {};

TEST_P(FastCameras, ShareEveryCommonExposureWithAnotherFamily) {
  const auto [fps, start] = GetParam();
  add_genlocked({60, 1}, 1, Genlock::genlocked);
  splits_within(start * kSharedPeriod);
  add_genlocked({fps, 1}, 2, Genlock::genlocked);
  add_genlocked({50, 1}, 3, Genlock::genlocked);
  settle();
  EXPECT_EQ(splits_within(20s), 0);
}

INSTANTIATE_TEST_SUITE_P(Rates, FastCameras,
                         testing::Combine(testing::Values(300U, 360U, 420U, 600U, 720U, 1000U, 1800U),
                                          testing::Range(0, 3)));

}  // namespace
}  // namespace framealign::beat
