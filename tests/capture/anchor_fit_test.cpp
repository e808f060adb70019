#include "agent/capture/anchor_fit.h"

#include <gtest/gtest.h>

#include <random>

namespace framealign {
namespace {

constexpr Duration kError = 100us;

TimelineTime stamp_at(double seconds, double drift) { return TimelineTime(from_seconds(seconds * (1 + drift))); }
MachineTime clock_at(double seconds) { return MachineTime(1h + from_seconds(seconds)); }

TEST(AnchorFit, HoldsTheTruthWithinATightError) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> unit(-1, 1);
  for (int trial = 0; trial < 200; ++trial) {
    const double drift = 900e-6 * unit(random);
    const double buffer = 1 + unit(random);
    AnchorFit fit;
    int anchors = 0;
    for (int frame = 0; frame < 1800; ++frame) {
      const double captured = frame / 60.0;
      for (; anchors <= captured + buffer; ++anchors) {
        fit.add(stamp_at(anchors, drift), {clock_at(anchors + to_seconds(kError) * unit(random)), kError});
      }
      const Moment moment = fit.at(stamp_at(captured, drift)).value();
      ASSERT_LE(std::chrono::abs(moment.time - clock_at(captured)), moment.error) << trial << " " << frame;
      ASSERT_LE(moment.error, captured > 10 ? 230us : 1100us);
      fit.forget_before(stamp_at(captured, drift));
    }
  }
}

TEST(AnchorFit, RemembersAnchorsThroughALongStall) {
  AnchorFit fit;
  for (int second = 0; second < 600; ++second) fit.add(stamp_at(second, 300e-6), {clock_at(second), kError});
  const Moment moment = fit.at(stamp_at(20.5, 300e-6)).value();
  EXPECT_LE(std::chrono::abs(moment.time - clock_at(20.5)), 1us);
  EXPECT_LE(moment.error, 200us);
}

TEST(AnchorFit, AWildAnchorWidensTheErrorAndThenIsForgotten) {
  for (const double wild_stamp : {5.0, 5000.0, 1.5}) {
    AnchorFit fit;
    for (int second = 0; second < 10; ++second) {
      const bool wild = second == 5;
      fit.add(stamp_at(wild ? wild_stamp : second, 0), {clock_at(wild ? 5.02 : second), kError});
      const Moment moment = fit.at(stamp_at(second + 0.3, 0)).value();
      EXPECT_LE(std::chrono::abs(moment.time - clock_at(second + 0.3)), moment.error) << wild_stamp << " " << second;
    }
    EXPECT_LE(fit.at(stamp_at(9.3, 0)).value().error, 200us);
  }
}

TEST(AnchorFit, TheErrorGrowsOnceAnchorsStop) {
  AnchorFit fit;
  for (int second = 0; second < 10; ++second) fit.add(stamp_at(second, 0), {clock_at(second), kError});
  EXPECT_GT(fit.at(stamp_at(70, 0)).value().error, 5ms);
}

}  // namespace
}  // namespace framealign
