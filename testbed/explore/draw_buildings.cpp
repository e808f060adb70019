#include "testbed/explore/draw_buildings.h"

#include <algorithm>

#include "testbed/explore/dice.h"
#include "testbed/scenario/place.h"

namespace framealign::sim {
namespace {

using enum EventKind;

constexpr double kFurthestMs = 10;
constexpr double kMostAsymmetryMs = 1;

// It comes after the other faults have begun, and is often followed for long enough that its seats pass on.
void lose_a_building(Dice& dice, Scenario& scenario) {
  const uint32_t building = dice.whole(0, kBuildings - 1);
  const Event event{.at_s = scenario.duration_s + dice.decimal(0, 5),
                    .kind = power_loss,
                    .target{.first = building, .last = building, .by_rack = true, .with_clients = true}};
  scenario.events.push_back(event);
  scenario.duration_s = std::ceil(event.at_s) + (dice.chance(0.3) ? 45 : 12);
}

}  // namespace

void draw_buildings(Scenario& scenario) {
  Dice dice(scenario.seed, "buildings");
  ClusterBlock& cluster = scenario.cluster;
  cluster.racks = kPlaces;
  cluster.nodes = std::max(cluster.nodes, dice.one_of<uint32_t>({5, 5, 8}));
  cluster.buildings_rtt_ms = dice.decimal(1, kFurthestMs);
  cluster.buildings_asymmetry_ms = dice.decimal(-kMostAsymmetryMs, kMostAsymmetryMs);
  cluster.declared_asymmetry_ms = kMostAsymmetryMs;
  if (dice.chance(0.8)) lose_a_building(dice, scenario);
}

}  // namespace framealign::sim
