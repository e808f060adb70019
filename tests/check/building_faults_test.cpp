// When frames may wait to be saved in two buildings. Nodes 0 and 3 are in one, 1 and 4 in the other, and 2 arbitrates.
#include <gtest/gtest.h>

#include "testbed/check/faults.h"

namespace framealign::checking {
namespace {

class BuildingFaults : public testing::Test {
 protected:
  void add(EventKind kind, uint32_t node, TrueTime from, TrueTime until = kNever) {
    const Event event{.kind = kind, .target{.kind = TargetKind::node, .first = node, .last = node}, .mbps = 2};
    run_.events.push_back({event, from, until});
  }
  bool may_wait_at(TrueTime time) const { return Faults(run_).cluster().cannot_save.overlaps({time, time}); }

  RunInfo run_{.nodes = 5, .racks = 3, .has_buildings = true};
};

TEST_F(BuildingFaults, ASlowBuildingHoldsFramesUpButOneThatIsGoneDoesNot) {
  add(EventKind::throttle, 3, TrueTime(10s));
  add(EventKind::kill, 0, TrueTime(30s));
  add(EventKind::kill, 3, TrueTime(60s));
  EXPECT_FALSE(may_wait_at(TrueTime(20s)));
  EXPECT_TRUE(may_wait_at(TrueTime(40s)));
  EXPECT_FALSE(may_wait_at(TrueTime(90s)));
}

TEST_F(BuildingFaults, AnArbiterIsNoSecondDisk) {
  add(EventKind::drain_node, 1, TrueTime(10s), TrueTime(15s));
  add(EventKind::power_loss, 0, TrueTime(30s));
  add(EventKind::power_loss, 3, TrueTime(60s));
  EXPECT_FALSE(may_wait_at(TrueTime(50s)));
  EXPECT_TRUE(may_wait_at(TrueTime(90s)));
}

}  // namespace
}  // namespace framealign::checking
