#include <gmock/gmock.h>

#include "show/encoder.h"

namespace framealign::rig {
namespace {

TEST(TimeToSpare, AMachineWhoseEncodersAllBufferTooLongHasNone) {
  Rig rig;
  Machine& machine = rig.on_air(rig.add_machine());
  machine.kill_agent();
  machine.start_agent();
  rig.world.run_for(15s);
  Encoder slow(machine, "slow", {.buffering = 2s});
  slow.begin_take();
  rig.world.run_for(10s);

  std::vector<Duration> spares;
  for (const Rig::Seat& seat : rig.seats) {
    for (const AgentReport& agent : seat.node->report().agents) {
      for (const LinkReport& link : agent.process.links) {
        if (agent.silence < 2s && link.spare != LinkReport::kUnknownSpare) spares.push_back(link.spare);
      }
    }
  }
  EXPECT_THAT(spares, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Lt(-600ms))));
}

}  // namespace
}  // namespace framealign::rig
