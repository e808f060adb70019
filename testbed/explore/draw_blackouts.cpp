#include "testbed/explore/draw_blackouts.h"

#include <algorithm>

#include "testbed/explore/dice.h"
#include "testbed/sim/recovery_check.h"

namespace framealign::sim {
namespace {

using enum EventKind;

// Returns when the last one ends. Some shows have more blackouts than a view has skips.
double draw_outages(Dice& dice, std::vector<Event>& events) {
  const bool loses_disks = dice.chance(0.5);
  const double longest_calm = dice.one_of({3.0, 6.0, 10.0});
  double next = dice.decimal(0, 4);
  for (uint32_t left = dice.chance(0.15) ? dice.whole(16, 24) : dice.whole(2, 6); left > 0; --left) {
    Event event{.at_s = Dice::to_thousandths(next + dice.decimal(0.5, longest_calm)),
                .kind = dice.one_of({kill, power_loss}),
                .target = {.selection = Selection::all},
                .for_s = dice.magnitude(0.05, 5)};
    if (loses_disks) event.disk = dice.one_of({DiskFate::kept, DiskFate::kept, DiskFate::empty, DiskFate::old});
    next = event.at_s + *event.for_s;
    events.push_back(event);
  }
  return next;
}

Event draw_absence(Dice& dice, double until) {
  return {
      .at_s = dice.decimal(0, until),
      .kind = dice.one_of({kill, power_loss, pause, partition, partition}),
      .target = {.kind = dice.one_of({TargetKind::machine, TargetKind::machine, TargetKind::output, TargetKind::node}),
                 .selection = dice.one_of({Selection::any, Selection::any, Selection::all})},
      .for_s = dice.magnitude(0.5, 15)};
}

}  // namespace

void draw_blackouts(Scenario& scenario) {
  Dice dice(scenario.seed, "blackouts");
  std::vector<Event>& events = scenario.events = {};
  const double outages_end = draw_outages(dice, events);
  for (uint32_t left = dice.whole(0, 5); left > 0; --left) {
    Event event = draw_absence(dice, outages_end);
    if (!can_target(event.kind, event.target.kind)) event.kind = kill;
    events.push_back(event);
  }
  std::ranges::sort(events, {}, &Event::at_s);
  double last = 0;
  for (const Event& event : events) last = std::max(last, event.at_s + *event.for_s);
  scenario.duration_s = std::floor(last + to_seconds(RecoveryCheck::kRecoveryTime)) + 1;
  scenario.outputs.push_back({.mode = OutputMode::complete,
                              .start_s = NumberRange{0, std::floor(outages_end)},
                              .rewind_s = dice.decimal(0, 15)});
}

}  // namespace framealign::sim
