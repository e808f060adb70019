#include "testbed/explore/draw.h"

#include "testbed/explore/draw_faults.h"
#include "testbed/explore/draw_paths.h"

namespace framealign::sim {
namespace {

NumberRange exactly(double value) { return {value, value}; }

ClusterBlock draw_cluster(Dice& dice) {
  ClusterBlock cluster;
  cluster.nodes = dice.one_of<uint32_t>({2, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 7});
  if (dice.chance(0.1)) cluster.drift_ppm = exactly(dice.one_of({-200.0, 0.0, 200.0}));
  if (dice.chance(0.2)) cluster.link_mbps = 25000;
  if (dice.chance(0.25)) cluster.history_s = dice.whole(8, 20);
  return cluster;
}

void draw_video(Dice& dice, MachineBlock& block) {
  if (dice.chance(0.5)) {
    block.fps = dice.one_of<FrameRate>(
        {{24, 1}, {25, 1}, {25, 1}, {30, 1}, {30, 1}, {30000, 1001}, {50, 1}, {60000, 1001}, {120, 1}, {240, 1}});
  }
  // Payloads are stand-ins, so high rates cost nothing here, and they fill rings, memory and backlogs.
  if (dice.chance(0.4)) block.mbps = dice.one_of<NumberRange>({{0.5, 2}, {4, 20}, {50, 50}, {100, 200}});
  if (dice.chance(0.6)) block.gop_frames = dice.one_of<uint32_t>({1, 2, 5, 12, 15, 30, 30, 120});
  if (dice.chance(0.2)) block.keyframe_ratio = dice.one_of({1.0, 3.0, 20.0});
  block.keyframes_together = dice.chance(0.3);
  if (dice.chance(0.35) && block.gop_frames >= 5) block.b_frames = dice.whole(1, 3);
  if (dice.chance(0.3)) block.phase = Phase::free;
  if (dice.chance(0.3)) block.encoder_drift_ppm = {-50, 50};
  if (dice.chance(0.5)) {
    block.buffer_ms = dice.one_of<NumberRange>({{1, 5}, {20, 50}, {200, 1100}, {1200, 1420}, {1500, 1990}, {20, 2000}});
  }
  if (dice.chance(0.3)) block.buffer_jitter_ms = exactly(dice.one_of({0.0, 40.0, 150.0}));
}

void draw_path(Dice& dice, MachineBlock& block) {
  if (dice.chance(0.1)) block.drift_ppm = exactly(dice.one_of({-200.0, 200.0}));
  if (dice.chance(0.1)) block.wander_ppm = {0, 2};
  if (dice.chance(0.2)) {
    const double round_trip = dice.decimal(0.3, 2);
    block.rtt_ms = exactly(round_trip);
    block.asymmetry_ms = exactly(dice.decimal(-round_trip / 2, round_trip / 2));
  } else if (dice.chance(0.12)) {
    block.rtt_ms = exactly(dice.whole(10, 150));
    block.asymmetry_ms = {-1, 1};
    if (dice.chance(0.8)) block.declared_asymmetry_ms = dice.one_of({1.0, 2.0});
  }
  if (dice.chance(0.25)) block.link_mbps = dice.one_of({10.0, 30.0}) * block.cameras * block.mbps.high;
}

MachineBlock draw_machines(Dice& dice) {
  MachineBlock block;
  block.count = dice.one_of<uint32_t>({1, 1, 2});
  block.cameras = dice.whole(1, 3);
  draw_video(dice, block);
  draw_path(dice, block);
  return block;
}

// A show's engineer declares nothing, or everything, or some cameras and some of those wrongly.
void draw_declarations(Dice dice, std::vector<MachineBlock>& blocks) {
  const double share_declared = dice.one_of({0.0, 1.0, 0.7});
  const double share_wrong = share_declared < 1 ? 0.3 : 0;
  for (MachineBlock& block : blocks) {
    if (!dice.chance(share_declared)) continue;
    const bool says_genlocked = (block.phase == Phase::genlock) != dice.chance(share_wrong);
    block.declared = says_genlocked ? Genlock::genlocked : Genlock::free_running;
  }
}

OutputBlock draw_outputs(Dice& dice, uint32_t cameras) {
  OutputBlock block;
  if (dice.chance(0.2)) block.count = 2;
  if (dice.chance(0.4)) {
    block.cameras = dice.whole(1, cameras);
    block.pick = dice.one_of({Pick::zipf, Pick::uniform});
    if (dice.chance(0.5)) block.repick_every_s = NumberRange{dice.one_of({0.1, 1.0}), dice.one_of({1.0, 5.0})};
  } else if (block.count <= cameras && dice.chance(0.2)) {
    block.pick = Pick::split;
  }
  if (dice.chance(0.3)) block.start_s = exactly(dice.decimal(0, 5));
  if (dice.chance(0.35)) {
    block.mode = OutputMode::complete;
    if (dice.chance(0.5)) block.rewind_s = dice.decimal(0, 6);
  } else if (dice.chance(0.15)) {
    block.auto_delay = true;
  } else if (dice.chance(0.4)) {
    block.delay_ms = dice.one_of({150.0, 300.0, 600.0, 1000.0, 1450.0});
  }
  block.both_holders = dice.chance(0.05);
  return block;
}

void draw_gateways(Scenario& scenario) {
  Dice dice(scenario.seed, "gateways");
  if (!dice.chance(0.3)) return;
  const bool everywhere = dice.chance(0.6);
  for (OutputBlock& block : scenario.outputs) {
    block.through_gateway = everywhere || dice.chance(0.5);
    if (block.through_gateway) block.other_clients = dice.whole(0, 3);
  }
  for (Event& event : scenario.events) {
    const bool stops = event.kind == EventKind::kill || event.kind == EventKind::pause;
    event.gateway = everywhere && stops && event.target.kind == TargetKind::output && dice.chance(0.5);
  }
}

}  // namespace

Scenario draw_scenario(uint64_t seed, bool hard_paths) {
  Dice dice(seed, "explore");
  Scenario scenario;
  scenario.name = fmt::format("explore-{}", seed);
  scenario.seed = seed;
  scenario.needs_timely_frames = false;  // some shows are drawn with only late cameras, to check their marks and gaps
  scenario.cluster = draw_cluster(dice);
  for (uint32_t blocks = dice.whole(1, 3); blocks > 0; --blocks) scenario.machines.push_back(draw_machines(dice));
  draw_declarations(Dice(seed, "declarations"), scenario.machines);
  for (uint32_t blocks = dice.whole(1, 3); blocks > 0; --blocks) {
    scenario.outputs.push_back(draw_outputs(dice, scenario.count_of(TargetKind::camera)));
  }
  draw_faults(dice, scenario);
  draw_gateways(scenario);
  scenario.cluster.keeps_keepsakes = Dice(seed, "keepsakes").chance(0.5);
  if (hard_paths) draw_ordinary_paths(scenario);
  return scenario;
}

}  // namespace framealign::sim
