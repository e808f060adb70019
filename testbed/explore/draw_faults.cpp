#include "testbed/explore/draw_faults.h"

#include <algorithm>

#include "testbed/sim/recovery_check.h"

namespace framealign::sim {
namespace {

using enum EventKind;

constexpr double kShortestShowSeconds = 7;
constexpr double kFlappingSeconds = 20;
constexpr double kLargestDriftChangePpm = 20;

EventKind draw_kind(Dice& dice) {
  return dice.one_of({kill,         kill,      kill,      power_loss, power_loss,      power_loss,
                      pause,        pause,     partition, partition,  partition,       congest,
                      throttle,     slow_disk, full_disk, stall,      restart_encoder, step_clock,
                      change_drift, add_node,  drain_node});
}

Target draw_target(Dice& dice, const Scenario& scenario, EventKind kind, bool many) {
  Target target;
  do {
    target.kind = dice.one_of({TargetKind::node, TargetKind::node, TargetKind::node, TargetKind::machine,
                               TargetKind::camera, TargetKind::output});
  } while (!can_target(kind, target.kind));
  const uint32_t count = scenario.count_of(target.kind);
  if (target.kind == TargetKind::node && dice.chance(0.4)) {
    target.selection = dice.one_of({Selection::timebase, Selection::timebase, Selection::busiest});
  } else if (dice.chance(0.3)) {
    target.selection = many && dice.chance(0.4) ? Selection::all : Selection::any;
  } else {
    target.first = target.last = dice.whole(0, count - 1);
    if (many && dice.chance(0.2)) target.last = dice.whole(target.first, count - 1);
  }
  return target;
}

void draw_congestion(Dice& dice, Event& event) {
  event.direction = dice.one_of({Direction::up, Direction::down, Direction::both});
  event.floor_ms = dice.one_of({0.0, 1.0, 10.0, 30.0});
  event.queue_ms = dice.one_of({5.0, 20.0, 80.0});
  event.clean_share = dice.one_of({0.0, 0.0, 0.05});
  event.loss = dice.one_of({0.0, 0.0, 0.01, 0.1});
}

void draw_details(Dice& dice, Event& event) {
  const bool on_node = event.target.kind == TargetKind::node;
  if ((event.kind == kill || event.kind == power_loss) && on_node) {
    event.disk = dice.one_of({DiskFate::kept, DiskFate::kept, DiskFate::empty, DiskFate::old, DiskFate::corrupt});
  } else if (event.kind == partition) {
    if (on_node) event.from = dice.one_of({Peers::all, Peers::all, Peers::nodes, Peers::machines, Peers::outputs});
    event.one_way = dice.chance(0.35);
  } else if (event.kind == congest) {
    draw_congestion(dice, event);
  } else if (event.kind == throttle || event.kind == slow_disk) {
    event.mbps = dice.magnitude(0.2, 200);
  } else if (event.kind == step_clock) {
    event.ms = dice.one_of({-1.0, 1.0}) * dice.magnitude(1, 1e7);
  } else if (event.kind == change_drift) {
    event.ppm = dice.decimal(-kLargestDriftChangePpm, kLargestDriftChangePpm);
  }
}

Event draw_event(Dice& dice, const Scenario& scenario, bool many) {
  Event event{.kind = draw_kind(dice)};
  if (event.kind == add_node) return event;
  // A cluster that is drained below two nodes can save nothing.
  const auto drains = static_cast<uint32_t>(std::ranges::count(scenario.events, drain_node, &Event::kind));
  if (event.kind == drain_node && scenario.cluster.nodes < drains + 3) event.kind = kill;
  event.target = draw_target(dice, scenario, event.kind, many && event.kind != drain_node);
  if (event.kind != step_clock && event.kind != drain_node) {
    event.for_s = dice.chance(0.02) ? dice.decimal(20, 100) : dice.magnitude(0.02, 10);
  }
  draw_details(dice, event);
  const bool can_have_notice = event.target.kind == TargetKind::node && event.target.selection <= Selection::all;
  if (event.kind == kill && can_have_notice && dice.chance(0.4)) event.notice_s = 3;
  return event;
}

double end_of(const Event& event) { return event.at_s + event.for_s.value_or(0); }

// One at a time, with time to mend in between: every promise applies.
void draw_sequence(Dice& dice, Scenario& scenario) {
  double next = dice.decimal(0, 4);
  for (uint32_t left = dice.whole(1, 3); left > 0; --left) {
    Event event = draw_event(dice, scenario, false);
    event.at_s = Dice::to_thousandths(next);
    next = end_of(event) + dice.decimal(4, 9);
    scenario.events.push_back(event);
  }
}

// One node fails again and again. That is still one node, so every promise applies to each failure and each return.
void draw_flapping(Dice& dice, Scenario& scenario) {
  Event event{
      .at_s = dice.decimal(0, 2),
      .kind = dice.one_of({kill, power_loss, pause, partition, congest, throttle, throttle, slow_disk, full_disk}),
      .for_s = dice.magnitude(0.03, 3)};
  event.target.first = event.target.last = dice.whole(0, scenario.cluster.nodes - 1);
  event.every_s = Dice::to_thousandths(*event.for_s + dice.magnitude(0.05, 3));
  draw_details(dice, event);
  scenario.events.push_back(event);
  scenario.duration_s = kFlappingSeconds;
}

// Each fault tends to land just as another begins or ends.
void draw_storm(Dice& dice, Scenario& scenario) {
  for (uint32_t left = dice.whole(2, 12); left > 0; --left) {
    Event event = draw_event(dice, scenario, true);
    event.at_s = dice.decimal(0, 10);
    if (!scenario.events.empty() && dice.chance(0.5)) {
      const Event& other = scenario.events[dice.below(scenario.events.size())];
      event.at_s = Dice::to_thousandths((dice.chance(0.5) ? other.at_s : end_of(other)) + dice.magnitude(0.001, 2));
    }
    scenario.events.push_back(event);
  }
}

// An agent dies while frames have long been waiting in it, so that only its spool can save them.
void kill_waiting_agents(Scenario& scenario) {
  Dice dice(scenario.seed, "spool");
  for (const Event& cut : std::vector(scenario.events)) {
    const bool holds_frames_up = cut.kind == partition || cut.kind == throttle;
    if (!holds_frames_up || cut.target.kind != TargetKind::machine || !dice.chance(0.5)) continue;
    const double waited = dice.decimal(3, 8);
    Event longer = cut;
    longer.for_s = Dice::to_thousandths(waited + dice.magnitude(0.02, 4));
    scenario.events.push_back(longer);
    scenario.events.push_back({.at_s = Dice::to_thousandths(cut.at_s + waited),
                               .kind = dice.one_of({kill, power_loss}),
                               .target = cut.target,
                               .for_s = dice.magnitude(0.02, 5)});
  }
}

// The show ends in the thick of it: some faults repeat, and some never end.
void leave_unfinished(Dice& dice, Scenario& scenario) {
  for (Event& event : scenario.events) {
    if (!event.for_s || event.kind == change_drift) continue;
    const bool can_be_endless = event.kind != stall && event.kind != restart_encoder;
    if (dice.chance(0.3)) {
      event.every_s = Dice::to_thousandths(*event.for_s + dice.magnitude(0.3, 5));
    } else if (can_be_endless && dice.chance(0.15)) {
      event.for_s.reset();
      event.disk = DiskFate::kept;
    }
  }
}

}  // namespace

void draw_faults(Dice& dice, Scenario& scenario) {
  if (dice.chance(0.15)) {
    draw_flapping(dice, scenario);
    return;
  }
  if (dice.chance(0.35)) {
    draw_sequence(dice, scenario);
  } else if (dice.chance(0.95)) {
    draw_storm(dice, scenario);
  }
  kill_waiting_agents(scenario);
  std::ranges::sort(scenario.events, {}, &Event::at_s);
  double last = 0;
  for (const Event& event : scenario.events) last = std::max(last, end_of(event));
  if (dice.chance(0.75) && !scenario.events.empty()) {
    last += to_seconds(RecoveryCheck::kRecoveryTime);
  } else {
    leave_unfinished(dice, scenario);
  }
  scenario.duration_s = std::max(kShortestShowSeconds, std::floor(last) + 1);
}

}  // namespace framealign::sim
