#include <gmock/gmock.h>

#include "show/encoder.h"

// Every state from which a program may resume has a hold of its own on the nodes.
namespace framealign::rig {
namespace {

class KeptForAnOutput : public testing::Test {
 protected:
  uint64_t most_lacked() const {
    uint64_t most = 0;
    for (const Rig::Seat& seat : rig.seats) {
      for (const HoldStanding& hold : seat.node->report().holds) most = std::max(most, hold.lacked_entries);
    }
    return most;
  }

  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
};

TEST_F(KeptForAnOutput, ACameraThatIsNamedLikeAPatternAndNoOther) {
  const Viewer& recorder = rig.add_viewer({.cameras = {"c*", "[who]\\next?"}, .mode = OutputMode::complete});
  recorder.output->set_resumes(Resumes::always);
  Encoder star(machine, "c*");
  star.begin_take();
  rig.world.run_for(2s);
  star.end_take();
  rig.world.run_for(40s);
  recorder.computer.lose_power();
  rig.world.run_for(5s);
  EXPECT_EQ(most_lacked(), 0);
  Encoder question(machine, "[who]\\next?");
  question.begin_take();
  rig.world.run_for(5s);
  EXPECT_GT(most_lacked(), 200);
}

}  // namespace
}  // namespace framealign::rig
