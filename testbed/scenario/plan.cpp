#include "testbed/scenario/plan.h"

#include <algorithm>
#include <cmath>

#include "testbed/scenario/plan_parts.h"

namespace framealign {
namespace {

constexpr Duration kSomeDay = 1'800'000'000s;  // every wall clock starts near this time of day
constexpr double kHousePpm = 50;
constexpr double kFreeRunningPpm = 100;
constexpr Duration kGenlockError = 25us;
constexpr uint32_t kCamerasPerWrap = 8;
// Half of this, with the allowance for a handover, is about the widest bound that a clock may certify.
constexpr Duration kLongestVouchedPath = 3200us;

Duration draw_between(Random& random, Duration low, Duration high) {
  return from_seconds(random.between(to_seconds(low), to_seconds(high)));
}

ClockPlan draw_clock(Random& random, NumberRange drift_ppm, NumberRange wander_ppm) {
  return {.offset = draw_between(random, 10min, 6h),
          .drift_ppm = random.within(drift_ppm),
          .wander_ppm = random.within(wander_ppm),
          .wander_period = draw_between(random, 5min, 20min),
          .wander_phase = random.between(1, 2),
          .wall_offset = kSomeDay + draw_between(random, -1h, 1h)};
}

// The signal that genlocked cameras follow.
struct House {
  Duration offset;
  double ppm;
};

CameraPlan draw_camera(const Plan& plan, const MachineBlock& block, const House& house) {
  const auto index = static_cast<uint32_t>(plan.cameras.size());
  Random random(plan.scenario.seed, "camera", index);
  CameraPlan camera{.index = index,
                    .machine = static_cast<uint32_t>(plan.machines.size()),
                    .name = fmt::format("camera-{}", index),
                    .seed = random.next(),
                    .rate = block.fps,
                    .mbps = random.within(block.mbps),
                    .gop_frames = block.gop_frames,
                    .first_gop_frames = 1 + static_cast<uint32_t>(random.below(block.gop_frames)),
                    .keyframe_ratio = block.keyframe_ratio,
                    .b_frames = block.b_frames,
                    .phase = block.phase,
                    .declared = block.declared,
                    .pts_is_a_clock = block.pts_is_a_clock,
                    .exposure_offset = house.offset + draw_between(random, -kGenlockError, kGenlockError),
                    .exposure_ppm = house.ppm,
                    .encoder_drift_ppm = random.within(block.encoder_drift_ppm),
                    .buffer = from_ms(random.within(block.buffer_ms)),
                    .buffer_jitter = from_ms(random.within(block.buffer_jitter_ms)),
                    .hiccup_share = block.hiccup_share,
                    .hiccup = from_ms(block.hiccup_ms)};
  if (block.stamp_on_arrival) camera.stamp_delay = camera.buffer;
  if (block.keyframes_together) camera.first_gop_frames = block.gop_frames;
  // The first timeline opens a few seconds before capture starts.
  if (index % kCamerasPerWrap == 0) camera.wrap_after = draw_between(random, 5s, 12s);
  if (block.phase == Phase::free) {
    camera.exposure_offset = draw_between(random, 0s, block.fps.period());
    camera.exposure_ppm = random.between(-kFreeRunningPpm, kFreeRunningPpm);
  }
  return camera;
}

MachinePlan draw_machine(const Plan& plan, const MachineBlock& block) {
  const auto index = static_cast<uint32_t>(plan.machines.size());
  Random random(plan.scenario.seed, "machine", index);
  const Duration round_trip = from_ms(random.within(block.rtt_ms));
  const Duration asymmetry = std::clamp(from_ms(random.within(block.asymmetry_ms)), -round_trip, round_trip);
  MachinePlan machine{.index = index,
                      .name = fmt::format("machine-{}", index),
                      .clock = draw_clock(random, block.drift_ppm, block.wander_ppm),
                      .first_camera = static_cast<uint32_t>(plan.cameras.size()),
                      .camera_count = block.cameras,
                      .uplink_delay = (round_trip + asymmetry) / 2,
                      .downlink_delay = (round_trip - asymmetry) / 2,
                      .link_mbps = block.link_mbps,
                      .cable = block.cable};
  if (block.declared_asymmetry_ms) machine.declared_asymmetry = from_ms(*block.declared_asymmetry_ms);
  machine.can_lock = std::min(round_trip, machine.declared_asymmetry.value_or(round_trip)) <= kLongestVouchedPath;
  return machine;
}

void add_machines(Plan& plan, const MachineBlock& block, const House& house) {
  for (uint32_t place = 0; place < block.count; ++place) {
    MachinePlan machine = draw_machine(plan, block);
    for (uint32_t camera = 0; camera < block.cameras; ++camera) {
      CameraPlan drawn = draw_camera(plan, block, house);
      if (block.sound && camera % 2 == 1) drawn.name = plan.cameras.back().name + ".audio";
      plan.cameras.push_back(std::move(drawn));
    }
    plan.machines.push_back(std::move(machine));
  }
}

// They come last, so that the other machines and cameras keep their numbers.
void add_standbys(Plan& plan, const House& house) {
  uint32_t first_of_block = 0;
  for (const MachineBlock& block : plan.scenario.machines) {
    const size_t before = plan.cameras.size();
    if (block.standby) add_machines(plan, block, house);
    for (uint32_t place = 0; before + place < plan.cameras.size(); ++place) {
      const CameraPlan& first = plan.cameras[first_of_block + place];
      CameraPlan& standby = plan.cameras[before + place];
      std::tie(standby.standby_of, standby.name, standby.exposure_offset, standby.exposure_ppm) =
          std::tie(first.index, first.name, first.exposure_offset, first.exposure_ppm);
    }
    first_of_block += block.count * block.cameras;
  }
}

void draw_machines(Plan& plan) {
  Random random(plan.scenario.seed, "house");
  const House house{draw_between(random, 0s, 1s), random.between(-kHousePpm, kHousePpm)};
  for (const MachineBlock& block : plan.scenario.machines) add_machines(plan, block, house);
  plan.by_popularity = planning::shuffled_numbers(plan.cameras.size(), random);
  add_standbys(plan, house);
}

OutputPlan draw_output(const Plan& plan, const OutputBlock& block, uint32_t place) {
  const auto index = static_cast<uint32_t>(plan.outputs.size());
  Random random(plan.scenario.seed, "output", index);
  const MachineBlock usual;
  OutputPlan output{.index = index,
                    .name = block.name,
                    .seed = random.next(),
                    .clock = draw_clock(random, usual.drift_ppm, usual.wander_ppm),
                    .cameras = planning::first_pick(plan, block, place, random),
                    .pick = block.pick,
                    .mode = block.mode,
                    .delay = std::chrono::round<std::chrono::microseconds>(from_ms(block.delay_ms)),
                    .auto_delay = block.auto_delay,
                    .start = from_seconds(random.within(block.start_s)),
                    .rewind = from_seconds(block.rewind_s),
                    .priority = static_cast<int8_t>(block.priority),
                    .both_holders = block.both_holders,
                    .late_references = block.late_references,
                    .through_gateway = block.through_gateway,
                    .other_clients = block.other_clients,
                    .rehash = block.rehash,
                    .link_mbps = block.link_mbps,
                    .cable = block.cable};
  if (block.repick_every_s) output.repick_every = from_seconds(random.within(*block.repick_every_s));
  output.round_trip = from_ms(random.within(block.rtt_ms));
  if (const auto site = std::ranges::find(plan.sites, block.site, &SitePlan::name); site != plan.sites.end())
    std::tie(output.site, output.round_trip) = std::tie(site->index, site->round_trip);
  return output;
}

void draw_sites(Plan& plan) {
  const MachineBlock usual;
  for (const OutputBlock* block : plan.scenario.sites()) {
    const auto index = static_cast<uint32_t>(plan.sites.size());
    Random random(plan.scenario.seed, "site", index);
    plan.sites.push_back({index, block->site, from_ms(random.within(block->rtt_ms)), block->link_mbps, block->cable});
    for (uint32_t relay = index * kRelaysPerSite; relay < (index + 1) * kRelaysPerSite; ++relay)
      plan.relays.push_back(
          {relay, fmt::format("relay-{}", relay), draw_clock(random, usual.drift_ppm, usual.wander_ppm)});
  }
}

void draw_outputs(Plan& plan) {
  for (const OutputBlock& block : plan.scenario.outputs) {
    for (uint32_t place = 0; place < block.count; ++place) plan.outputs.push_back(draw_output(plan, block, place));
  }
  for (const auto& [at, length, event] : plan.events) {
    if (event.kind == EventKind::kill && event.target.kind == TargetKind::output && length) {
      plan.outputs[event.target.first].restarts = true;
    }
  }
}

RecordingPlan draw_recording(const Plan& plan, const RecordingBlock& block) {
  const auto index = static_cast<uint32_t>(plan.recordings.size());
  Random random(plan.scenario.seed, "recording", index);
  const MachineBlock usual;
  return {.index = index,
          .name = fmt::format("recording-{}", index),
          .clock = draw_clock(random, usual.drift_ppm, usual.wander_ppm),
          .cameras = planning::first_pick(plan, {.cameras = block.cameras, .pick = Pick::uniform}, 0, random),
          .by_pattern = !block.cameras,
          .start = from_seconds(random.within(block.start_s)),
          .rewind = from_seconds(block.rewind_s),
          .stop = block.stop_s ? std::optional(from_seconds(*block.stop_s)) : std::nullopt,
          .round_trip = from_ms(random.within(block.rtt_ms)),
          .link_mbps = block.link_mbps,
          .is_off = block.off};
}

void draw_nodes(Plan& plan) {
  const ClusterBlock& cluster = plan.scenario.cluster;
  const auto added = std::ranges::count(plan.events, EventKind::add_node,
                                        [](const PlannedEvent& planned) { return planned.event.kind; });
  for (uint32_t index = 0; index < cluster.nodes + added; ++index) {
    Random random(plan.scenario.seed, "node", index);
    plan.nodes.push_back({.index = index,
                          .name = fmt::format("node-{}", index),
                          .clock = draw_clock(random, cluster.drift_ppm, MachineBlock().wander_ppm),
                          .rack = cluster.racks ? fmt::format("rack-{}", index % *cluster.racks) : "",
                          .is_arbiter = cluster.buildings_rtt_ms && index % kPlaces == kBuildings,
                          .link_mbps = cluster.link_mbps});
  }
  planning::size_rings(plan);
}

}  // namespace

Plan make_plan(const Scenario& scenario) {
  Plan plan{.scenario = scenario,
            .duration = from_seconds(scenario.duration_s),
            .first_nodes = scenario.cluster.nodes,
            .events = planning::expand_events(scenario)};
  draw_machines(plan);
  draw_sites(plan);
  draw_outputs(plan);
  for (const RecordingBlock& block : scenario.recordings) {
    for (uint32_t place = 0; place < block.count; ++place) plan.recordings.push_back(draw_recording(plan, block));
  }
  draw_nodes(plan);
  return plan;
}

Place place_of(const Plan& plan, TargetKind kind, uint32_t index) {
  const ClusterBlock& cluster = plan.scenario.cluster;
  if (!cluster.buildings_rtt_ms) return {};
  const Duration round_trip = from_ms(*cluster.buildings_rtt_ms);
  const Duration asymmetry = std::clamp(from_ms(cluster.buildings_asymmetry_ms), -round_trip, round_trip);
  Place place{.index = kind == TargetKind::node ? index % kPlaces : building_of_client(index)};
  for (uint32_t other = 0; other < kPlaces; ++other) {
    if (other != place.index)
      place.delays.at(other) = (round_trip + (place.index < other ? asymmetry : -asymmetry)) / 2;
  }
  return place;
}

uint32_t seats_for(uint32_t nodes) {
  for (const uint32_t seats : {5U, 3U}) {
    if (nodes >= seats) return seats;
  }
  return 1;
}

}  // namespace framealign
