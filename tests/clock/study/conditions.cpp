#include "clock/study/conditions.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/core/result.h"

namespace framealign::study {
namespace {

using enum Congested;
using Conditions = std::vector<Condition>;

constexpr Target always_within(double error_ms) { return {.error_ms = error_ms, .on_share = 1, .in_bound = true}; }
// Through a change of rate, or on a young or distant clock, queues may cost a gap until their floors are proven.
constexpr Target mostly_within(double error_ms, double on_share) {
  return {.error_ms = error_ms, .on_share = on_share, .in_bound = true};
}
constexpr Target kRightOrGap{.error_ms = 2.4, .in_bound = true};
constexpr NumberRange kOften{5, 60};

Condition& add(Conditions& list, std::string name, Congested congested, std::optional<Target> target = Target{}) {
  return list.emplace_back(Condition{.name = std::move(name), .congested = congested, .target = target});
}

// A sharp floor of 10 ms under a queue of up to 20.
Condition& light(Condition& condition) {
  condition.floor_ms = {10, 10};
  condition.queue_ms = {20, 20};
  return condition;
}

// As measured between cloud machines: 1.1 ms at best, 1.4 ms when idle and 9 ms under load.
Condition& between_vms(Condition& condition, double floor_ms, double queue_ms) {
  condition.round_trip_ms = {1, 1.2};
  condition.asymmetry_ms = 0.3;
  condition.noise_ms = 0.175;
  condition.shape = QueueShape::exponential;
  condition.floor_ms = {floor_ms, floor_ms};
  condition.queue_ms = {queue_ms, queue_ms};
  return condition;
}

Condition& remote(Condition& condition) {
  condition.round_trip_ms = {30, 190};
  condition.asymmetry_ms = 3;
  condition.declared_ms = 3;
  return light(condition);
}

Condition& moving(Condition& condition, double walk_ms = 0) {
  condition.floor_moves_s = kOften;
  condition.walk_ms = walk_ms;
  return condition;
}

Condition& changing(Condition& condition, double ppm, double at_s = 60, double for_s = 60) {
  condition.change_ppm = ppm;
  condition.change_at_s = at_s;
  condition.change_for_s = for_s;
  return condition;
}

void add_clear_paths(Conditions& list) {
  add(list, "lan idle", neither, always_within(0.05));
  add(list, "lan idle, handover", neither, always_within(0.4)).handover = true;
  changing(add(list, "lan idle, 100 ppm", neither, always_within(0.2)), 100);
  changing(add(list, "lan idle, 200 ppm at once", neither, Target{.error_ms = 0.6, .on_share = 1}), 200, 60, 0.001);
  between_vms(add(list, "vm idle", neither, always_within(0.4)), 0, 0);
  between_vms(add(list, "vm loaded", both, always_within(0.4)), 0, 9);
  between_vms(add(list, "vm loaded, 3 ms floors", both, always_within(0.5)), 3, 1.8);
  remote(add(list, "wan idle", neither, always_within(1.8)));
  remote(add(list, "wan up", up, mostly_within(2, 0.9)));
  remote(add(list, "wan both", both));
}

// The scoring begins five seconds after the first probe, so staying on air means locking by then.
Condition& young_remote(Conditions& list, const std::string& name, Congested congested, std::optional<Target> target) {
  Condition& condition = remote(add(list, "young wan, " + name, congested, target));
  condition.clean_s = 5;
  condition.trouble_from_s = -condition.clean_s;
  condition.scored_s = 600;
  condition.loss = 0.01;
  return condition;
}

void add_jittery_sites(Conditions& list) {
  const auto jittery = [&](const std::string& name, QueueShape shape, double up_ms, double down_ms) -> Condition& {
    Condition& condition = young_remote(list, name, neither, mostly_within(2.4, 0.998));
    condition.shape = shape;
    condition.jitter_ms = {up_ms, down_ms};
    return condition;
  };
  for (const double ms : {1, 3, 5}) {
    jittery(fmt::format("{} ms even", ms), QueueShape::uniform, ms, ms);
    jittery(fmt::format("{} ms exponential", ms), QueueShape::exponential, ms, ms);
    // No probe gets near this floor, so a millisecond of the declaration must cover it.
    Condition& bell = jittery(fmt::format("{} ms bell", ms), QueueShape::bell, ms, ms);
    bell.asymmetry_ms = 2;
    bell.target->on_share = 0.99;
  }
  jittery("5 ms bell, lopsided", QueueShape::bell, 5, 5).target = Target{.error_ms = 2.4, .on_share = 0.99};
  jittery("2 ms up only", QueueShape::uniform, 2, 0);
  jittery("3 ms, handover", QueueShape::uniform, 3, 3).handover = true;
  changing(jittery("3 ms, 100 ppm", QueueShape::uniform, 3, 3), 100);

  for (const double queue_ms : {5, 20}) {
    Condition& standing = young_remote(list, fmt::format("up {} ms deep", queue_ms), up, mostly_within(2.4, 0.88));
    standing.queue_ms = {queue_ms, queue_ms};
    standing.trouble_until_s = 60;
  }
  Condition& both_ways = young_remote(list, "both", both, kRightOrGap);
  both_ways.floor_ms = {8, 30};
  // A queue with no jitter passes for distance, until it ends.
  Condition& smooth = young_remote(list, "smooth queue has ended", up, mostly_within(2.4, 0.99));
  smooth.floor_ms = {0.5, 10};
  smooth.queue_ms = {0, 0};
  smooth.clean_s = 20;
  smooth.trouble_from_s = -20;
  smooth.trouble_until_s = -1;
}

void add_one_direction(Conditions& list) {
  add(list, "up", up, always_within(1.1)).floor_ms = {0, 30};
  add(list, "down", down, always_within(1.1));
  light(add(list, "up after 2 s", up, mostly_within(1.1, 0.99))).clean_s = 2;
  add(list, "up, no jitter", up, always_within(0.5)).queue_ms = {0, 0};
  add(list, "up, 20% loss", up, always_within(1.1)).loss = 0.2;
  add(list, "up, handover", up, always_within(1)).handover = true;
  changing(add(list, "up, 100 ppm", up, mostly_within(1.1, 0.98)), 100);
  changing(add(list, "up, 200 ppm at once", up), 200, 60, 0.001);
  light(add(list, "sides alternate", alternating));
  moving(add(list, "up steps", up, kRightOrGap));
  moving(add(list, "up walks 3 ms", up, kRightOrGap), 3);
  moving(add(list, "up walks 0.5 ms", up), 0.5);
  changing(moving(add(list, "up steps, 100 ppm", up)), 100);
  changing(moving(add(list, "up walks 3 ms, 100 ppm", up), 3), 100);
  for (const int ppm : {2, 5, 50}) light(add(list, fmt::format("up, down creeps {}", ppm), up)).down_creep_ppm = ppm;
  for (const int ppm : {5, 10, 50}) {
    moving(add(list, fmt::format("up steps, down creeps {}", ppm), up)).down_creep_ppm = ppm;
    Condition& orbit = remote(add(list, fmt::format("wan idle, both creep {}", ppm), neither));
    orbit.up_creep_ppm = orbit.down_creep_ppm = ppm;
  }
  moving(add(list, "up walks 3 ms, down creeps 10", up), 3).down_creep_ppm = 10;
  // On some seeds the floor happens to glide down as fast, which is opposite creep.
  moving(add(list, "up walks 3 ms, down creeps 50", up, std::nullopt), 3).down_creep_ppm = 50;
  moving(add(list, "up steps, down creeps 2", up, kRightOrGap)).down_creep_ppm = 2;
}

void add_both_directions(Conditions& list) {
  add(list, "both", both, always_within(0.5));
  add(list, "both exponential", both, always_within(0.5)).shape = QueueShape::exponential;
  add(list, "both pareto", both, always_within(0.5)).shape = QueueShape::pareto;
  add(list, "both bell", both).shape = QueueShape::bell;
  for (const double queue_ms : {3, 6, 12}) {
    Condition& blurred = add(list, fmt::format("both bell of {} ms", queue_ms), both, kRightOrGap);
    blurred.shape = QueueShape::bell;
    blurred.queue_ms = {queue_ms, queue_ms};
  }
  light(add(list, "both after 2 s", both, Target{.error_ms = 1, .on_share = 0.99})).clean_s = 2;
  add(list, "both, 20% loss", both, always_within(0.7)).loss = 0.2;
  light(add(list, "both, 1% clean", both, always_within(0.5))).clean_share = 0.01;
  light(add(list, "both, 0.1% clean", both)).clean_share = 0.001;
  add(list, "both, handover", both, always_within(0.5)).handover = true;
  add(list, "up, then both", both, mostly_within(0.7, 0.999)).down_during_s = {70.5, 3600};
  for (const int until_s : {20, 70, 300}) {
    add(list, fmt::format("both for {} s, then up", until_s), both, always_within(1.2)).down_during_s = {0,
                                                                                                         until_s + 0.5};
  }
  constexpr Target kThroughChange{.error_ms = 2.2, .on_share = 0.94};
  for (const int ppm : {20, 50, 100}) {
    for (const int at_s : {0, 60, 1800}) {
      changing(add(list, fmt::format("both, {} ppm at {} s", ppm, at_s), both, kThroughChange), ppm, at_s);
    }
  }
  add(list, "both step rarely", both).floor_moves_s = {300, 900};
  moving(add(list, "both step", both));
  moving(add(list, "both walk 3 ms", both), 3);
  moving(add(list, "both walk 0.5 ms", both), 0.5);
  for (const int at_s : {0, 60}) {
    changing(moving(add(list, fmt::format("both step, 100 ppm at {} s", at_s), both)), 100, at_s);
  }
  changing(moving(add(list, "both walk 3 ms, 100 ppm at 60 s", both), 3), 100);
  // On a few seeds the floors happen to glide oppositely for the first minute, and that hides the change.
  changing(moving(add(list, "both walk 3 ms, 100 ppm at 0 s", both, std::nullopt), 3), 100, 0);
  Condition& opposite = add(list, "both creep oppositely", both, std::nullopt);
  opposite.up_creep_ppm = -2;
  opposite.down_creep_ppm = 2;
}

void add_clock_steps(Conditions& list) {
  const size_t first = list.size();
  add(list, "lan idle, clock steps", neither, Target{.wrong_s = 0.5});
  between_vms(add(list, "vm loaded, clock steps", both, Target{.wrong_s = 0.5}), 0, 9);
  add(list, "up, clock steps", up, Target{.wrong_s = 5});
  add(list, "both, clock steps", both, Target{.wrong_s = 5});
  for (size_t index = first; index < list.size(); ++index) list[index].step_ms = 5;
}

}  // namespace

std::vector<Condition> all_conditions() {
  Conditions list;
  add_clear_paths(list);
  add_jittery_sites(list);
  add_one_direction(list);
  add_both_directions(list);
  add_clock_steps(list);
  return list;
}

Condition condition_named(std::string_view name) {
  const Conditions list = all_conditions();
  const auto found = std::ranges::find(list, name, &Condition::name);
  invariant(found != list.end());
  return *found;
}

}  // namespace framealign::study
