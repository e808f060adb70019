#include "testbed/explore/draw_recordings.h"

#include <algorithm>

#include "base/core/limits.h"
#include "testbed/explore/dice.h"

namespace framealign::sim {
namespace {

using enum EventKind;

constexpr double kRingTurningMbps = 30;  // a machine's; the smallest ring then turns within the history
constexpr double kLongestShowToExtend = 200;

Target one_of(Dice& dice, const Scenario& scenario, TargetKind kind) {
  const uint32_t number = dice.whole(0, scenario.count_of(kind) - 1);
  return {kind, Selection::numbers, number, number};
}

RecordingBlock draw_recording(Dice& dice, const Scenario& scenario) {
  RecordingBlock block;
  if (dice.chance(0.4)) block.cameras = dice.whole(1, scenario.count_of(TargetKind::camera));
  if (dice.chance(0.4)) {
    block.start_s.low = block.start_s.high = dice.decimal(0, scenario.duration_s / 2);
    if (dice.chance(0.5)) block.rewind_s = dice.decimal(0, std::min(scenario.cluster.history_s / 2 - 1, 20.0));
  }
  if (dice.chance(0.3)) block.stop_s = dice.decimal(block.start_s.high + 1, scenario.duration_s);
  if (dice.chance(0.1)) block.rtt_ms.low = block.rtt_ms.high = dice.whole(10, 150);
  return block;
}

void move_faults_to_recordings(Dice& dice, Scenario& scenario) {
  for (Event& event : scenario.events) {
    const bool lasts = event.kind != step_clock && event.kind != add_node && event.kind != drain_node;
    if (lasts && !event.for_s) event.for_s = dice.magnitude(1, 30);
    if (event.target.kind != TargetKind::output) continue;
    event.gateway = false;
    event.target = one_of(dice, scenario, TargetKind::recording);
    if (event.kind == kill && dice.chance(0.5)) event.kind = power_loss;
  }
}

// The show goes on meanwhile, so the rings turn.
void outlast_the_history(Dice& dice, Scenario& scenario) {
  const double begins = dice.decimal(0, scenario.duration_s);
  for (uint32_t left = dice.whole(1, 2); left > 0; --left) {
    const bool stops_a_recorder = dice.chance(0.5);
    const Event event{.at_s = Dice::to_thousandths(begins + dice.decimal(0, 20)),
                      .kind = stops_a_recorder ? dice.one_of({kill, power_loss, pause, partition}) : partition,
                      .target = one_of(dice, scenario, stops_a_recorder ? TargetKind::recording : TargetKind::machine),
                      .for_s = Dice::to_thousandths(to_seconds(kDefaultHistory) * dice.between(1.1, 2))};
    scenario.events.push_back(event);
    scenario.duration_s = std::max(scenario.duration_s, std::floor(event.at_s + *event.for_s + dice.between(-20, 20)));
  }
  for (MachineBlock& block : scenario.machines) {
    block.fps = dice.one_of<FrameRate>({{10, 1}, {24, 1}, {25, 1}});
    block.mbps.low = block.mbps.high = std::ceil(kRingTurningMbps / block.cameras);
    block.link_mbps.reset();
  }
}

void die_for_good(Dice& dice, Scenario& scenario, TargetKind kind) {
  scenario.events.push_back({.at_s = dice.decimal(0, scenario.duration_s),
                             .kind = dice.one_of({kill, power_loss}),
                             .target = one_of(dice, scenario, kind)});
}

}  // namespace

void draw_recordings(Scenario& scenario) {
  Dice dice(scenario.seed, "recordings");
  scenario.outputs.clear();
  scenario.cluster.nodes = std::max(scenario.cluster.nodes, dice.one_of<uint32_t>({3, 3, 3, 3, 4, 6, 9, 12}));
  for (uint32_t left = dice.whole(1, 2); left > 0; --left)
    scenario.recordings.push_back(draw_recording(dice, scenario));
  move_faults_to_recordings(dice, scenario);
  for (uint32_t left = dice.whole(0, 2); left > 0; --left) {
    scenario.events.push_back({.at_s = dice.decimal(0, scenario.duration_s),
                               .kind = dice.one_of({kill, power_loss}),
                               .target = one_of(dice, scenario, TargetKind::recording),
                               .for_s = dice.magnitude(0.05, 20)});
  }
  if (dice.chance(0.15) && scenario.duration_s < kLongestShowToExtend) outlast_the_history(dice, scenario);
  if (dice.chance(0.25)) die_for_good(dice, scenario, TargetKind::machine);
  // A cluster with only one node left can save nothing.
  if (dice.chance(0.1) && std::ranges::count(scenario.events, drain_node, &Event::kind) == 0)
    die_for_good(dice, scenario, TargetKind::node);
  std::ranges::stable_sort(scenario.events, {}, &Event::at_s);
}

}  // namespace framealign::sim
