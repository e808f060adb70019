#include "testbed/explore/draw_networks.h"

#include <algorithm>

#include "testbed/explore/dice.h"

namespace framealign::sim {
namespace {

constexpr double kSecondsBetweenNetworks = 5;

Event draw_fault(Dice& dice, const Scenario& scenario, double at_s, uint32_t network) {
  Event event{.at_s = at_s,
              .kind = EventKind::partition,
              .target{.first = network, .last = network, .by_network = true},
              .for_s = dice.magnitude(0.02, 20),
              .one_way = dice.chance(0.4)};
  const TargetKind reader = scenario.outputs.empty() ? TargetKind::recording : TargetKind::output;
  const TargetKind kind = dice.one_of({TargetKind::node, TargetKind::machine, reader});
  if (dice.chance(0.6) || scenario.count_of(kind) == 0) return event;
  event.kind = EventKind::unplug;
  event.target = {kind, dice.one_of({Selection::any, Selection::all})};
  event.network = network;
  return event;
}

}  // namespace

void draw_networks(Scenario& scenario) {
  Dice dice(scenario.seed, "networks");
  scenario.cluster.networks = 2;
  double at_s = dice.decimal(0, scenario.duration_s / 2);
  while (at_s < scenario.duration_s) {
    Event& event = scenario.events.emplace_back(draw_fault(dice, scenario, at_s, dice.whole(0, 1)));
    if (dice.chance(0.2)) {
      event.for_s = dice.magnitude(0.02, 2);
      event.every_s = *event.for_s + dice.magnitude(0.1, 4);
      break;
    }
    if (dice.chance(0.2)) {
      event.for_s.reset();
      break;
    }
    at_s += *event.for_s + kSecondsBetweenNetworks + dice.decimal(0, scenario.duration_s / 2);
  }
  std::ranges::stable_sort(scenario.events, {}, &Event::at_s);
}

}  // namespace framealign::sim
