#include "apps/status/wind_down.h"

#include <algorithm>

namespace framealign {

std::vector<std::string> WindDown::awaited(const Overview& overview) {
  if (overview.now == ClusterTime{}) return {"no node with the cluster's time answers"};
  std::vector<std::string> awaited = awaited_machines(overview);
  const auto was_sending = [](const CameraStatus& camera) { return camera.age.has_value(); };
  if (awaited.empty() && std::ranges::any_of(overview.cameras, was_sending)) {
    awaited.emplace_back("cameras were sending a moment ago");
  }
  if (!awaited.empty() || !show_end_) show_end_ = overview.now;

  for (const OutputStatus& output : overview.outputs) {
    if (output.online && output.report.complete && output.report.last_instant < *show_end_) {
      awaited.push_back(fmt::format("recorder {} is reading to the end", output.label));
    }
  }
  if (overview.nodes_answering() > 1 && overview.single_copy_frames() > 0) {
    awaited.emplace_back("the nodes are making second copies");
  }
  return awaited;
}

std::vector<std::string> WindDown::awaited_machines(const Overview& overview) const {
  std::vector<std::string> awaited;
  for (const MachineStatus& machine : overview.machines) {
    if (!machine.online) continue;
    if (machine.bytes_per_second > 0) {
      awaited.push_back(fmt::format("{} is still capturing; stop its encoders", machine.name));
    } else if (machine.uplink.unsaved_frames > 0) {
      awaited.push_back(fmt::format("{} is saving its backlog", machine.name));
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
