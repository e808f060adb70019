#include <gtest/gtest.h>

#include "show/rig.h"

namespace framealign::rig {
namespace {

// Simulated links share a cable evenly. On a real one, live frames wait behind all that repair has sent.
TEST(Repair, KeepsLittleOnTheWay) {
  Rig rig;
  const Machine& machine = rig.on_air(rig.add_machine());
  constexpr double kMbps = 200;
  rig.world.run_for(100s);
  for (const Rig::Seat& seat : rig.seats) seat.computer->up.mbps = kMbps;
  const auto on_the_way = [&] {
    uint64_t all = machine.computer.sent.messages - machine.computer.received.messages;
    for (const Rig::Seat& seat : rig.seats) all += seat.computer->sent.messages - seat.computer->received.messages;
    return static_cast<double>(all);
  };
  double most = 0;
  for (size_t node = 0; node < 2; ++node) {
    rig.seats[node].computer->lose_power();
    rig.seats[node].drive->contents() = {};
    rig.start_node(node);
    rig.world.run_for(500ms);
    const double lost = on_the_way();
    for (Duration passed{}; passed < 15s; passed += 1ms) {
      rig.world.run_for(1ms);
      most = std::max(most, on_the_way() - lost);
    }
  }
  const double queue_ms = most * 20'000 * 8 / kMbps / 1000;  // most are frames
  EXPECT_GT(queue_ms, 5);
  EXPECT_LT(queue_ms, 40);
}

}  // namespace
}  // namespace framealign::rig
