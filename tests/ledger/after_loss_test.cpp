#include <gmock/gmock.h>

#include "ledger/reading.h"

namespace framealign::rig {
namespace {

// Only its manifest says so, and a spool keeps none.
TEST(RunAfterALoss, IsJoinedToNoOtherThoughOnlyASuccessorListsIt) {
  Rig rig;
  Machine& machine = rig.add_machine();
  machine.spool.size_limit = uint64_t{4} << 30;
  Encoder stage(machine, "stage", {.gop = 1000});
  rig.world.run_for(6s);
  stage.begin_take();
  rig.world.run_for(3s);
  machine.computer.cut_off();
  stage.go_on_after_a_loss();
  rig.world.run_for(3s);
  stage.hang();
  machine.kill_agent();
  rig.world.run_for(2min);  // until its kernel has given up what it had yet to send
  machine.computer.heal();
  machine.start_agent();
  rig.world.run_for(10s);

  Reading reading(rig, "reader");
  const Listing& listing = reading.list({.cameras = {"stage"}, .from = reading.now() - 5min});
  ASSERT_NE(stage.taken.back().run, stage.taken.front().run);
  const ListedRun& run = listing.runs.at({"stage", stage.taken.back().run});
  EXPECT_GT(run.entries, 50);
  EXPECT_EQ(run.follows.run, 0);
}

}  // namespace
}  // namespace framealign::rig
