#include "time/clock/line_log.h"

#include <gtest/gtest.h>

namespace framealign::timing {
namespace {

class Bend : public testing::Test {
 protected:
  void run_for(Duration span) {
    for (const MachineTime end = now + span; now < end;) log.note(now += 100ms, line);
  }

  void hand_over(Duration jump, double rate_jump) {
    line.cluster = line.at(now) + jump;
    line.machine = now;
    line.rate += rate_jump;
  }

  std::optional<Duration> bend() const { return log.bend_since(since, now, line); }

  LineLog log;
  MachineTime now{1h};
  Timebase line{.lineage = {.era = 9}, .machine = now, .cluster = ClusterTime(100h), .rate = 150e-6, .bound = 50us};
  const ClusterTime since = line.cluster + 10s;
};

TEST_F(Bend, OfAStraightLineIsTheNodesOwnDoubt) {
  run_for(10min);
  EXPECT_NEAR(to_ms(bend().value()), 0.1, 0.001);
}

TEST_F(Bend, ShowsJumpsThatCancelEachOther) {
  for (const Duration jump : {2ms, -2ms}) {
    run_for(30s);
    hand_over(jump, 0);
  }
  run_for(30s);
  EXPECT_NEAR(to_ms(bend().value()), 2.1, 0.001);
}

TEST_F(Bend, ShowsAChangeOfRate) {
  run_for(102s);
  hand_over(0ns, 40e-6);
  run_for(100s);
  EXPECT_NEAR(to_ms(bend().value()), 2.1, 0.01);
}

TEST_F(Bend, IsUnknownBeforeTheRecordOrAcrossAPauseOrAnEra) {
  run_for(30s);
  EXPECT_FALSE(log.bend_since(since - 5s, now, line));
  Timebase next_era = line;
  ++next_era.lineage.era;
  EXPECT_FALSE(log.bend_since(since, now, next_era));
  now += 2s;
  EXPECT_FALSE(bend());
  run_for(30s);
  EXPECT_FALSE(bend());
}

}  // namespace
}  // namespace framealign::timing
