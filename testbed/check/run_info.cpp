#include "testbed/check/run_info.h"

#include <algorithm>

#include "base/core/limits.h"
#include "cluster/links/placement.h"
#include "testbed/check/outranked.h"

namespace framealign {
namespace {

constexpr Duration kUsualTransit = 10ms;  // this much is already in the margin of a timely frame
constexpr Duration kTightRoundTrip = 2ms;
constexpr double kLinkHeadroom = 1.25;

double keyframe_megabits_of(const CameraPlan& camera) {
  const double gop_megabits = camera.mbps * to_seconds(camera.rate.period()) * camera.gop_frames;
  return gop_megabits * camera.keyframe_ratio / (camera.gop_frames - 1 + camera.keyframe_ratio);
}

// Loss excuses a few round trips, and no timer's wait.
Duration time_to_resend(const Plan& plan, const CableKeys& cable, Duration round_trip) {
  return cable.loss > 0 || plan.scenario.cluster.cable.loss > 0 ? kRoundTripsToResend * round_trip : 0ns;
}

void describe_machine(const Plan& plan, const MachinePlan& machine, std::vector<CameraInfo>& cameras) {
  double mbps = 0;
  double burst_megabits = 0;  // a keyframe from each camera at once
  for (const CameraPlan& camera : plan.cameras_of(machine)) {
    mbps += camera.mbps;
    burst_megabits += keyframe_megabits_of(camera);
  }
  const double link_mbps = machine.link_mbps.value_or(std::numeric_limits<double>::max());
  // Where two copies do not fit, the agent sends one, and a node passes it on.
  const double for_two_copies = link_mbps / kCopies / kLinkHeadroom;
  const double usable_mbps = mbps <= for_two_copies ? for_two_copies : link_mbps / kOrdinaryHeadroom;
  const Duration transit = machine.uplink_delay + from_seconds(burst_megabits / usable_mbps) +
                           time_to_resend(plan, machine.cable, machine.uplink_delay + machine.downlink_delay);
  for (const CameraPlan& camera : plan.cameras_of(machine)) {
    cameras.push_back({.machine = machine.index,
                       .rate = camera.rate,
                       .phase = camera.declared == Genlock::free_running ? Phase::free : camera.phase,
                       .gop_frames = camera.gop_frames,
                       .b_frames = camera.b_frames,
                       .mbps = camera.mbps,
                       .keyframe_megabits = keyframe_megabits_of(camera),
                       .round_trip = machine.uplink_delay + machine.downlink_delay,
                       .transit = std::max(transit - kUsualTransit, 0ns),
                       .burst_transit = from_seconds(to_seconds(kMaxLiveAge) * mbps / usable_mbps),
                       .link_mbps = machine.link_mbps.value_or(0),
                       .slow_link = mbps > usable_mbps,
                       .can_lock = machine.can_lock,
                       .well_locked = machine.uplink_delay + machine.downlink_delay <= kTightRoundTrip,
                       .declared_free = camera.declared == Genlock::free_running,
                       .standby_of = camera.standby_of});
  }
}

// Of a site's line, whatever any output there may watch.
bool link_may_carry(const Plan& plan, const OutputPlan& output, const CameraPlan& camera) {
  const auto may_watch = [&](const OutputPlan& each) {
    return each.repick_every || std::ranges::binary_search(each.cameras, camera.index);
  };
  const auto neighbour_may = [&](const OutputPlan& other) { return other.site == output.site && may_watch(other); };
  return !camera.standby_of && (output.site ? std::ranges::any_of(plan.outputs, neighbour_may) : may_watch(output));
}

OutputInfo describe_output(const Plan& plan, const OutputPlan& output) {
  const bool fixed = output.mode == OutputMode::live && !output.auto_delay;
  OutputInfo info{output.name,  output.mode,   fixed ? std::optional(output.delay) : std::nullopt,
                  output.start, output.rewind, output.round_trip};
  Duration transit = output.round_trip / 2 + time_to_resend(plan, output.cable, output.round_trip);
  if (output.link_mbps) {
    double mbps = 0;
    double burst_megabits = 0;
    for (const CameraPlan& camera : plan.cameras) {
      if (!link_may_carry(plan, output, camera)) continue;
      mbps += camera.mbps * static_cast<double>(output.both_holders ? kCopies : 1);
      burst_megabits += keyframe_megabits_of(camera);
    }
    info.link_mbps = *output.link_mbps;
    // A recorder has no deadline, so it needs less room.
    info.slow_link =
        *output.link_mbps < (output.mode == OutputMode::live ? kOrdinaryHeadroom : 1 / kUsableShare) * mbps;
    if (!info.slow_link) transit += from_seconds(burst_megabits / *output.link_mbps);
  }
  if (const std::optional<double> share = share_if_outranked(plan, output)) {
    info.slow_link = true;
    info.link_mbps = std::min(*share, output.link_mbps.value_or(*share));
  }
  info.priority = output.priority;
  info.site = output.site;
  info.both_holders = output.both_holders;
  info.late_references = output.late_references;
  info.shares_link = output.other_clients > 0;
  info.transit = std::max(transit - kUsualTransit, 0ns);
  return info;
}

}  // namespace

RunInfo describe_run(const Plan& plan, TrueTime capture_start) {
  RunInfo run{.name = plan.scenario.name,
              .seed = plan.scenario.seed,
              .start = capture_start,
              .end = capture_start + plan.duration,
              .nodes = plan.first_nodes,
              .racks = plan.scenario.cluster.racks,
              .has_buildings = plan.scenario.cluster.buildings_rtt_ms.has_value(),
              .recordings = static_cast<uint32_t>(plan.recordings.size()),
              .history = from_seconds(plan.scenario.cluster.history_s),
              .timely = std::chrono::round<std::chrono::microseconds>(from_ms(plan.scenario.timely_ms)),
              .needs_timely_frames = plan.scenario.needs_timely_frames,
              .capped_nodes = plan.nodes.front().link_mbps.has_value()};
  for (const MachinePlan& machine : plan.machines) describe_machine(plan, machine, run.cameras);
  for (const OutputPlan& output : plan.outputs) run.outputs.push_back(describe_output(plan, output));
  return run;
}

EventInfo describe_event(const PlannedEvent& planned, uint32_t target, TrueTime now) {
  EventInfo info{.event = planned.event, .from = now};
  info.event.target = {planned.event.target.kind, Selection::numbers, target, target};
  const EventKind kind = planned.event.kind;
  if (kind == EventKind::step_clock || kind == EventKind::add_node) {
    info.until = now;
  } else if (kind == EventKind::change_drift || (planned.length && kind != EventKind::drain_node)) {
    info.until = now + planned.length.value_or(0s);
  }
  return info;
}

}  // namespace framealign
