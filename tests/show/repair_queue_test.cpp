#include <gtest/gtest.h>

#include <algorithm>

#include "show/rig.h"

namespace framealign::rig {
namespace {

class RepairQueueTest : public testing::Test {
 protected:
  Rig rig_;
  Machine& machine_ = rig_.on_air(rig_.add_machine());
};

// On a real cable, live frames wait behind all that repair has sent.
TEST_F(RepairQueueTest, RepairKeepsLittleOnTheWay) {
  constexpr double kMbps = 200;
  rig_.world.run_for(100s);
  for (const Rig::Seat& seat : rig_.seats) seat.computer->up.mbps = kMbps;
  const auto on_the_way = [this] {
    uint64_t all = machine_.computer.sent.messages - machine_.computer.received.messages;
    for (const Rig::Seat& seat : rig_.seats) all += seat.computer->sent.messages - seat.computer->received.messages;
    return static_cast<double>(all);
  };
  double most = 0;
  for (size_t node = 0; node < 2; ++node) {
    rig_.seats[node].computer->lose_power();
    rig_.seats[node].drive->contents() = {};
    rig_.start_node(node);
    rig_.world.run_for(500ms);
    const double lost = on_the_way();
    for (Duration passed{}; passed < 15s; passed += 1ms) {
      rig_.world.run_for(1ms);
      most = std::max(most, on_the_way() - lost);
    }
  }
  const double queue_ms = most * 20'000 * 8 / kMbps / 1000;  // most are frames
  EXPECT_GT(queue_ms, 5);
  EXPECT_LT(queue_ms, 40);
}

}  // namespace
}  // namespace framealign::rig
