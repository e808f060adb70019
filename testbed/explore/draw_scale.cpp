#include "testbed/explore/draw_scale.h"

#include <algorithm>

#include "testbed/explore/dice.h"

namespace framealign::sim {
namespace {

constexpr double kLeastDelayMs = 40;
constexpr double kShortTimelyMs = 32;  // two frames
constexpr double kRoundTripsAllowed = 4;

void draw_heavy_cameras(Dice& dice, MachineBlock& block) {
  if (!dice.chance(0.3)) return;
  block.mbps = dice.one_of<NumberRange>({{8, 250}, {250, 250}});
  block.link_mbps.reset();
}

// Fast encoders on the LAN, for a switcher.
void shorten(Dice& dice, Scenario& scenario) {
  scenario.timely_ms = kShortTimelyMs;
  for (MachineBlock& block : scenario.machines) {
    block.buffer_ms = dice.one_of<NumberRange>({{1, 5}, {5, 20}});
    block.buffer_jitter_ms = {2, 2};
    block.rtt_ms = MachineBlock().rtt_ms;
    block.asymmetry_ms = {};
    block.declared_asymmetry_ms.reset();
    block.link_mbps.reset();
    if (dice.chance(0.7)) block.b_frames = 0;
  }
  scenario.outputs.emplace_back();
  for (OutputBlock& block : scenario.outputs) {
    if (block.mode == OutputMode::live && !block.auto_delay)
      block.delay_ms = dice.one_of({kLeastDelayMs, 60.0, 100.0, 200.0});
  }
}

void draw_place(Dice& dice, OutputBlock& block) {
  if (dice.chance(0.5)) block.priority = dice.one_of({-10, 10, 30});
  if (!dice.chance(0.3)) return;
  const double round_trip = dice.whole(10, 150);
  block.rtt_ms = {round_trip, round_trip};
  if (block.mode == OutputMode::live && !block.auto_delay)
    block.delay_ms = std::max(block.delay_ms, kLeastDelayMs + (kRoundTripsAllowed * round_trip));
}

}  // namespace

void draw_scale(Scenario& scenario) {
  Dice dice(scenario.seed, "scale");
  scenario.cluster.nodes = std::max(scenario.cluster.nodes, dice.whole(3, 12));
  for (MachineBlock& block : scenario.machines) draw_heavy_cameras(dice, block);
  if (dice.chance(0.5)) shorten(dice, scenario);
  for (OutputBlock& block : scenario.outputs) draw_place(dice, block);
}

}  // namespace framealign::sim
