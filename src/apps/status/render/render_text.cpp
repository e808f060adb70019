#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ctime>
#include <span>
#include <vector>

#include "apps/status/diagnose/paths.h"
#include "apps/status/diagnose/relays.h"
#include "apps/status/render/render.h"

namespace framealign {
namespace {

constexpr size_t kBriefRows = 12;
constexpr size_t kBriefHistory = 5;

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
  const std::string address = node.address.text() + (node.second_address ? " and " + node.second_address->text() : "") +
                              (node.rack.empty() ? "" : " in rack " + node.rack) + (node.is_arbiter ? ", arbiter" : "");
  if (node.state == NodeState::down) return {node.name, address, "down"};
  return {node.name,
          address,
          std::string(name_of(node.state)),
          bound_of(node.clock),
          std::to_string(node.store.cameras),
          mbps(node.traffic.in),
          mbps(node.traffic.out),
          fmt::format("{:.1f} of {:.1f} GB", static_cast<double>(node.store.used_bytes) / 1e9,
                      static_cast<double>(node.store.ring_bytes) / 1e9)};
}

Row machine_row(const MachineStatus& machine) {
  if (!machine.online) return {machine.label, machine.vanished ? "missing" : "ended"};
  return {machine.label,
          bound_of(machine.clock),
          fmt::format("{:+.1f} ppm", machine.clock.drift_ppm),
          describe(machine.clock.round_trip),
          std::to_string(machine.cameras),
          std::to_string(machine.uplink.unsaved_frames)};
}

Row camera_row(const CameraStatus& camera) {
  return {camera.name,
          camera.machine,
          std::string(name_of(camera.state)),
          mbps(camera.bytes_per_second),
          camera.age ? fmt::format("{} ms", (kGuaranteedAge - *camera.age) / 1ms) : "-",
          describe_format(camera.format),
          fmt::format("{}", fmt::join(camera.holders, ",")),
          std::to_string(camera.watchers.size())};
}

Row standby_row(const StandbyStatus& pair) {
  return {pair.camera, pair.on_air.empty() ? "-" : pair.on_air, pair.spare.empty() ? "-" : pair.spare,
          pair.problem.empty() ? "is ready" : pair.problem};
}

Row relay_row(const RelayReport& relay) {
  return {relay.address, state_of(relay), std::to_string(relay.outputs), std::to_string(relay.cameras),
          fmt::format("{:.1f}", static_cast<double>(relay.pulled) * 8e-6)};
}

struct LinkRow {
  std::string peer;
  LinkReport link;
};

Row link_row(const LinkRow& row) {
  const LinkReport& link = row.link;
  if (link.down_for > 0ns) return {row.peer, link.node, "down"};
  return {row.peer,
          link.node,
          describe(link.round_trip),
          fmt::format("{:.2f}%", link.loss_ppm * 1e-4),
          fmt::format("{} ms", link.queue / 1ms),
          link.spare == LinkReport::kUnknownSpare ? "-" : fmt::format("{} ms", link.spare / 1ms),
          mbps(static_cast<double>(link.carried))};
}

std::vector<LinkRow> links_of(const Overview& overview) {
  std::vector<LinkRow> rows;
  const auto add = [&](const ProcessStatus& process) {
    if (!process.online) return;
    for (const LinkReport& link : process.links) rows.push_back({process.label, link});
  };
  std::ranges::for_each(overview.machines, add);
  std::ranges::for_each(overview.outputs, add);
  return rows;
}

std::string hits_of(const Incident& incident) {
  std::vector<std::string> hits;
  hits.reserve(incident.hits.size());
  for (const Hit& hit : incident.hits) {
    hits.push_back(hit.frames == 0 ? hit.output
                                   : fmt::format("{} ({} frames{})", hit.output, hit.frames,
                                                 hit.freeze > 0ns ? ", " + describe(hit.freeze) : ""));
  }
  hits.resize(std::max<size_t>(hits.size(), std::min<size_t>(incident.outputs_hit, kMaxConnectionsPerNode)));
  return hits.empty() ? "no output was hit" : "it hit " + some_of(hits);
}

std::string_view end_of(const OutputStatus& output) { return output.vanished ? "missing" : "ended"; }

Row output_row(const OutputStatus& output) {
  return {output.label,
          output.report.complete ? "complete" : "live",
          std::to_string(output.report.cameras),
          output.online ? describe(output.behind) : std::string(end_of(output)),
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
      fmt::format("{} of {} cameras on air", overview.count(CameraAirState::on_air), overview.cameras_expected());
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
  for (const std::string& note : overview.notes) text += fmt::format("{:9}{}\n", "note", note);
  if (!overview.incidents.empty()) text += "\n" + render_history(overview, kBriefHistory);
  text += table({"NODE", "ADDRESS", "STATE", "CLOCK", "CAMERAS", "MBPS IN", "MBPS OUT", "RING"}, overview.nodes, most,
                node_row, &NodeStatus::state);
  text += table(
      {"MACHINE", "CLOCK", "DRIFT", "ROUND TRIP", "CAMERAS", "UNSAVED"}, overview.machines, most, machine_row,
      [](const auto& machine) { return std::tuple(!machine.online, !machine.clock.certified, machine.clock.bound); });
  text += table({"CAMERA", "MACHINE", "STATE", "MBPS", "MARGIN", "CODEC", "HOLDERS", "WATCHERS"}, overview.cameras,
                most, camera_row,
                [](const auto& camera) { return std::tuple(camera.state != CameraAirState::on_air, camera.age); });
  text += table({"TWO SOURCES", "ON AIR", "SPARE", "WHICH"}, overview.standbys, most, standby_row,
                [](const auto& pair) { return std::tuple(!pair.problem.empty(), pair.is_on_standby); });
  text += table({"RELAY", "STATE", "OUTPUTS", "CAMERAS", "MBPS ON THE LINE"}, overview.relays, most, relay_row,
                [](const auto& relay) { return std::tuple(relay.silence >= kOfflineAfter, relay.shed.size()); });
  text += table({"OUTPUT", "MODE", "CAMERAS", "BEHIND", "FRAMES", "IN GAPS"}, overview.outputs, most, output_row,
                [](const auto& output) { return std::tuple(output.vanished, output.online, output.gap_frames); });
  text += table({"LINK OF", "WITH", "ROUND TRIP", "LOSS", "QUEUE", "TO SPARE", "MBPS"}, links_of(overview), most,
                link_row, [](const LinkRow& row) { return std::tuple(row.link.down_for, time_to_cross(row.link)); });
  return text;
}

std::string render_history(const Overview& overview, size_t most) {
  if (overview.incidents.empty()) return "Nothing has happened.\n";
  std::vector<Row> rows{{"BEGAN", "LASTED", "EVENT"}};
  for (const Incident& incident : std::span(overview.incidents).first(std::min(most, overview.incidents.size()))) {
    const std::time_t began = incident.began.time_since_epoch() / 1s;
    std::tm local{};
    localtime_r(&began, &local);
    const std::string length =
        describe(std::max<Duration>(std::chrono::round<std::chrono::seconds>(incident.until - incident.began), 1s));
    rows.push_back({fmt::format("{:%b %d %H:%M:%S}", local),
                    overview.is_ongoing(incident) ? length + " so far" : length,
                    fmt::format("{}; {}", incident.what, hits_of(incident))});
  }
  const size_t hidden = overview.incidents.size() + 1 - rows.size();
  return lay_out(rows).substr(1) + (hidden > 0 ? fmt::format("... and {} more; --history lists them\n", hidden) : "");
}

std::string render_gaps(const Overview& overview) {
  std::vector<Row> gaps{{"OUTPUT", "MODE", "CAMERA", "REASON", "FRAMES"}};
  std::vector<Row> holes{{"OUTPUT", "CAMERA", "FRAMES"}};
  std::string unaligned;
  std::vector<OutputStatus> outputs = overview.outputs;
  std::ranges::copy(overview.earlier_outputs, std::back_inserter(outputs));
  for (const OutputStatus& output : outputs) {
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
  std::string refused;
  for (const Problem& problem : overview.problems) {
    if (problem.cause == "forbidden") refused += fmt::format("Whole cameras are missing: {}.\n", problem.what);
  }
  if (gaps.size() == 1 && holes.size() == 1 && refused.empty()) return "No output reports a gap.\n" + unaligned;
  return refused + (gaps.size() > 1 ? "Gaps:" + lay_out(gaps) : "") +
         (holes.size() > 1 ? "Holes in recordings, which their gaps.csv lists by timecode:" + lay_out(holes) : "") +
         unaligned;
}

}  // namespace framealign
