#include "apps/status/diagnose/releases.h"

#include <fmt/format.h>

#include <map>

namespace framealign {
namespace {

using NamesByKind = std::map<std::string_view, std::vector<std::string>>;

std::map<Build, NamesByKind> running_builds(const Overview& overview) {
  std::map<Build, NamesByKind> builds;
  const auto add = [&](std::string_view kind, const ProcessStatus& process) {
    if (process.online) builds[process.latest.build][kind].push_back(process.label);
  };
  for (const NodeStatus& node : overview.nodes) {
    if (node.state != NodeState::down) builds[node.build]["nodes"].push_back(node.name);
  }
  for (const MachineStatus& machine : overview.machines) add("agents", machine);
  for (const OutputStatus& output : overview.outputs) add("outputs", output);
  for (const RunnerStatus& runner : overview.runners) {
    if (runner.report.runner == Runner::gateway) add("gateways", runner);
  }
  return builds;
}

std::string name_of(const Build& build) { return build.release.empty() ? "e21027e4 or earlier" : build.release; }

std::string describe(const NamesByKind& processes) {
  std::vector<std::string> parts;
  for (const auto& [kind, names] : processes) parts.push_back(fmt::format("{}: {}", kind, some_of(names)));
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::string describe(const std::map<Build, NamesByKind>& builds) {
  std::vector<std::string> parts;
  parts.reserve(builds.size());
  for (const auto& [build, processes] : builds)
    parts.push_back(fmt::format("{} ({})", name_of(build), describe(processes)));
  return fmt::format("{}", fmt::join(parts, " and "));
}

}  // namespace

std::string list_releases(const Overview& overview) {
  std::string text = fmt::format("Protocol {} is in use.\n", overview.protocol);
  for (const auto& [build, processes] : running_builds(overview)) {
    text += fmt::format("Release {}, which speaks up to protocol {}:\n", name_of(build), build.newest_version);
    for (const auto& [kind, names] : processes) text += fmt::format("  {:9}{}\n", kind, fmt::join(names, ", "));
  }
  return text;
}

std::string note_on_upgrade(const Overview& overview) {
  const auto builds = running_builds(overview);
  if (builds.size() > 1) return fmt::format("releases differ: {}", describe(builds));
  if (builds.empty() || builds.begin()->first.newest_version <= overview.protocol) return {};
  return "the last upgrade can still be undone; `framealign upgrade --commit` ends it";
}

Finding check_releases(const Overview& overview) {
  Finding finding{.topic = "releases", .summary = fmt::format("protocol {} is in use", overview.protocol)};
  if (std::string note = note_on_upgrade(overview); !note.empty()) finding.warnings.push_back(std::move(note));
  return finding;
}

Result<uint16_t> protocol_to_commit(const Overview& overview) {
  for (const NodeStatus& node : overview.nodes) {
    if (node.state == NodeState::down)
      return failure("node {} is down, so its release is unknown; start it first", node.name);
  }
  std::vector<std::string> missing;
  for (const MachineStatus& machine : overview.machines) {
    if (machine.vanished) missing.push_back(machine.label);
  }
  for (const OutputStatus& output : overview.outputs) {
    if (output.vanished) missing.push_back(output.label);
  }
  if (!missing.empty())
    return failure("the release of {} is unknown; start or dismiss what is missing", some_of(missing));
  const auto builds = running_builds(overview);
  if (builds.size() != 1) return failure("releases differ: {}; upgrade the rest first", describe(builds));
  return builds.begin()->first.newest_version;
}

}  // namespace framealign
