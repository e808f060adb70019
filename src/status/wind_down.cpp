#include "status/wind_down.h"

#include <algorithm>

namespace framealign {
namespace {

void await_machines(const Overview& overview, std::vector<std::string>& awaited) {
  for (const MachineStatus& machine : overview.machines) {
    if (!machine.online && (machine.cameras > 0 || machine.uplink.unsaved_frames > 0)) {
      awaited.push_back(
          fmt::format("{} went silent during the show, and may hold unsaved frames; reconnect it", machine.name));
    } else if (machine.bytes_per_second > 0) {
      awaited.push_back(fmt::format("{} is still capturing; stop its encoders", machine.name));
    } else if (machine.uplink.unsaved_frames > 0) {
      awaited.push_back(fmt::format("{} is saving its backlog", machine.name));
    }
  }
}

}  // namespace

std::vector<std::string> WindDown::awaited(const Overview& overview) {
  if (overview.now == ClusterTime{}) return {"no node with the cluster's time answers"};
  std::vector<std::string> awaited;
  await_machines(overview, awaited);
  if (awaited.empty() &&
      std::ranges::any_of(overview.cameras, [](const auto& camera) { return camera.age.has_value(); })) {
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

}  // namespace framealign
