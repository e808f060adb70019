#include <gtest/gtest.h>

#include "testbed/scenario/scenario.h"

namespace framealign {
namespace {

TEST(FrameRateText, DecimalsStandForBroadcastRates) {
  const auto read = [](std::string_view text) {
    return parse_frame_rate(text).map([](FrameRate rate) { return text_of(rate); }).value_or("refused");
  };
  EXPECT_EQ(read("59.94"), "60000/1001");
  EXPECT_EQ(read("23.976"), "24000/1001");
  EXPECT_EQ(read("23.98"), "24000/1001");
  EXPECT_EQ(read("12.5"), "25/2");
  EXPECT_EQ(read("2.0"), "2");
  for (const char* text : {"nan", "inf", "-59.94", "0.0", "1e30", "59.94/2", ""})
    EXPECT_EQ(read(text), "refused") << text;
}

}  // namespace
}  // namespace framealign
