#include "testbed/explore/draw_racks.h"

#include <algorithm>

#include "testbed/explore/dice.h"
#include "testbed/sim/recovery_check.h"

namespace framealign::sim {
namespace {

using enum EventKind;

constexpr uint32_t kMostNodes = 12;

void widen_to_a_rack(Target& target, uint32_t racks) {
  target.by_rack = true;
  target.first = target.last = target.first % racks;
}

// Often for long enough that its seats pass on.
void lose_a_rack(Dice& dice, Scenario& scenario) {
  Event event{.at_s = dice.decimal(0, scenario.duration_s),
              .kind = dice.one_of({power_loss, power_loss, kill, partition}),
              .target{.selection = dice.one_of({Selection::any, Selection::timebase}), .by_rack = true},
              .for_s = dice.chance(0.3) ? dice.decimal(28, 45) : dice.magnitude(0.1, 15)};
  if (event.kind != partition) event.disk = dice.one_of({DiskFate::kept, DiskFate::empty});
  scenario.events.push_back(event);
  const double calm = event.at_s + *event.for_s + to_seconds(RecoveryCheck::kRecoveryTime);
  scenario.duration_s = std::max(scenario.duration_s, std::floor(calm) + 1);
}

}  // namespace

void draw_racks(Scenario& scenario) {
  Dice dice(scenario.seed, "racks");
  const auto racks = dice.one_of<uint32_t>({3, 3, 3, 4});
  // Drains must empty no rack.
  const auto drains = static_cast<uint32_t>(std::ranges::count(scenario.events, drain_node, &Event::kind));
  scenario.cluster.racks = racks;
  scenario.cluster.nodes = std::max({scenario.cluster.nodes, dice.whole(2 * racks, kMostNodes), (drains + 1) * racks});
  for (Event& event : scenario.events) {
    const bool can_widen = event.target.kind == TargetKind::node && event.kind != add_node && event.kind != drain_node;
    if (can_widen && dice.chance(0.6)) widen_to_a_rack(event.target, racks);
  }
  if (dice.chance(0.6)) lose_a_rack(dice, scenario);
  std::ranges::stable_sort(scenario.events, {}, &Event::at_s);
}

}  // namespace framealign::sim
