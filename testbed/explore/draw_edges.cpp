#include "testbed/explore/draw_edges.h"

#include <algorithm>

#include "testbed/explore/dice.h"
#include "testbed/sim/recovery_check.h"

namespace framealign::sim {
namespace {

using enum EventKind;

constexpr double kRingFillingMbps = 150;  // the smallest ring then wraps within 20 s, among three nodes

// Each episode adds its events from `start`, and returns when they are over.
class Episodes {
 public:
  Episodes(Dice& dice, Scenario& scenario) : dice_(dice), scenario_(scenario) {}

  double takes_in_a_fault(double start) {
    const double begins = start + dice_.decimal(0, 6);
    const double length = dice_.magnitude(0.5, 40);
    const TargetKind kind =
        dice_.one_of({TargetKind::machine, TargetKind::machine, TargetKind::output, TargetKind::node});
    const bool hits_all = dice_.chance(0.3);
    const Target target = hits_all ? Target{kind, Selection::all} : one(kind);
    double end = add({.at_s = begins,
                      .kind = dice_.one_of({partition, partition, partition, pause, kill}),
                      .target = target,
                      .for_s = length});
    for (uint32_t left = dice_.whole(1, 4); left > 0; --left) {
      const double inside = begins + dice_.decimal(0, length);
      const double other = dice_.decimal(start, begins + length + 3);
      end = std::max(
          end, add({.at_s = std::min(inside, other),
                    .kind = restart_encoder,
                    .target = dice_.chance(0.3) ? Target{TargetKind::camera, Selection::all} : one(TargetKind::camera),
                    .for_s = std::abs(inside - other),
                    .closes = dice_.chance(0.75)}));
    }
    if (!dice_.chance(0.3)) return end;
    const Target machine = kind == TargetKind::machine ? target : one(TargetKind::machine);
    return std::max(end, add({.at_s = begins + dice_.decimal(0, length),
                              .kind = dice_.one_of({kill, power_loss}),
                              .target = machine,
                              .for_s = dice_.magnitude(0.05, 5)}));
  }

  double wipes_after_wrapping(double start) {
    scenario_.cluster.history_s = dice_.whole(8, 20);
    MachineBlock& block = scenario_.machines.front();
    const double mbps = std::ceil(kRingFillingMbps / block.cameras / block.count);
    if (block.mbps.low < mbps) block.mbps = {mbps, mbps};
    block.link_mbps.reset();
    double end = std::max(start, dice_.decimal(25, 45));
    for (uint32_t left = dice_.whole(1, 3); left > 0; --left) {
      end = add({.at_s = end + dice_.magnitude(0.5, 20),
                 .kind = dice_.one_of({kill, power_loss}),
                 .target = one(TargetKind::node),
                 .for_s = dice_.magnitude(0.05, 10),
                 .disk = dice_.one_of({DiskFate::empty, DiskFate::empty, DiskFate::old, DiskFate::corrupt})});
    }
    return end;
  }

  double disk_errors(double start) {
    const Target node = one(TargetKind::node);
    const double end = add({.at_s = start,
                            .kind = dice_.one_of({unreadable_disk, unreadable_disk, full_disk}),
                            .target = dice_.chance(0.15) ? Target{TargetKind::node, Selection::all} : node,
                            .for_s = dice_.magnitude(0.1, 20)});
    if (!dice_.chance(0.6)) return end;
    return std::max(end, add({.at_s = dice_.decimal(start, end + 2),
                              .kind = dice_.one_of({kill, power_loss}),
                              .target = dice_.chance(0.3) ? node : one(TargetKind::node),
                              .for_s = dice_.magnitude(0.05, 10),
                              .disk = dice_.one_of({DiskFate::kept, DiskFate::kept, DiskFate::empty})}));
  }

  // The takes end, and then each kind of process is stopped or left running.
  double night(double start) {
    const double evening = start + 10;
    const double morning = evening + std::floor(dice_.magnitude(60, 10'000));
    for (const TargetKind kind : {TargetKind::node, TargetKind::machine, TargetKind::output}) {
      if (kind != TargetKind::node && dice_.chance(morning < 600 ? 0.4 : 0)) continue;
      const double stops = evening + dice_.decimal(0, 5);
      add({.at_s = stops,
           .kind = kind == TargetKind::output ? kill : dice_.one_of({kill, power_loss}),
           .target = {kind, Selection::all},
           .for_s = morning + dice_.decimal(0, 5) - stops});
    }
    const double first_take = morning + dice_.decimal(0, 15);
    add({.at_s = start,
         .kind = restart_encoder,
         .target = {TargetKind::camera, Selection::all},
         .for_s = first_take - start,
         .closes = true});
    return std::max(first_take, morning + 5);
  }

 private:
  Target one(TargetKind kind) {
    const uint32_t number = dice_.whole(0, scenario_.count_of(kind) - 1);
    return {kind, Selection::numbers, number, number};
  }

  double add(Event event) {
    event.at_s = Dice::to_thousandths(event.at_s);
    event.for_s = Dice::to_thousandths(event.for_s.value_or(0));
    scenario_.events.push_back(event);
    return event.at_s + *event.for_s;
  }

  Dice& dice_;
  Scenario& scenario_;
};

OutputBlock draw_recorder(Dice& dice, const Scenario& scenario) {
  OutputBlock block{.mode = OutputMode::complete};
  if (!dice.chance(0.4)) return block;
  block.cameras = dice.whole(1, scenario.count_of(TargetKind::camera));
  block.repick_every_s = NumberRange{1, 10};
  return block;
}

}  // namespace

void draw_edges(Scenario& scenario) {
  Dice dice(scenario.seed, "edges");
  scenario.events.clear();
  scenario.cluster.inspect = true;
  scenario.cluster.nodes = dice.one_of<uint32_t>({3, 3, 4, 5});
  for (MachineBlock& block : scenario.machines) {
    if (dice.chance(0.3)) block.gop_frames = dice.one_of<uint32_t>({150, 250, 600});
  }
  scenario.outputs.push_back(draw_recorder(dice, scenario));

  Episodes episodes(dice, scenario);
  double end = dice.decimal(0, 3);
  for (uint32_t left = dice.whole(1, 2); left > 0; --left) {
    const auto episode =
        dice.one_of({&Episodes::takes_in_a_fault, &Episodes::takes_in_a_fault, &Episodes::takes_in_a_fault,
                     &Episodes::wipes_after_wrapping, &Episodes::disk_errors, &Episodes::night});
    end = (episodes.*episode)(end) + dice.magnitude(0.1, 10);
  }
  std::ranges::stable_sort(scenario.events, {}, &Event::at_s);
  scenario.duration_s = std::floor(end + to_seconds(RecoveryCheck::kRecoveryTime)) + 1;

  OutputBlock& replay = scenario.outputs.emplace_back(draw_recorder(dice, scenario));
  replay.start_s = NumberRange{std::floor(end), std::floor(end) + 5};
  replay.rewind_s = dice.decimal(0, std::min(scenario.cluster.history_s - 3, 40.0));
}

}  // namespace framealign::sim
