#include "testbed/sim/recovery_check.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace framealign::sim {
namespace {

constexpr Duration kLastStretch = 3s;
constexpr Duration kDeliverySlack = 250ms;
constexpr double kLargestDriftChangePpm = 100;  // past this a clock may rightly never lock again
constexpr double kAmpleNodeMbps = 25000;
constexpr size_t kMostReported = 5;

bool may_be_a_seat(const Plan& plan, const Target& target) {
  return target.kind == TargetKind::node &&
         (target.selection != Selection::numbers || target.first < seats_for(plan.first_nodes));
}

// A wiped seat has no vote until a majority admits it. With another seat gone there may be none, until an operator
// promotes a node. That holds until the lost seat has passed to a spare node.
bool wipe_may_cost_the_majority(const Plan& plan, const Target& lost, Duration lost_at) {
  constexpr Duration kAdmittedWithin = 3s;
  constexpr Duration kSeatPassesWithin = 35s;
  const uint32_t seats = seats_for(plan.first_nodes);
  if (!may_be_a_seat(plan, lost) || (seats > 3 && !plan.scenario.cluster.racks)) return false;
  return std::ranges::any_of(plan.events, [&](const PlannedEvent& wipe) {
    const Target& target = wipe.event.target;
    const bool is_the_lost_one =
        target.selection == Selection::numbers && lost.selection == Selection::numbers && target.first == lost.first;
    return may_be_a_seat(plan, target) && !is_the_lost_one && wipe.event.disk == DiskFate::empty && wipe.length &&
           wipe.at + *wipe.length + kAdmittedWithin > lost_at &&
           (plan.first_nodes == seats || wipe.at < lost_at + kSeatPassesWithin);
  });
}

// A fault that never ends is allowed only as the loss of one node among three or more, or of one rack.
bool calm_at_the_end(const Plan& plan) {
  size_t nodes_lost = 0;
  std::set<uint32_t> domains_lost;
  for (const auto& [at, length, event] : plan.events) {
    if (at + length.value_or(0ns) + RecoveryCheck::kRecoveryTime > plan.duration) return false;
    if (std::abs(event.ppm) > kLargestDriftChangePpm) return false;
    const bool passes = length || event.kind == EventKind::add_node || event.kind == EventKind::step_clock ||
                        event.kind == EventKind::change_drift || event.kind == EventKind::unplug;
    if (passes && event.kind != EventKind::drain_node) continue;
    if (event.target.kind != TargetKind::node) return false;
    if (event.kind != EventKind::drain_node && wipe_may_cost_the_majority(plan, event.target, at)) return false;
    const bool is_named = event.target.selection == Selection::numbers;
    if (!is_named || domains_lost.insert(domain_of(event.target.first, plan.scenario.cluster.racks)).second)
      ++nodes_lost;
  }
  const auto capped = [](const auto& party) { return party.link_mbps.has_value(); };
  const auto has_room = [&](const MachinePlan& machine) {
    double mbps = 0;
    for (const CameraPlan& camera : plan.cameras_of(machine)) mbps += camera.mbps;
    return !capped(machine) || *machine.link_mbps > 8 * mbps;
  };
  return !plan.events.empty() && nodes_lost <= 1 && plan.first_nodes >= 2 + nodes_lost &&
         std::ranges::all_of(plan.machines, has_room) && std::ranges::none_of(plan.outputs, capped) &&
         (std::ranges::none_of(plan.nodes, capped) || *plan.nodes.front().link_mbps >= kAmpleNodeMbps);
}

}  // namespace

RecoveryCheck::RecoveryCheck(const Plan& plan, TrueTime capture_start)
    : plan_(plan),
      applies_(calm_at_the_end(plan)),
      last_stretch_(capture_start + plan.duration - kLastStretch),
      cameras_(plan.cameras.size()),
      seen_(plan.outputs.size()) {
  for (const OutputPlan& output : plan.outputs) {
    if (output.repick_every || output.start + kRecoveryTime > plan.duration) continue;
    for (const uint32_t camera : output.cameras) seen_[output.index][camera] = false;
  }
}

void RecoveryCheck::take(const CaptureBatch& batch) {
  if (!applies_) return;
  for (const TakenRow& row : batch.taken) {
    CameraProgress& camera = cameras_[row.camera];
    if (row.captured < last_stretch_) continue;
    first_in_last_stretch_.try_emplace({plan_.cameras[row.camera].standby_of.value_or(row.camera), row.run}, row.seq);
    camera.was_on_air |= row.on_air;
    if (camera.first_seq) continue;
    camera.first_seq = {row.run, row.seq};
    camera.first_index = {row.run, row.index};
  }
  for (const SavedRow& row : batch.saved) {
    CameraProgress& camera = cameras_[row.camera];
    camera.saved = camera.saved || (camera.first_seq && FrameName{row.run, row.end} > camera.first_index);
  }
}

void RecoveryCheck::take(const OutputBatch& batch) {
  if (!applies_ || batch.received < last_stretch_) return;
  for (const OutputRow& row : batch.rows) {
    const auto found = seen_[batch.output].find(row.camera);
    const auto first = first_in_last_stretch_.find({row.camera, row.run});
    if (row.kind != RowKind::frame || found == seen_[batch.output].end() || first == first_in_last_stretch_.end())
      continue;
    found->second = found->second || row.seq >= first->second;
  }
}

bool RecoveryCheck::can_be_seen(const CameraPlan& camera, const OutputPlan& output) const {
  const MachinePlan& machine = plan_.machines[camera.machine];
  const Duration period = camera.rate.period();
  if (!machine.can_lock || period * camera.gop_frames > kLastStretch) return false;
  const Duration arrival =
      camera.buffer + camera.buffer_jitter + camera.hiccup + period * 2 * (camera.b_frames + 1) + machine.uplink_delay;
  // An `auto` delay moves too slowly to be sure of any one camera.
  return output.mode == OutputMode::complete || (!output.auto_delay && arrival + kDeliverySlack < output.delay);
}

void RecoveryCheck::find_stuck_cameras(const OutputPlan& output, std::vector<std::string>& failures) const {
  for (const auto& [camera, seen] : seen_[output.index]) {
    const auto hides_it = [&](const CameraPlan& source) {
      const bool was_on_air = !source.standby_of || cameras_[source.index].was_on_air;
      return source.standby_of.value_or(source.index) == camera && was_on_air && !can_be_seen(source, output);
    };
    if (seen || std::ranges::any_of(plan_.cameras, hides_it)) continue;
    failures.push_back(fmt::format("{}, output {} gets no frame of camera {}", kStuckPrefix, output.index, camera));
  }
}

std::vector<std::string> RecoveryCheck::failures() const {
  std::vector<std::string> failures;
  if (!applies_) return failures;
  for (const CameraPlan& camera : plan_.cameras) {
    if (cameras_[camera.index].saved || camera.rate.period() * camera.gop_frames > kLastStretch) continue;
    failures.push_back(fmt::format("{}, no frame of camera {} is saved", kStuckPrefix, camera.index));
  }
  for (const OutputPlan& output : plan_.outputs) find_stuck_cameras(output, failures);
  failures.resize(std::min(failures.size(), kMostReported));
  return failures;
}

}  // namespace framealign::sim
