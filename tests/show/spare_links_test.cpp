#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

// An agent has a link to every node, so in a large cluster most of a node's links bring it no camera.
TEST(SpareLinks, ANodeThatHasNoneOfAnAgentsCamerasHearsLittleOfIt) {
  constexpr size_t kMoreNodes = 9;
  constexpr Duration kSpan = 5s;
  Rig rig;
  Machine& machine = rig.add_machine();
  machine.frame_bytes = 100;
  rig.on_air(machine);
  const auto bytes_a_second = [&] {
    rig.world.run_for(kSpan);
    const uint64_t before = machine.computer.sent.bytes;
    rig.world.run_for(kSpan);
    return static_cast<double>(machine.computer.sent.bytes - before) / to_seconds(kSpan);
  };
  const double with_three = bytes_a_second();
  for (size_t node = 0; node < kMoreNodes; ++node) rig.add_node(fmt::format("more-{}", node));
  EXPECT_LT((bytes_a_second() - with_three) / kMoreNodes, 230) << "four heartbeats a second make it 320";
}

}  // namespace
}  // namespace framealign::rig
