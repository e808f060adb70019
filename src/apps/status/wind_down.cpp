#include "apps/status/wind_down.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "cluster/links/placement.h"

namespace framealign {
namespace {

bool ended_before_the_cameras(const ProcessStatus& process, const Overview& overview, Duration took = 0ns) {
  return process.latest.goodbye && overview.time_of_day - process.silence - took < overview.last_frame;
}

// In its last report, each task counts from when it was told to stop, or was retired before that.
Duration time_to_stop(const ShowReport& last) {
  return last.tasks.empty() ? 0ns : std::ranges::min(last.tasks, {}, &TaskReport::since).since;
}

// One that has failed may have read more than it wrote, and its name may be that of a later recording.
bool may_lack_frames(const TaskReport& task, const Overview& overview) {
  if (task.retired || overview.silent_recorders.contains(task.name)) return false;
  return std::ranges::none_of(overview.outputs, [&](const OutputStatus& output) {
    return output.report.name == task.name &&
           (!output.report.complete || (task.failure.empty() && !ended_before_the_cameras(output, overview)));
  });
}

// A gateway that runs another file, or was stopped in the show, may not have recorded.
bool has_run(const ShowPart& part, const RunnerStatus& runner, const Overview& overview) {
  if (runner.report.runner != part.runner || runner.report.name != part.machine) return false;
  const auto outlasted_it = [&](const CameraStatus& camera) { return camera.silence < runner.silence; };
  const bool was_stopped =
      ended_before_the_cameras(runner, overview, time_to_stop(runner.report)) ||
      (runner.latest.goodbye && (overview.cameras.empty() || std::ranges::any_of(overview.cameras, outlasted_it)));
  return part.runner == Runner::agent || (runner.report.digest == part.digest && !was_stopped);
}

}  // namespace

std::vector<std::string> WindDown::awaited(const Overview& overview) {
  if (overview.now == ClusterTime{}) return {"no node with the cluster's time answers"};
  std::vector<std::string> awaited = awaited_machines(overview);
  const auto was_sending = [](const CameraStatus& camera) { return camera.age.has_value(); };
  if (awaited.empty() && std::ranges::any_of(overview.cameras, was_sending)) {
    awaited.emplace_back("cameras were sending a moment ago");
  }
  if (!awaited.empty() || !show_end_) show_end_ = overview.now;

  std::ranges::move(awaited_recorders(overview, *show_end_), std::back_inserter(awaited));
  std::ranges::move(awaited_by_the_show_file(overview), std::back_inserter(awaited));
  std::ranges::move(awaited_nodes(overview), std::back_inserter(awaited));

  std::vector<NodeState> states;
  states.reserve(overview.nodes.size());
  for (const NodeStatus& node : overview.nodes) states.push_back(node.state);
  if (std::exchange(node_states_, states) != states || !awaited.empty()) count_from_ = overview.now;
  const auto has_counted = [this](const NodeStatus& node) {
    return node.state == NodeState::down || node.store.all_copied_at >= count_from_;
  };
  if (awaited.empty() && !std::ranges::all_of(overview.nodes, has_counted)) awaited.emplace_back(kCounting);
  return awaited;
}

std::vector<std::string> WindDown::awaited_recorders(const Overview& overview, ClusterTime show_end) const {
  std::vector<std::string> awaited;
  for (const OutputStatus& output : overview.outputs) {
    if (output.online && output.report.complete && output.report.last_instant < show_end) {
      awaited.push_back(fmt::format("recorder {} is reading to the end", output.label));
    }
  }
  for (const std::string& name : overview.silent_recorders) {
    if (given_up_.contains(name)) continue;
    awaited.push_back(
        fmt::format("recorder {} went silent before the end; run it again, or give it up with --without", name));
  }
  return awaited;
}

// What has never been heard from may be a recorder, or hold unsaved frames.
std::vector<std::string> WindDown::awaited_by_the_show_file(const Overview& overview) const {
  std::set<std::string> unheard;
  for (const ShowPart& part : overview.roll.parts) {
    const auto runs_it = [&](const RunnerStatus& runner) { return has_run(part, runner, overview); };
    if (std::ranges::none_of(overview.runners, runs_it) && !overview.went_silent.contains(part.machine))
      unheard.insert(part.machine);
  }
  for (const RunnerStatus& runner : overview.runners) {
    if (runner.report.runner != Runner::gateway) continue;
    for (const TaskReport& task : runner.report.tasks) {
      const bool ran_until_the_stop = runner.latest.goodbye && task.failure.empty();
      if (!ran_until_the_stop && may_lack_frames(task, overview)) unheard.insert(task.name);
    }
  }
  std::erase_if(unheard, [this](const std::string& name) { return given_up_.contains(name); });
  if (unheard.empty()) return {};
  return {fmt::format("the show file expects {}; start or mend each, or give it up with --without",
                      fmt::join(unheard, ", "))};
}

std::vector<std::string> WindDown::awaited_nodes(const Overview& overview) const {
  std::vector<std::string> awaited;
  std::vector<std::string> silent;
  bool may_have_lost_a_disk = false;
  for (const NodeStatus& node : overview.nodes) {
    if (node.state == NodeState::down && !given_up_.contains(node.name)) silent.push_back(node.name);
    if (node.state == NodeState::starting) awaited.push_back(fmt::format("node {} is starting", node.name));
    may_have_lost_a_disk |= node.state == NodeState::catching_up || node.state == NodeState::ring_lost ||
                            (node.state == NodeState::draining && !node.store.catching_up_with.empty());
  }
  // A saved frame had two disks, so one that is out of sight hides nothing.
  if (silent.size() >= kCopies || (may_have_lost_a_disk && !silent.empty())) {
    awaited.push_back(fmt::format("{} may hold only copies; start each again, or give it up with --without",
                                  fmt::join(silent, ", ")));
  }
  if (overview.single_copy_frames() > 0) {
    const auto can_save =
        std::ranges::count_if(overview.nodes, [](const NodeStatus& node) { return node.store.saving; });
    awaited.emplace_back(std::cmp_less(can_save, kCopies)
                             ? "frames have only one copy, and no other node can take a second; start one"
                             : "the nodes are making second copies");
  }
  return awaited;
}

std::vector<std::string> WindDown::awaited_machines(const Overview& overview) const {
  std::vector<std::string> awaited;
  for (const MachineStatus& machine : overview.machines) {
    if (!machine.online) continue;
    if (machine.bytes_per_second > 0) {
      awaited.push_back(fmt::format("{} is still capturing; stop its encoders", machine.label));
    } else if (machine.uplink.unsaved_frames > 0) {
      awaited.push_back(fmt::format("{} is saving its backlog", machine.label));
    }
  }
  for (const std::string& name : overview.went_silent) {
    if (given_up_.contains(name)) continue;
    awaited.push_back(fmt::format(
        "{} went silent during the show, and may hold unsaved frames; reconnect it, or give it up with --without",
        name));
  }
  return awaited;
}

std::vector<std::string> unfinished_recorders(const Overview& overview) {
  std::vector<std::string> names;
  for (const OutputStatus& output : overview.outputs) {
    const auto took_over = [&](const OutputStatus& other) {
      return other.report.name == output.report.name && other.report.last_instant > output.report.last_instant;
    };
    if (!output.online && output.report.complete && output.report.cameras > 0 &&
        std::ranges::none_of(overview.outputs, took_over)) {
      names.push_back(output.label);
    }
  }
  return names;
}

}  // namespace framealign
