#include <gtest/gtest.h>

#include "check/ideal_show.h"

namespace framealign {
namespace {

// Whether the loss of camera 0's eleventh second is excused. The two cameras need 16 Mbps.
bool excused(std::string_view machine, std::string_view output, std::string_view events = "") {
  IdealShow show(fmt::format(R"(duration_s = 20
    machines = [{{cameras = 2, keyframes_together = true, {}}}]
    outputs = [{{{}}}]
    events = [{}])",
                             machine, output, events));
  show.replace_with_gap(0, 0, 600, 659, GapReason::late);
  return show.judge().count(Breach::withheld) == 0;
}

std::string outage(std::string_view target, double at_s, double for_s) {
  return fmt::format(R"({{do = "partition", target = "{}", at_s = {}, for_s = {}}},)", target, at_s, for_s);
}

TEST(OrdinaryNetwork, ExcusesNothing) {
  const std::string path = "rtt_ms = 100, loss = 0.05, loss_burst_ms = 5, link_mbps = 24, link_queue_ms = 1";
  EXPECT_FALSE(excused(path + ", declared_asymmetry_ms = 2", ""));
  EXPECT_FALSE(excused("count = 1", path));
}

TEST(OrdinaryNetwork, GivesAFarMachineRoundTripsOnlyForItsFirstFrames) {
  const auto withheld = [](uint64_t seq) {
    IdealShow show(R"(duration_s = 5
        machines = [{cameras = 1, gop_frames = 1, buffer_ms = 1100, rtt_ms = 100, declared_asymmetry_ms = 2}]
        outputs = [{count = 1}])");
    show.replace_with_gap(0, 0, seq, seq, GapReason::late);
    return show.judge().count(Breach::withheld);
  };
  EXPECT_EQ(withheld(10), 0);
  EXPECT_EQ(withheld(40), 1);
}

TEST(OrdinaryNetwork, HasHalfAsMuchAgainAsItsCamerasNeed) {
  EXPECT_TRUE(excused("link_mbps = 9", ""));
  EXPECT_FALSE(excused("link_mbps = 24", ""));
}

TEST(OrdinaryNetwork, GoesDarkForHalfASecondAtATime) {
  for (const char* target : {"machine:0", "output:0"}) {
    EXPECT_FALSE(excused("count = 1", "", outage(target, 10.5, 0.5)));
    EXPECT_TRUE(excused("count = 1", "", outage(target, 10.5, 0.7)));
    EXPECT_TRUE(excused("count = 1", "", outage(target, 9.8, 0.5) + outage(target, 10.5, 0.5)));
  }
}

}  // namespace
}  // namespace framealign
