#include <gtest/gtest.h>

#include "agent/uplink/shortage.h"

namespace framealign {
namespace {

struct UplinkShortage : testing::Test {
  static constexpr double kCameras = 240e3;

  // A backlog keeps the uplink full throughout.
  void carry(double share_of_cameras, bool live_waits, Duration span) {
    const auto carried = static_cast<uint64_t>(share_of_cameras * kCameras * to_seconds(uplink::kTick));
    for (const MachineTime end = now + span; now < end;) {
      now += uplink::kTick;
      shortage.update(
          {.full = true, .live_waits = live_waits, .behind = true, .carried = carried, .live_rate = kCameras}, now);
    }
  }
  bool leaves_some_out() const { return shortage.live_limit().value_or(kCameras) < kCameras; }

  MachineTime now;
  Shortage shortage{now};
};

TEST_F(UplinkShortage, CamerasThatWereLeftOutAsItRecoveredFromAnOutageReturnBeforeTheirBacklogIsSent) {
  carry(0.5, true, 1s);
  ASSERT_TRUE(leaves_some_out());
  carry(1.2, false, 1s);
  EXPECT_FALSE(leaves_some_out());
}

TEST_F(UplinkShortage, ACameraAtTheEdgeDoesNotComeAndGo) {
  carry(1.05, true, 1s);
  ASSERT_TRUE(leaves_some_out());
  carry(1.15, false, 5s);
  EXPECT_TRUE(leaves_some_out());
}

}  // namespace
}  // namespace framealign
