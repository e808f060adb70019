#include "testbed/explore/draw_sites.h"

#include <algorithm>

#include "testbed/explore/dice.h"

namespace framealign::sim {
namespace {

Event draw_fault(Dice& dice, const Scenario& scenario) {
  using enum EventKind;
  Event event{.at_s = dice.decimal(0, scenario.duration_s * 0.8), .for_s = dice.magnitude(0.02, 10)};
  const bool hits_line = dice.chance(0.25);
  event.target = {hits_line ? TargetKind::line : TargetKind::relay, Selection::any};
  event.kind =
      hits_line ? dice.one_of({partition, congest, throttle}) : dice.one_of({kill, power_loss, pause, partition});
  if (event.kind == partition) {
    event.one_way = dice.chance(0.3);
    if (!hits_line) event.from = dice.one_of({Peers::all, Peers::nodes, Peers::outputs});
  } else if (event.kind == congest) {
    event.direction = dice.one_of({Direction::up, Direction::down, Direction::both});
    event.queue_ms = dice.magnitude(1, 50);
  } else if (event.kind == throttle) {
    event.mbps = dice.magnitude(2, 500);
  }
  return event;
}

}  // namespace

void draw_sites(Scenario& scenario) {
  Dice dice(scenario.seed, "sites");
  const OutputBlock* neighbour = nullptr;
  for (OutputBlock& block : scenario.outputs) {
    if (block.mode != OutputMode::live || block.count == 0) continue;
    if (neighbour != nullptr && dice.chance(0.8)) {
      std::tie(block.site, block.rtt_ms, block.link_mbps, block.cable) =
          std::tie(neighbour->site, neighbour->rtt_ms, neighbour->link_mbps, neighbour->cable);
    } else {
      block.site = fmt::format("site-{}", scenario.sites().size());
      if (dice.chance(0.6)) block.rtt_ms.low = block.rtt_ms.high = dice.magnitude(1, 80);
    }
    neighbour = &block;
  }
  if (neighbour == nullptr) return;
  for (uint32_t faults = dice.whole(0, 4); faults > 0; --faults) scenario.events.push_back(draw_fault(dice, scenario));
  std::ranges::stable_sort(scenario.events, {}, &Event::at_s);
}

}  // namespace framealign::sim
