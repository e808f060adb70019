#include <gmock/gmock.h>

#include "ledger/recording.h"

// An agent says only what it has seen, and when it saw it.
namespace framealign::rig {
namespace {

class AgentsWord : public testing::Test {
 protected:
  // Each asks the stores at another moment between two of the agent's watermarks.
  std::vector<const Viewer*> start_outputs() {
    std::vector<const Viewer*> outputs(10);
    for (const Viewer*& output : outputs) {
      output = &rig.add_viewer({.cameras = {"stage"}, .mode = OutputMode::complete});
      rig.world.run_for(310ms);
    }
    rig.world.run_for(8s);
    return outputs;
  }

  Rig rig{uint64_t{8} << 30};
  Machine& machine = rig.on_air(rig.add_machine("neighbour"));
  Encoder stage{machine, "stage"};
};

TEST_F(AgentsWord, ATakeThatBeginsWhileItIsPausedReachesCompleteOutputs) {
  const std::vector<const Viewer*> outputs = start_outputs();
  machine.agents_process().pause();
  rig.world.run_for(1s);
  stage.begin_take();
  rig.world.run_for(2s);
  stage.end_take();
  rig.world.run_for(14s);
  machine.agents_process().resume();
  rig.world.run_for(5s);
  ASSERT_GT(stage.taken.size(), 90);
  for (const Viewer* output : outputs) EXPECT_EQ(Fates(output->groups, stage.taken).released, stage.taken.size());
}

TEST_F(AgentsWord, ARecordingHasAllOfATakeThatOpensWithAnchorsFromBeforeItsStart) {
  rig.world.run_for(20s);
  Recording recording(rig, "stage");
  recording.run_for(1s);
  stage.begin_take(10s);
  recording.run_for(3s);
  stage.end_take();
  recording.run_for(10s);
  ASSERT_GT(stage.taken.size(), 600);
  EXPECT_EQ(recording.frames_of("stage"), stage.taken.size());
}

}  // namespace
}  // namespace framealign::rig
