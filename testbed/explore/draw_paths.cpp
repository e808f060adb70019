#include "testbed/explore/draw_paths.h"

#include <algorithm>

#include "testbed/explore/dice.h"

namespace framealign::sim {
namespace {

constexpr double kSmallestBufferKilobits = 1000;  // 1 ms of a gigabit port
constexpr double kHeaviestCameraMbps = 20;
constexpr double kLongestBufferMs = 400;
constexpr double kLongestLanRoundTripMs = 2;
constexpr double kMostLoss = 0.05;

CableKeys draw_loss(Dice& dice, double most) {
  CableKeys cable;
  if (dice.chance(0.8)) cable.loss = dice.magnitude(0.001, most);
  if (cable.loss > 0 && dice.chance(0.4)) cable.loss_burst_ms = dice.one_of({1.0, 5.0, 20.0});
  return cable;
}

template <class Block>
void draw_cable(Dice& dice, Block& block, double needed_mbps, double most_loss) {
  const double round_trip = dice.one_of({0.5, 2.0, 10.0, 20.0, 60.0, 100.0});
  block.rtt_ms = {round_trip, round_trip};
  block.cable = draw_loss(dice, most_loss);
  block.link_mbps.reset();
  if (!dice.chance(0.4)) return;
  block.link_mbps = std::ceil(needed_mbps * dice.one_of({1.5, 2.0, 4.0, 20.0}));
  const double least_queue_ms = std::ceil(kSmallestBufferKilobits / *block.link_mbps);
  block.cable.link_queue_ms = std::max(least_queue_ms, dice.one_of({1.0, 1.0, 10.0, 100.0}));
}

// The promise is for the default delay, and for frames that leave their encoders with time to spare.
void leave_time_to_spare(Scenario& scenario) {
  for (MachineBlock& block : scenario.machines) {
    if (block.mbps.high > kHeaviestCameraMbps) block.mbps = MachineBlock().mbps;
    if (block.buffer_ms.high > kLongestBufferMs) block.buffer_ms = MachineBlock().buffer_ms;
  }
  for (OutputBlock& block : scenario.outputs) {
    block.delay_ms = OutputBlock().delay_ms;
    block.auto_delay = false;
  }
}

void draw_outage(Dice& dice, Scenario& scenario) {
  Event outage{.at_s = dice.decimal(0, std::max(scenario.duration_s / 4, 1.0)),
               .kind = EventKind::partition,
               .target = {.kind = dice.one_of({TargetKind::machine, TargetKind::output})},
               .for_s = dice.one_of({0.05, 0.2, 0.5, 0.5})};
  outage.target.first = outage.target.last = dice.whole(0, scenario.count_of(outage.target.kind) - 1);
  scenario.events.insert(std::ranges::upper_bound(scenario.events, outage.at_s, {}, &Event::at_s), outage);
}

}  // namespace

void draw_ordinary_paths(Scenario& scenario) {
  Dice dice(scenario.seed, "paths");
  leave_time_to_spare(scenario);
  if (dice.chance(0.2)) scenario.cluster.cable = draw_loss(dice, kMostLoss / 2);
  const double most_loss = kMostLoss - scenario.cluster.cable.loss;
  double show_mbps = 0;
  for (MachineBlock& block : scenario.machines) {
    const double mbps = block.cameras * block.mbps.high;
    show_mbps += block.count * mbps;
    if (!dice.chance(0.5)) continue;
    draw_cable(dice, block, mbps, most_loss);
    block.asymmetry_ms = {};
    if (block.rtt_ms.high > kLongestLanRoundTripMs) block.declared_asymmetry_ms = 2;
  }
  for (OutputBlock& block : scenario.outputs) {
    if (dice.chance(0.5)) draw_cable(dice, block, show_mbps, most_loss);
  }
  if (dice.chance(0.4)) draw_outage(dice, scenario);
}

}  // namespace framealign::sim
