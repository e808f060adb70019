#include <algorithm>
#include <vector>

#include "apps/status/render.h"

namespace framealign {
namespace {

constexpr size_t kBriefRows = 12;

using Row = std::vector<std::string>;

// The first row is the heading.
std::string lay_out(const std::vector<Row>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text = "\n";
  for (const Row& row : rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column)
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    text += row.back() + "\n";
  }
  return text;
}

// If the items do not all fit, it keeps those that `badness` ranks highest.
template <class Item, class MakeRow, class Badness>
std::string table(Row heading, std::vector<Item> items, size_t most, MakeRow make_row, Badness badness) {
  if (items.empty()) return {};
  const size_t hidden = items.size() - std::min(items.size(), most);
  if (hidden > 0) std::ranges::stable_sort(items, std::greater(), badness);
  items.resize(items.size() - hidden);
  std::vector<Row> rows{std::move(heading)};
  for (const Item& item : items) rows.push_back(make_row(item));
  return lay_out(rows) + (hidden > 0 ? fmt::format("... and {} more; --all lists them\n", hidden) : "");
}

std::string mbps(double bytes_per_second) { return fmt::format("{:.1f}", to_mbps(bytes_per_second)); }

std::string bound_of(const ClockReport& clock) { return clock.certified ? describe(clock.bound) : "unlocked"; }

Row node_row(const NodeStatus& node) {
  if (node.state == NodeState::down) return {node.name, node.address.text(), "down"};
  return {node.name,
          node.address.text(),
          std::string(name_of(node.state)),
          bound_of(node.clock),
          std::to_string(node.store.cameras),
          mbps(node.traffic.in),
          mbps(node.traffic.out),
          fmt::format("{:.1f} of {:.1f} GB", static_cast<double>(node.store.used_bytes) / 1e9,
                      static_cast<double>(node.store.ring_bytes) / 1e9)};
}

Row machine_row(const MachineStatus& machine) {
  if (!machine.online) return {machine.name, "offline"};
  return {machine.name,
          bound_of(machine.clock),
          fmt::format("{:+.1f} ppm", machine.clock.drift_ppm),
          describe(machine.clock.round_trip),
          std::to_string(machine.cameras),
          std::to_string(machine.uplink.unsaved_frames)};
}

Row camera_row(const CameraStatus& camera) {
  return {camera.name, camera.machine, std::string(name_of(camera.state)), mbps(camera.bytes_per_second),
          camera.age ? fmt::format("{} ms", (kGuaranteedAge - *camera.age) / 1ms) : "-"};
}

Row output_row(const OutputStatus& output) {
  return {output.label,
          output.report.complete ? "complete" : "live",
          std::to_string(output.report.cameras),
          output.online ? describe(output.behind) : "gone",
          std::to_string(output.report.frames),
          std::to_string(output.gap_frames)};
}

std::string frames_missed(const GapTotal& gap) {
  const uint64_t counted = gap.frames - std::min(gap.frames, gap.kept);
  if (gap.open_ends == 0) return std::to_string(counted);
  const std::string rest = gap.open_ends == 1 ? "the rest of a run" : fmt::format("the rest of {} runs", gap.open_ends);
  return counted == 0 ? fmt::format("unknown: {}", rest) : fmt::format("{}, and {}", counted, rest);
}

std::string summary_of(const Overview& overview) {
  std::string text =
      fmt::format("{} of {} cameras on air", overview.count(CameraAirState::on_air), overview.cameras.size());
  for (size_t number = 1; number < kCameraAirStates; ++number) {
    const auto state = static_cast<CameraAirState>(number);
    if (const size_t count = overview.count(state); count > 0) text += fmt::format(", {} {}", count, name_of(state));
  }
  text += fmt::format("\n{} of {} nodes answer; conductor: {}; {} Mbps; history: {}", overview.nodes_answering(),
                      overview.nodes.size(), overview.conductor.empty() ? "none" : overview.conductor,
                      mbps(overview.bytes_per_second), describe(overview.history));
  if (const auto capacity = overview.history_capacity(0)) text += fmt::format(" of {}", describe(*capacity));
  return text + "\n";
}

}  // namespace

std::string render_text(const Overview& overview, bool every_row) {
  const size_t most = every_row ? SIZE_MAX : kBriefRows;
  std::string text = summary_of(overview) + (overview.problems.empty() ? "\nNo problems.\n" : "\n");
  for (const Problem& problem : overview.problems) {
    text += fmt::format("{:9}{}\n", problem.severity == Severity::error ? "ERROR" : "warning", problem.text);
  }
  text += table({"NODE", "ADDRESS", "STATE", "CLOCK", "CAMERAS", "MBPS IN", "MBPS OUT", "RING"}, overview.nodes, most,
                node_row, &NodeStatus::state);
  text += table(
      {"MACHINE", "CLOCK", "DRIFT", "ROUND TRIP", "CAMERAS", "UNSAVED"}, overview.machines, most, machine_row,
      [](const auto& machine) { return std::tuple(!machine.online, !machine.clock.certified, machine.clock.bound); });
  text += table({"CAMERA", "MACHINE", "STATE", "MBPS", "MARGIN"}, overview.cameras, most, camera_row,
                [](const auto& camera) { return std::tuple(camera.state != CameraAirState::on_air, camera.age); });
  text += table({"OUTPUT", "MODE", "CAMERAS", "BEHIND", "FRAMES", "IN GAPS"}, overview.outputs, most, output_row,
                &OutputStatus::gap_frames);
  return text;
}

std::string render_gaps(const Overview& overview) {
  std::vector<Row> gaps{{"OUTPUT", "MODE", "CAMERA", "REASON", "FRAMES"}};
  std::vector<Row> holes{{"OUTPUT", "CAMERA", "FRAMES"}};
  std::string unaligned;
  for (const OutputStatus& output : overview.outputs) {
    uint64_t kept = 0;
    for (const GapTotal& gap : output.report.gaps) {
      kept += gap.kept;
      if (gap.frames <= gap.kept && gap.open_ends == 0) continue;
      gaps.push_back({output.label, output.report.complete ? "complete" : "live", gap.camera,
                      std::string(name_of(gap.reason)), frames_missed(gap)});
    }
    for (const HoleTotal& hole : output.report.holes)
      holes.push_back({output.label, hole.camera, std::to_string(hole.frames)});
    if (kept > 0)
      unaligned += fmt::format("{} has {} frames that it kept, though they were not aligned.\n", output.label, kept);
  }
  if (gaps.size() == 1 && holes.size() == 1) return "No output reports a gap.\n" + unaligned;
  return (gaps.size() > 1 ? "Gaps:" + lay_out(gaps) : "") +
         (holes.size() > 1 ? "Holes in recordings, which their gaps.csv lists by timecode:" + lay_out(holes) : "") +
         unaligned;
}

}  // namespace framealign
