#include "testbed/explore/draw_standbys.h"

#include <algorithm>

#include "testbed/explore/dice.h"

namespace framealign::sim {

void draw_standbys(Scenario& scenario) {
  using enum EventKind;
  Dice dice(scenario.seed, "standbys");
  for (MachineBlock& block : scenario.machines)
    block.standby = &block == &scenario.machines.front() || dice.chance(0.5);
  for (uint32_t faults = dice.whole(1, 5); faults > 0; --faults) {
    Event event{.at_s = dice.decimal(0, scenario.duration_s / 2),
                .kind = dice.one_of({kill, power_loss, pause, partition, stall, restart_encoder}),
                .for_s = dice.magnitude(0.05, 10)};
    const bool hits_an_encoder = event.kind == stall || event.kind == restart_encoder;
    event.target = {hits_an_encoder ? TargetKind::camera : TargetKind::machine, Selection::any};
    event.closes = event.kind == restart_encoder && dice.chance(0.5);
    scenario.events.push_back(event);
  }
  std::ranges::stable_sort(scenario.events, {}, &Event::at_s);
}

}  // namespace framealign::sim
